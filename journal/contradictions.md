# Where the documents promised less than the brief

A review, by a model, listed 23 places where the documents contradicted the brief or each other. These are the ones that took a decision.

| | The two statements | What holds now |
|---|---|---|
| X7 | Exit 0 is "complete", but a shrunken source exits 0 | It still does, with a warning: the snapshot has all that the source had. Exit 3 for every loss was built and tried on 37 scripts about losses. Two that must pass then failed, `emptied-spool-hides-lost-disk` and `old-forget-drops-last-good`, since they expect 0 from a backup of an emptied folder |
| X13 | Expiry "never" trades good for bad, but a host can push good ones out | The hold has no end, and `--keep-last` [spares what a burst displaces](bugs/host-pushes-out-own-snapshots.md). Against a host that lies at its usual pace there is only a rule by time, or the lock |
| X14 | After `recover` none is revived, but one "may reappear" | One that left the trash [stays gone](bugs/stale-copy-revives-purged-snapshot.md) if any node that answers saw that. One that was forgotten after the newest copy can't be known to be |
| X16 | A restore stays under 256 MiB, but one from a mirror took 284 | It reads less ahead: 177-187 MiB where it took 227-239, on ten cores. The run that took 284 wasn't repeated, and [one core still takes too much](bugs/mirror-restore-passes-64-mib.md) |
| X18 | Commands wait five minutes, but a restore one | A restore from the cluster waits five. [One from a mirror doesn't yet](bugs/mirror-restore-gives-up-early.md) |
| X21 | The mirror's delay is never below the lock, but `--delay 0s` erases | No `--delay` gets below the lock, and such a purge exits 3 |
