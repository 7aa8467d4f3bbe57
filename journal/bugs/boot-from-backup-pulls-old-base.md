# The manual's steps booted a guest from its old base

**How it showed.** An independent test, by a model, followed the steps for booting from a backup with a guest that had
an external snapshot. The guest ran on its old base image, and `blockpull` made that its disk.

**Cause.** A definition's `<backingStore>` wins over the overlay's header, and the manual didn't say to delete it.

**Fix.** The manual does. Cairn has no part in that edit.

**Test.** No test in the project covers this step. The finder's script passes with the new steps.
