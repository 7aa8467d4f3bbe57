# The manual's script left the image locked

**Found** by an independent test, by a model, before any release had it.

**How it showed.** A backup failed before it had connected. `qemu-nbd` went on waiting for its one client, and its lock failed the next run of the script, as it would a start of the guest.

**Cause.** The script relied on the server ending with its first connection.

**Fix.** The server is persistent, and a trap stops it.

**Test.** By hand: the script is run with a good credential, a missing one, and a good one again.
