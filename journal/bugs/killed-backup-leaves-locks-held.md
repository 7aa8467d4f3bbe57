# After SIGKILL, a stuck deputy keeps the job's lock

Open in part. Scripts: `killed-backup-leaves-locks-held`. Found by an independent test of backups from FUSE, by a model.

**How it shows.** A FUSE server freezes, and `cairn run` gets SIGKILL. Its output stays open, and the next run waits for it until the server answers or ends.

**Cause.** A [deputy](mute-fuse-server-keeps-backup-alive.md) shares the descriptors, and only an orderly exit lets go of them. Before there were deputies, the process itself stayed.

**Fix.** The lock's file names its holder: the boot, the namespace and the process. A run that finds that process gone puts a new file in its place, under a lock on the folder. In any doubt it waits.

**Test.** `turn::a_lock_that_outlives_its_run_is_taken_over_by_one_other_run`.

**What is open.** The output stays open, which the script now shows. So do two lesser locks: until the server answers or ends, the job makes no patches, and the killed run's snapshots of volumes stay.
Only another process that shares the descriptors could close them, and a kill of the whole group or service would end that too. It wasn't built.
