# A mirror kept only the forged copy of a chunk

Scripts: `mirror-keeps-only-wrong-copy`. Found by an independent test of the known bugs, by a model.

**How it showed.** The mirror had one host's wrong bytes. Another host uploaded the right ones, collection repacked them
before the next push, and no push sent them.

**Cause.** A repacked copy was taken for the mirror's if it was as long.

**Fix.** Collection keeps two copies of a chunk only if they differ, so a push sends the cluster's copies whenever the
mirror has fewer. Comparing origins was ruled out: the mirror knows a chunk's writer, the pack its host, and nothing
links the two once the writer's packs have gone. Comparing bytes would read back all that is repacked.

**Test.** `reading::checking::a_mirror_with_a_forged_chunk_gets_the_true_one_though_that_was_repacked`.

Open. If the forged copy has left the cluster, and the true one has been repacked, both before the next push, then only
`check --read-data --mirror` finds it. `a_forged_chunk_that_only_the_mirror_still_has_is_named_and_then_replaced` shows
that.
