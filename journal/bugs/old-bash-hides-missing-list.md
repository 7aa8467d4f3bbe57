# An older bash passed over a missing list

Found by an independent test of jobs and recipes, by a model.

**How it showed.** With bash 5.1 or 4.4, a loop over a missing file did nothing, and yesterday's exports were saved with exit 0.

**Cause.** The search for hidden failures assumed bash 5.2.

**Fix.** Cairn asks for the version once, and names these forms where they hide. Fifteen forms were tried on 4.4, 5.1 and 5.2; 5.0 counts as
4.4.

**Test.** `script::what_an_older_bash_passes_over_is_doubted_there`.
