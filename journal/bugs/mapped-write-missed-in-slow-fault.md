# A store through a mapping was never saved

Found by an independent test, by a model.

**How it showed.** A page fault waited for a slow disk while the backup read the file. Every later backup kept the old bytes, with exit 0.

**Cause.** The fault sets the ctime first. It holds no lock that the backup takes, and its page is still clean, so the file got a stamp. The store then moved nothing.

**Fix.** No file that changed in the last five minutes gets a stamp. See [the settle time](../settle-time.md).

**Test.** `settling::a_write_that_lands_after_the_backup_is_saved_by_the_next`.
