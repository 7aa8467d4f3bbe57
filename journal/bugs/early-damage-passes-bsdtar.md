# bsdtar took a dump that had failed early for an empty archive

**Found by** an independent test of restores, by a model.

**How it showed.** With a rotten listing above the folder, `dump` wrote nothing, and `bsdtar -x` exited 0.

**Cause.** The broken end of an archive was written only once the archive had begun.

**Fix.** It is written to a pipe for damage on the way too. A mistyped path writes nothing, since the pipe may lead to a disk. The first try missed shards that are gone, which came as `NotFound` just as a wrong path does; a listing that the store lacks is now damage.

**Test.** `reading::output::damage_on_the_way_to_a_folder_fails_its_reader_and_a_wrong_path_writes_nothing`.
