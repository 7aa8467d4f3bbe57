# A loop device on a silent share hung a backup of a local folder

Found by an independent test, by a model.

**How it showed.** After 150 s there was no snapshot, and SIGKILL didn't end the backup.

**Cause.** The search for direct writers looked up the image of each loop device by its path. `AT_STATX_DONT_SYNC` spares only the last step of that.

**Fix.** The search is gone. See [the settle time](../settle-time.md).

**Test.** The tests in `settling.rs` hold the rule that replaced it. None has a silent share, since no code is left that would ask one.
