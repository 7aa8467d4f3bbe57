# An undo that is run again gives two files for one file's two names

**Found by** an independent test of restores, by a model.

**How it showed.** An undo was killed after it had put back one name. The next was `done`, and the two names were two files.

**Cause.** The second undo seeks the saved inode, which the first has replaced by a new one.

**Open.** No fix was tried. The undo could also link to a name that it finds already put back. The script is `killed-undo-splits-hard-link`.
