# A fill brought an erased customer back

Found by an independent test of the known bugs, by a model.

**How it showed.** The cluster was lost between an erasure and the next push. Every command exited 0.

**Cause.** The mirror learned of an erasure only by a push.

**Fix.** An erasure and its undo [push their revisions](../erasure-reaches-mirrors.md) to each mirror, and exit 3 if one cannot be told. A whole push can take days, so the first fix left a note for a fill to repeat.
Readers of the mirror then [still saw the paths](mirror-shows-erased-paths-until-push.md).

**Test.** `an_erasure_and_its_undoing_reach_readers_and_fills_of_the_mirror_without_a_push`.
