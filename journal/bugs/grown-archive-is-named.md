# An archive that had only grown was named as stored whole

**How it showed.** A backup that stored 1 MiB blamed an archive of 101 MiB, to which that had been appended. One that ended in `.ZIP` was never named. An independent test, by a model, found both.

**Cause.** An archive's size wasn't compared with the upload, and endings were compared by case.

**Fix.** An archive is named only if what didn't compress comes to a quarter of its size. Case is ignored.

**Test.** `jobs::archives::only_new_versions_of_archives_are_named_and_the_largest_first`.
