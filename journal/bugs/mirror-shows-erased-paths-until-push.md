# A mirror showed erased paths until its next push

Found by an independent test of the mirror, by a model.

**How it showed.** After `erase` had exited 0, the paths showed in `restore --mirror`, during a fill, and in snapshots that only the mirror had.

**Cause.** The erasure left a note, which only the end of a fill read.

**Fix.** [The erasure pushes its revisions](../erasure-reaches-mirrors.md), and the notes are gone. It searches the snapshots that only a mirror has, names those with the paths, and exits 3.

**Tests.** `an_erasure_and_its_undoing_reach_readers_and_fills_of_the_mirror_without_a_push` and `an_erasure_names_the_snapshots_with_its_paths_that_only_a_mirror_has`.
