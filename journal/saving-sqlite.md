# Saving an SQLite database with its logs

**The problem.** A backup showed of each file that it had held still, but not of a database and its log together. [A checkpoint between the two](bugs/busy-sqlite-is-saved-corrupt.md) left a corrupt database with exit 0.

**The rule.** The main file keeps its stamp from before it is read until after its logs are, and each log has once held all that was read of it. That instant is then one of the whole database, and SQLite recovers from it as from a crash.
A log may grow meanwhile, so a database with steady writes and rare checkpoints is saved at the first attempt.

| Option | Why not |
|---|---|
| SQLite's own locks, or its backup API | A stalled backup would block a customer's writes or checkpoints, and an encrypted database needs its key |
| Only flag a database that changed | Every busy site would exit 3 on most nights |
| Read the group when the walk comes to its first name | The names lie in different runs, a guide skips the unchanged one, and each later look judges a name by itself. All of those would have to know groups |
| Demand that the log holds still too | It never does on a busy site, and needn't |
| **Note the suspects, and settle them in one last look** | Chosen. No other look follows that could part them again |

A database is a suspect if one of its files is opened with a ctime from during the pass, changes while it is open, or lies on a share, or if a listed log is gone at its turn. Every mix needs one of those: a file that was kept unread is as it was when the pass began.

**What it costs.** A still database costs nothing on a local disk, and a few calls on a share. A busy one costs the look down to its folder, and a second reading of what has changed. It gets 25 attempts within a third of a second, or two if they read over 64 MiB.
A large database with frequent checkpoints is flagged, as it was, and needs a snapshot of its volume.

**What is left.** A database that is named by itself is a suspect whenever it has a log, which the last look then adds. That doesn't work through a symlink or in a volume's snapshot, where the logs lie in another folder than the one that the walk has open. An excluded log isn't saved either.
