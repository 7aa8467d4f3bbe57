# A user's restore took over a colleague's unchanged file

**Found by** an independent test of the targets of restores, by a model.

**How it showed.** It was replaced by a copy that the user owned.

**Cause.** Only the user's own id counted as the right owner.

**Fix.** The snapshot's owner counts too.

**Test.** `reading::accounts::a_colleagues_unchanged_file_stays_theirs`.
