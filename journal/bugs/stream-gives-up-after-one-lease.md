# A stream's commit gave up after one lease

**How it showed.** In the first run of `cairn-audit release`, one dump of 49 failed with "too many nodes are down or repairing to read all that this backup refers to, and a stream can't be read twice".
No data was lost, and the failure was reported. The records have no times, but by its place among the dumps it probably met a storm of restarts while an emptied node was rebuilt. The lease was 4 s.

**Cause.** Before it commits, a backup waits until all that it refers to can be read. It gave up after one lease, because a second pass can then upload the missing chunks again.
A stream has no second pass, so it failed, where every other command waits for five minutes. With the default lease of a minute, a slow reboot of three nodes would do the same.

**Fix.** A source that can't be read again waits for five minutes, or a lease if that is longer. So does an erasure. The price is that a dump fails four minutes later if the nodes never return.

**Test.** `a_stream_waits_out_an_outage_of_several_leases_but_not_a_lasting_one`, which failed with the same message before the fix.
