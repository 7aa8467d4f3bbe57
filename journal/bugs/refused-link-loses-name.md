# A link that was refused with `EIO` got no copy

**Found by** an independent test of the targets of restores, by a model.

**How it showed.** The second name was missing, with exit 1.

**Cause.** Only five errors led to a copy.

**Fix.** Any does.

**Test.** `reading::keeping::a_link_that_is_refused_in_any_way_becomes_a_copy`.
