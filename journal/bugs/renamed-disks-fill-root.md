# A node whose disks all changed their paths filled the system's file system

Found by an independent test of disks, by a model.

**How it showed.** All paths in `disks` were changed, and the disks were remounted there twelve seconds later. By then the node had rebuilt its shards in the bare folders.

**Cause.** It looked for signs that it uses mounts only among the listed paths, and the old ones were leaving.

**Fix.** The notes of where the leaving disks were mounted count too. To move from mounts to a plain folder now takes the file `cairn-disk`.

**Test.** `a_bare_folder_is_refused_though_it_replaces_the_only_path`.
