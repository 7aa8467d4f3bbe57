# Installing the RPM again replaced the file of jobs

**Found by** an independent test of the packages, by a model.

**How it showed.** After a removal and a new installation the timer ran the default jobs, with exit 0, and the host's dumps were no longer made.

**Cause.** RPM renames edited files to `*.rpmsave` at a removal, and the package starts again what the removal stopped.

**Fix.** An installation after a removal first puts those files back.

**Test.** `packaging/tests/packages`.
