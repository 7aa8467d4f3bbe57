# A crowd on one slow link sends in vain, and most backups fail

**Found by** an independent test of overload, by a model. It is open.

**How it showed.** Six nodes at 4+2. The hosts are behind a router with a token bucket and 50 ms of queue. All begin within 15 to 40 s.

| Hosts, link | The link's time for all shards | Result |
|---|---|---|
| 300, 150 Mbit/s | 60 s | All saved in 103 s, with 1.4 times the bytes |
| 300, 50 Mbit/s | 86 s | 20 saved after 132 s and 1.5 times the bytes; stopped there |
| 300, 20 Mbit/s | 90 s | 11 saved after 303 s. At 443 s **172 had failed**, with 4.7 times the bytes |
| 100, 5 Mbit/s | 96 s | 1 saved after 321 s. **65 failed**, with 4.3 times the bytes |
| 300, 20 Mbit/s, `--max-backups 20` | 90 s | All saved in 108 s, with 1.1 times the bytes |
| 300, 20 Mbit/s, plain TCP, six streams each | 90 s | 253 done and none failed after 200 s, with 1.0 times the bytes; the rest waited beside an idle link |

The error is "can't write to the store: node N doesn't answer". With the nodes' own links as short (400 hosts, 5 Mbit/s each, and a rack frozen for 20 s), 135 of 417 backups failed and the leader changed over 20 times.
That cluster became healthy once the load ended, 100 sampled snapshots restored equal, and `check --read-data` was clean.

**Cause.** Under heavy loss, TCP's back-off silences one of a pack's six connections for longer than `Delays::limit` (30 s at most). In the debug logs, 724 of about 810 repeats were "doesn't answer".
`ObjectWriter::put_after` then drops the shards that did arrive, and sends the whole pack under a new id after a pause of at most a second. New connections begin afresh, so the load never backs off as TCP's would. `PATIENCE` ends it after 300 s.

**A way out.** Send again only the missing shard, and back off much further after repeated silences.

**Test.** `a_shard_that_has_arrived_is_not_sent_again_while_other_connections_are_silent` silences three of six connections for five seconds, and counts the shards that a fourth node gets. The simulation has no TCP, so the test shows the waste and not the collapse. It is expected to fail.
