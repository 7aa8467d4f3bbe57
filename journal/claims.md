# Claims, and verifying what others stored

## The problem

A package update reaches 300 hosts on one night, and they meet the same new chunks within a second. Each looks
them up before any has committed, and each uploads. The peers upload 3.3 times the ideal in such a fleet.

## Claims against checkpoints alone

`cairn-lab stampede --mebibytes 16`: 300 hosts back up the same 16 MiB at once, into six nodes at 4+2. Three runs
each, on 32 cores that compilers kept at a load of 150 to 200, so the times mean little. The other design is the
commit "Try frequent checkpoints alone, without claims".

| Design | Uploaded over ideal |
|---|---|
| No claims, a checkpoint every 100 ms | 166 (94 to 197) |
| Claims, each host limited to 4 MB/s | 1.029 (1.028 to 1.030) |
| Claims, no limit, as first built | 17 (12 to 25) |
| Claims, no limit, with patient lookups | 1.030 (1.028 to 1.031) |

Checkpoints can't win: a host has looked up 48 MiB ahead before its first pack is durable. The remaining 3% is
each host's own trees. Claims stay.

- A chunk that is put off leaves memory, and is read again only if its claimant fails. Holding it would have made
  300 hosts wait in step behind one uploader.
- A claimant checkpoints early only when an index server tells it that someone is waiting. Checkpointing every
  second regardless would make 30 times the segments.

## What failed: an unreachable range is not at once absent

The design says that a backup treats an unreachable range as absent and carries on. That gave the 17 above. With
300 busy loops added it was 45 and 93, and the clients' logs showed why: both index servers were starved for over
1.5 s, every client took them for dead, and all uploaded everything, which starved the nodes further. The rule is
safe, but it turns a pause into an overload.

A lookup now waits up to 10 s for silent servers, once for each outage. Servers that are really dead are replaced
by a stand-in sooner than that. The test `without_any_server_a_backup_goes_on…` had crashed both servers and
expected "absent"; it now got true answers from the stand-in. It cuts the client off instead, which no stand-in ends.

## What failed: the second server knew no claims

On eight cores, two runs of seven uploaded 1.22 and 2.34 times the ideal. The guess was that starved claimants fell silent
and their claims lapsed. A build that logged each grant disproved it: in 14 runs no claim lapsed, though three uploaded
twice the ideal. In those, as in most, the second server granted claims of its own. The first server takes every lookup, so
it is the one to fall silent for 1.5 s. Some hosts then turn to the second, which hands each chunk out again.

| Option | Verdict |
|---|---|
| Wait longer for the first server | A starved server looks like a frozen one, and a frozen one may cost only 3 s |
| The first server forwards its claims | It is the starved one, and both would still grant at once |
| Always claim at both | Twice the requests and one more round trip, for every backup |
| **Claim at both once there is a sign of a stampede** | A backup without rivals sends nothing more |

The first three were rejected on paper. A sign is another's claim, a waiter on one's own, or an answer that takes 0.5 s. The
second server then decides. Keep-alives go to both, no round waits for the last, and they no longer stop while a delta is
being committed or a reused chunk verified.

- **A sign first counted for 30 s.** In an index of 100 servers, one slow answer then doubled a client's requests for a whole
  burst of deltas. It now counts for 2 s.
- **One run in 33 of that version uploaded 10.3 times the ideal.** The guess was a deadlock: a grant by the second server
  is lost on the way, and two writers each hold the claim at one server. That can happen, so a writer now yields for only 6 s.
  But no log of a real run has shown it. The next such run (9.6, on two cores) had logs: nine hosts had waited 15 s without
  progress, and each uploaded everything. They now wait 65 s, by when a server has passed the claim to one of them.

`stampede --mebibytes 16 --runs 1 --cairn BINARY`, the two alternately. Runs over 1.1 times the ideal, and the worst:

| Cores for 300 hosts and six nodes | Before | After |
|---|---|---|
| 8 of an idle machine * | 0 of 59; 1.09 | 0 of 59; 1.03 |
| 8 of a busy one | 2 of 11; 2.03 | 0 of 11; 1.03 |
| 4 * | 7 of 28; 2.03 | 0 of 29; 1.03 |
| 2 * | 7 of 14; 6.5 | 3 of 14; 9.6 |
| 2, shared with compilers | 4 of 4; 20.8 | 5 of 6; 45.6 |

A star marks the version that still waited 15 s. One more run of the old version on four cores ended with an error, which
wasn't kept. The median run on the idle machine took 3.99 s before and 3.98 s after.

The last row was [mended later](slow-links.md#overload). Hosts there reached no index server for 10 s, and then took everything as absent, as the
design tells them to. Whether the extra keep-alives make that worse wasn't measured.

## Trust, or verify at first reuse

Any host can publish wrong bytes under the id of content that it knows. Trusting them spoils every backup that
reuses the chunk, silently until `check --read-data`. The alternative reads and verifies a chunk that another writer
stored, the first time that this host relies on it. The trusting default is the commit "Verify other writers' chunks
at first reuse, on request".

`cairn-lab window --hosts 600 --history 1 --nights 2 --no-expiry --seed 5 --tools cairn:6`, twice each, alternately,
on the same loaded machine; client and node CPU seconds together:

| | Trust | Verify | Cost |
|---|---|---|---|
| Steady nights | 21.6, 20.6, 20.0, 19.5 | 22.1, 20.1, 20.8, 19.7 | 1% |
| First backups | 63.7, 63.6 | 76.7, 73.5 | 18% |

In steady state nearly every chunk comes from the parent, and needs no lookup at all. That is far below the 10% that
was allowed, so verifying is the default. A new host downloaded what it shared with the fleet, until [digests](reuse-by-digest.md) replaced that.

## Claims stand in for deltas

Every index server read every delta whole, so what nodes sent each other for a new chunk grew with the cluster. Prototypes had measured 352, 611,
1,131 and 2,226 bytes on 6, 12, 24 and 48 nodes. One that read deltas only after a lookup had met some claim sent 139, 188, 276 and 521, but a fleet
meets claims all the time. So a server now reads only the deltas of the writer whose claim was met, and of writers that never claimed there.
The lookup waits for those, so it answers "present" as before and not "claimed". Reading only a server's part of a delta was rejected on paper:
only the whole shows that a host's delta is well formed.

Development builds, on a busy machine:

| | Before | After |
|---|---|---|
| Bytes among 24 nodes for each new chunk, one run | 1,033 | 160 |
| Eight hosts with the same 60 MB on 12 nodes: copies sent, three alternating runs | 1.003 each | 1.003 each |
| Their time, in seconds | 1.0, 1.5, 1.8 | 1.2, 1.4, 1.2 |
| What a host sent of files that another had just saved | Under 0.1% | Under 0.1% |

A chunk whose claim has ended, or went to the other server, can be missed for the three seconds until its delta is gathered. And a lookup that follows
a gathering may wait for the new table. A server with over a quarter of the ranges would save little, so it still reads everything.

[Later](index-on-many-nodes.md), heartbeats replaced the polls, and servers came to fetch only their slices of a delta.
