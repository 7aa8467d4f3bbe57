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
was allowed, so verifying is the default. A new host downloads what it shares with the fleet, once.
