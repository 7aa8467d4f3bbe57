# A schedule for each job

Servers are to back up every hour and guests every four, and the one packaged timer fired each night. A job that stopped was flagged after 26 hours.

| Option | Verdict |
|---|---|
| A timer for each job, from a systemd generator | Not built. Each edit would need a reload, and one that is forgotten is a job that never runs |
| A daemon | Not built. It would need its own watchdog, and holds memory on every host |
| One unit for all jobs, every five minutes | Not built. A night's long job would hold up the hourly ones, and operators' changes to the nightly timer would lose their meaning |
| **A second timer, which asks every five minutes what is due** | Chosen. Files of jobs without `every` behave as before. It costs each host a short process and its lines in the journal, 288 times a day |

A job is due once in each *period*, and not a period after its last run. The latter drifts, and after an outage it leaves the whole fleet in step for good. The periods are shifted by a keyed hash of the machine, in whole
ticks of the timer, and the timer's fixed delay spreads the hosts within a tick. So no start lies near the edge of a period, where jitter would skip one.

The backup states its period as it opens, and the ledger keeps it. Inferring it from past runs would take three of them, and would mistake a few runs by hand for a rhythm.
