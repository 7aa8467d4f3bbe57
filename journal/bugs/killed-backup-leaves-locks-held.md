# After SIGKILL, a stuck deputy keeps the job's lock

Open. Scripts: `killed-backup-leaves-locks-held`. Found by an independent test of backups from FUSE, by a model.

**How it shows.** A FUSE server freezes, and `cairn run` gets SIGKILL. Its output stays open, and the next run waits for it until the server answers or ends.

**Cause.** A [deputy](mute-fuse-server-keeps-backup-alive.md) shares the descriptors, and only an orderly exit lets go of them. Before there were deputies, the process itself stayed.

**Fix.** None was tried yet. The wait could check that the lock's holder lives.
