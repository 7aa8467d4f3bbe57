# `find` called unreadable files gone

**Found by** an independent test of the known issues, by a model.

**How it showed.** A file in a damaged folder, or one that the backup couldn't read, was "gone by" that night.

**Cause.** Absence from the next snapshot was all that counted.

**Fix.** Such a version is marked `unknown`.

**Test.** `reading::latest::find_does_not_call_a_file_gone_that_could_not_be_read`.
