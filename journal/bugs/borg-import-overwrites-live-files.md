# An import from borg overwrote live files

**Found by** an independent test of imports, by a model.

**How it showed.** An archive had `/srv` and `/srv/app/current/uploads`, where `current` was an absolute symlink. The guide's script put the archive's files in place of the live ones, and exited 0. No release had this script.

**Cause.** `borg extract` makes the symlink, and then follows it. restic stores a tree, in which a name is a link or a folder, and never both.

**Fix.** The script lists the archive first, and stops if a name is both. `omit` leaves that link out of the listing and the unpacking alike. A mount with `nosymfollow` was rejected, since it needs Linux 5.10.

**Cost.** Each archive's metadata is read twice.

**Test.** `migrating::unpacking_writes_through_no_symlink`, for both programs.
