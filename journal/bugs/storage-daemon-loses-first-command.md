# The storage daemon lost its first command

**Found by** a test that failed once.

**How it showed.** On a busy machine, a stopped guest's backup failed after a minute, with no answer to `qmp_capabilities`.

**Cause.** Cairn connected as the daemon started. QEMU's `monitor_init_qmp` hands the monitor to another thread, and its main loop could accept the client in the middle of that. A script started the daemon 5,000 times, 24 at once on
eight cores: 18 starts gave two greetings, one of those garbled the command, and 4 more never answered.

**Fix.** With `wait=on`, the daemon accepts its client before it makes the monitor. All of 5,000 starts were then right. The tests' own QEMUs wait likewise.

**Test.** None forces the race, which lies inside QEMU. Each test of a stopped guest starts the daemon.
