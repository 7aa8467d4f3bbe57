# A restore puts an old write-ahead log beside a database that it leaves

**Found by** an independent test of restores, by a model.

**How it showed.** A program had an SQLite database open, so the restore left it and exited 1. It did restore the snapshot's `-wal` file. SQLite applied that, and later rows were lost.

**Cause.** Since [a file that is open for writing is left](write-to-replaced-file-is-lost.md), a restore can give only some of the files that belong together. It can't know which those are.

**Open.** No fix was tried. That change stays: before it, the restore replaced the database under the running program, which lost the same rows and all later writes, and said nothing. The script is `restore-puts-old-log-beside-open-database`.
