# An import from borg took a namesake's history

**Found by** an independent test of imports, by a model.

**How it showed.** `www.one.example` and `www.two.example` shared a repository. The script imported both as one host's.

**Cause.** borg records a host name only up to its first dot, and the script took that for the whole.

**Fix.** If the name has a dot, the scripts need a pattern for the archives' names. Machines with the very same name can't be told apart, so the guide asks for the pattern there too.

**Cost.** Such a host has one more line to edit.

**Test.** `migrating::an_import_from_borg_takes_no_namesakes_archives`.
