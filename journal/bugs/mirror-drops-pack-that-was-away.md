# A mirror deleted the only copy after it had been away for one push

Scripts: `mirror-drops-pack-that-was-away`. Found by an independent test of the mirror, by a model.

**How it showed.** The cluster had lost a chunk, and the mirror's packs and index were missing during one push. They
came back, and a later push deleted the pack.

**Cause.** The index was rebuilt without the pack, and nothing read a damaged pack's header again. With no entries it
counted as unneeded.

**Fix.** Each push reads the headers of the packs that are noted as damaged, and dates none of them while some marked
chunk has no good copy. Such a pack stays noted as damaged, since it may hold a forged chunk.

**Test.** `mirror::keeping::the_only_copy_outlasts_pushes_while_it_is_away_and_a_purge_says_what_it_keeps`.
