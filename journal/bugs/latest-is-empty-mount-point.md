# `latest` chose a snapshot in which the path was an empty folder

Also: `latest-is-emptied-subfolder`, `folder-credential-latest-is-emptied`.

**Found by** an independent test of restores, by a model.

**How it showed.** `restore latest --path /home` restored nothing, with exit 0 and no note, after a job with `-x /`, or after the folder was wiped.

**Cause.** A snapshot counted if it had the name. Only named paths were known to be emptied, and a folder's credential lacked even that list.

**Fix.** A snapshot with files at the paths goes first. If only some of several paths are empty, the newest is still taken, since the others would be old, and a note names the fuller one. A job that has files where the chosen one has none is named.

**Test.** `reading::latest`.

**Cost.** For a folder that was always empty, every snapshot of the host is looked at.
