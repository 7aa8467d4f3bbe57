# A share that was mounted after the backup began could hang it

Scripts: `late-mount-hangs-backup`, `excluded-late-mount-fails-backup`. Found by independent tests of backups and of the fix, by a model.

**How it showed.** A FUSE share was mounted two seconds into a backup, and its server was paused. The backup never ended. A late `cairn mount` was entered and saved, too.

**Cause.** The table of mounts was read once, before the wait for a turn. With no server in it, nothing watched for a stall.

**Fix.** The table is read again when a pass begins, and every 15 s. A new share at or below a named path counts as entered, since the walk may be in it already, and is
probed at the next stall. At first that went for an excluded one too, whose silence then cost a pass, and with it a pipe. A `cairn mount` that is made less than 15 s before its turn is still entered.

**Test.** `mounting::a_silent_mount_that_came_after_the_backup_began_is_found_and_named`.
