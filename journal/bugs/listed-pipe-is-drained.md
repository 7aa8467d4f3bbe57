# A pipe in a list from `find -print0` was drained

**Found by** an independent test of backups, by a model.

**How it showed.** A service's commands went into the backup, which never ended.

**Cause.** Each listed path counts as named, and a named pipe or device is read. Only symlinks were excepted.

**Fix.** Such a pipe is saved as a node. So is a block device that lies in a listed folder. One that is listed by itself is still read, since someone may have been saving volumes that way. So is whatever is also named directly, which the first version overlooked.

**Test.** `reading::keeping::a_pipe_or_a_device_that_find_has_listed_is_saved_as_a_node`.

Two spellings were still misjudged, until [a later fix](listed-path-is-misjudged-by-its-spelling.md).
