# A frozen FUSE server keeps the backup's process alive

Scripts: `mute-fuse-server-keeps-backup-alive`. Found by an independent test of the host's known bugs, by a model.

**How it showed.** The server takes a direct read and freezes. The snapshot is saved after 91 s and names the mount, but
the process doesn't end, even on SIGKILL.

**Cause.** Once a FUSE server has taken a request, the kernel waits for the answer whatever signal comes, and a process
can't exit while one of its threads waits.

**The first fix.** A thread handed its lookups, opens, listings, reads and closes on a FUSE mount to a *deputy*: a process that shares its memory and
descriptors, and can be left behind. Before it exits, the backup lets go of its locks and its output, which a deputy would keep open.

**What failed.** A new task of `clone(CLONE_VM | CLONE_FILES | CLONE_VFORK)` for each call mended the bug too, but 5,000 small files then took 10-48 s on a busy machine, against
1-3 s. A helper with its own memory would copy every byte. A supervising parent would change which process gets signals, and who the backup's caller is.

On a local FUSE server, those 5,000 files took 1.1-1.6 s of processor time with deputies, against 0.7-1.3 without. And each call that someone forgot to hand over could still hang: symlinks' targets, attributes, flags,
markers, free space, and all calls on a mount that was younger than the backup.

**Fix.** A [supervisor](../supervisor.md) has replaced the deputies.

**Test.** `a_process_whose_read_the_server_never_answers_can_still_exit`, and `jobs::frozen_share`.

**Open.** A plain `cairn backup` that had no FUSE mount or automounter within reach when it began has no supervisor. The script shows that a mount which appears later can hold it up. It has no job's lock,
so later backups run beside it.
