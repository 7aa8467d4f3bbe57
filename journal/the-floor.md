# Serving no store below level 6

**Problem.** 0.6.0 could run a cluster at five levels, because a hold or one old host kept it there. 286 lines in 122 files named a level, and each fix needed two behaviours. Eight known issues
existed only at a lower level, and two of them lost data: an old majority that had missed a recovery still confirmed backups, and a recovery could carry out a killed erasure.
[The earlier decision](old-programs.md) had refused to leave a level at once, because that overrides a hold.

**The rule.** A leader's first act is to raise both levels to 6, and nothing else is served before that. The objection no longer holds, since 0.6.0 reads level 6: a hold from a lower level
now holds level 6, and so keeps the way back to the release before. Decoders, the state machine's gates and the golden logs stay, because every start replays the log.

**What a new node does beside older ones that run below level 6.**

| Option | Why not, or why |
|---|---|
| Rise as soon as it leads | One node that was upgraded as a trial would stop all nodes of 0.5.0 and all older hosts, for good |
| Follow the old leader, and serve | Its store has no gates any more, so it would write what the old release can't read back. As a leader it would serve nothing |
| Wait until most members answer as new ones | A store that has lost its ledger or most of its nodes could then never be recovered |
| Exit with a message | Only a supervisor's restarts would finish an upgrade that is done node by node |
| Ask the others before it opens its log, and wait while an older one answers | **Chosen.** Its disk stays as it was, and it goes on by itself |

A node that starts first sees nobody, so it asks again once it has caught up, and a leader asks just before it raises the level. If an older node answers then, the new one exits. A node
that doesn't answer within five seconds counts as stopped. That is safe, because a node that meets a level above its own exits without changing anything.

Release 0.2.0 tells only the admin about levels, so a node that is refused asks for its report instead. Release 0.1.0 is known by its handshake, and its listener stays for that.

**Hosts.** A cluster of 0.6.0 at level 6 may have its hosts at level 5. To refuse them at once would make their backups depend on which node leads. So their level is raised, and they
are refused, when every node that is up has the new release. Programs that are older still are always refused, so the codes that were read from an error's text are gone.

**Recovery.** A halted ledger takes no rise, so the recovery writes level 6 itself. It merges the copies at their own level, and then runs the state machine's own rise. To set the level
first would skip what that rise converts: level 3's verdicts on packs, and the locks in the trash.

A store that never ran at level 6 didn't note its killed erasures, rejected packs and longer locks. Its recovery exits 3 if it may lack commits, or was at level 5, the first with erasures. The doubt
travels in the ledger's mark that snapshots may be missing, which outlasts a run that is stopped. If no node has a ledger or a note, the adopted records decide, since only those of level 6 name their job.
The first version doubted every such store, and so told one that was founded at level 7 that it had never run at 6.

**Tests.** The fixtures of all six releases are opened, halted before their migration, and deprived of their ledger, with real processes. The simulation cuts the power at every write of each one's migration.
