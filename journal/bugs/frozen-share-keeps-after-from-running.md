# A frozen FUSE server kept `after` from starting

Found by a test of the supervisor.

**How it showed.** The server froze during a read, and the run was stopped. `after` never ran, and the run never ended.

**Cause.** The stuck thread had the file open. Each new process gets a copy of that descriptor and closes it at `exec`, and FUSE sends a `FLUSH` for every close, and waits for the answer.

**Fix.** `cairn run` starts its programs from a thread that unshared its descriptors before any source was opened (`sys/src/launcher.rs`). Their streams reach it over a socket.

**Test.** `a_stopped_run_runs_after_and_exits`, which hung before.
