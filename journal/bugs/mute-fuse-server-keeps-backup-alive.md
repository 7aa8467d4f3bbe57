# A frozen FUSE server keeps the backup's process alive

Scripts: `mute-fuse-server-keeps-backup-alive`. Found by an independent test of the host's known bugs, by a model.

**How it showed.** The server takes a direct read and freezes. The snapshot is saved after 91 s and names the mount, but
the process doesn't end, even on SIGKILL.

**Cause.** Once a FUSE server has taken a request, the kernel waits for the answer whatever signal comes, and a process
can't exit while one of its threads waits.

**Fix.** A thread hands its lookups, opens, listings, reads and closes on a FUSE mount to a *deputy* (`sys/src/apart.rs`): a process that shares its memory and
descriptors, and can be left behind. Before it exits, the backup lets go of its locks and its output, which a deputy would keep open.

**What failed.** A new task of `clone(CLONE_VM | CLONE_FILES | CLONE_VFORK)` for each call mended the bug too, but 5,000 small files then took 10-48 s on a busy machine, against
1-3 s. A helper with its own memory would copy every byte. A supervising parent would change which process gets signals, and who the backup's caller is.

**Test.** `a_process_whose_read_the_server_never_answers_can_still_exit`, and the two in `apart.rs`.

**Cost.** On a local FUSE server, those 5,000 files take 1.1-1.6 s of processor time, against 0.7-1.3, and 1.5-2.7 s against 1.0-2.0 (three runs each, development builds, a busy machine).
A file of 400 MiB takes the same. Each thread that reads such a mount takes one more task.

**Limits.** The stuck deputy keeps the backup's memory until the server answers or ends. A few rarer calls are still made by the thread: those for
a file system's kind, times of birth and the content of markers. So are all calls on a mount that is younger than the backup, which the script `mute-fuse-server-keeps-backup-alive` now shows.

Symlinks' targets, attributes' values and flags were at first left to the thread too, and nothing timed them, so a server that hung on one of those alone hung the backup. The test above and
`files_whose_reads_hang_are_named_and_after_three_passes_their_mount_is` now have a symlink.
