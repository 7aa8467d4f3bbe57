# After SIGKILL, a stuck deputy keeps the job's lock

Scripts: `killed-backup-leaves-locks-held`. Found by an independent test of backups from FUSE, by a model.

**How it shows.** A FUSE server freezes, and `cairn run` gets SIGKILL. Its output stays open, and the next run waits for it until the server answers or ends.

**Cause.** A [deputy](mute-fuse-server-keeps-backup-alive.md) shares the descriptors, and only an orderly exit lets go of them. Before there were deputies, the process itself stayed.

**Fix.** A [supervisor](../supervisor.md) holds the locks and the output. Before that, the lock's file named its holder, and the next run replaced the file of one that had gone. That left the output open, and the locks of the
signatures and of volumes' snapshots held.

**Test.** `jobs::frozen_share`.
