# Whether the fixes of 0.6.0 need a level

## The problem

Level 5 is released, so it is frozen. Several fixes have to record a fact that it has no place for: which changes were made, which guest or machine a snapshot is of, that a salvage is partial,
where a killed erasure stopped, since when a node has been down, which mirror is which, and that a cluster is a rehearsal.

## Options

| Option | Verdict |
|---|---|
| No new level, and infer each fact | Tried on paper for the repeated change. A new leader could search its log for an equal command, but the log is shortened, and one person may rightly send the same command twice |
| Add optional fields to level 5's records, which 0.5.0 passes over | It would work at once on each upgraded host. But a record of level 5 would no longer mean one thing, and it can't help the ledger, whose digests must agree across releases |
| **One level 6 for all of them** | Chosen. It has level 5's encodings, with more numbered fields and four more commands |

Most fixes need no level, and so also protect a cluster that is held. [The manual](../docs/reference/levels.md#below-level-6) lists the others.
A few notes that only one node or host reads, and that 0.5.0 ignores, are written at any level.

## Hosts of 0.4.0

Level 5 waited for older hosts, because it cut them off. Level 6 refuses a host of 0.4.0 nothing more than level 5 does, so it doesn't wait for them. They still hold the hosts' level back.

## What went wrong

The first version refused a recovery by 0.5.0 [only after it had sealed the nodes](bugs/refused-old-recover-seals-nodes.md).
