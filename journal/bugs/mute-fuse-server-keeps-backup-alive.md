# A frozen FUSE server keeps the backup's process alive

Scripts: `mute-fuse-server-keeps-backup-alive`. Found by an independent test of the host's known bugs, by a model.

**How it showed.** The server takes a direct read and freezes. The snapshot is saved after 91 s and names the mount, but
the process doesn't end, even on SIGKILL.

**Cause.** Once a FUSE server has taken a request, the kernel waits for the answer whatever signal comes, and a process
can't exit while one of its threads waits.

**Fix.** None yet. `umount -f` or the server's end frees the process.

**Test.** Only the script.

Open.

Two ways were weighed, and neither was built. Reading shares through a helper process would copy every byte, and would have to cover each
call on a file. A supervising parent that exits in the child's place would change which process gets signals, locks and limits on every host
that has any FUSE mount.

A third way copies nothing, and wasn't built either: `timed` could make each call in a task of `clone(CLONE_VM | CLONE_FILES | CLONE_VFORK)`, which is
no thread and can be left behind. The backup would have to close its output and what it inherited before it exits, since that task shares them.
