# A pause during the NBD handshake failed the backup

**Found** by the audit, in one of 18 runs on a crowded machine, before any release had it.

**How it showed.** A backup of a disk was frozen just after it started. Once thawed, it exited with 1: "the server closed the connection".

**Cause.** QEMU drops a client that hasn't finished its handshake within ten seconds. A pause at any later time does no harm.

**Fix.** A handshake that fails after more than a second, and before the client's own patience has ended, is begun once more.

**Test.** `a_handshake_that_was_dropped_for_being_slow_is_begun_again`.
