# Backups take turns

## The problem

Nothing limited how many backups ran. A hundred first backups shared the cluster evenly and all ended in the last second, so seeding a fleet
would protect nobody for days. The admin could neither see what a backup waited for nor stop one.

## Where the queue lives

Only the third was built; the others were rejected on paper.

| Way | Why not |
|---|---|
| In the ledger | Each waiter costs commands, and needs a lease of its own so that a dead one leaves |
| Only in the leader's memory | Two leaders, or one that has just taken over, admit too many |
| The limit in the ledger, and the order in the leader's memory | Chosen. An election loses only the order, and each request carries enough to rebuild it |

A held request looked cheapest. But a client whose request goes unanswered for 250 ms asks the other nodes who leads, so each waiter would have
connected to all of them. The leader answers at once instead, and names the pause: a tenth of the running backups' mean age, from 0.1 to 10 s.
Behind long backups, five waiters sent at most 55 requests in 100 s and caused no command. A new leader admits nobody for one pause, so that the
stalest host has asked again.

Staleness is that of the series and not of the host, or an hourly dump would keep its host's nightly files at the back. With one place,
half of it is none, so first backups get that one.

## Stopping

Closing the writer fences it, and a fenced backup begins another pass. So the ledger remembers which writers were stopped, and refuses them with
an error that no release retries. The writer stays open for ten seconds, for a last checkpoint. A paused host may hear from a node first that its
writer is closed, so it asks the ledger why before any new pass.

## Two neighbours

| Fault | Cause and change | Before | After |
|---|---|---|---|
| A drain under 300 backups | A release named the map's version and raised it, so only one of all under way could succeed. The version only guarded against late repeats, which a writer's history now does | 10,000-21,000 commands, as reported | 243, in 2 s |
| A job's next run evicted a dump that had paused for 5 s | Early eviction saves sending a crashed run's last packs again, but a stream has no second pass. A stream no longer asks for it | Exit 1 | Exit 0 |

The price of the second is that a dump which follows a crash within one lease sends again what came after the last checkpoint.
