# Installing the RPM again replaced the file of jobs

Scripts: `rpm-reinstall-drops-jobs`, `rpm-reinstall-overwrites-newer-jobs`. **Found by** two independent tests of the packages, by a model.

**How it showed.** After a removal and a new installation the timer ran the default jobs, with exit 0, and the host's dumps were no longer made.

**Cause.** RPM renames edited files to `*.rpmsave` at a removal, and the package starts again what the removal stopped.

**Fix.** An installation after a removal first puts those files back. At first that also overwrote a file that had been deployed meanwhile, and a removal
without systemd left no marker. Now the installation looks, before it unpacks anything, which files are there. The move itself can't go first, since RPM has by then decided what to create.

**Test.** `packaging/tests/packages`.
