# Where the target ignores case, `--delete` removes what is excluded

Open.

Scripts: `delete-ignores-excludes-case`. Found by an independent test of the fixes to restores and retention, by a model.

**How it showed.** On `lowntfs-3g -o ignore_case`, `restore --delete --exclude Uploads` deleted that folder, and two that the backup had left out, with exit 0.

**Cause.** `Pruner::remove_strangers` matches patterns, gaps and flawed paths by their bytes, and the target lists names in lower case.

**Fix.** None was tried yet. Where a folder answers to another case, those could be compared without case too.

**Test.** Only the script.
