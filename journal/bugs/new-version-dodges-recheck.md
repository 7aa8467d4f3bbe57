# A new version that moved during the recheck was left out, with exit 0

Found by an independent test, by a model, before any release had it.

**How it showed.** A draft was edited and moved over a saved report before its turn. During the recheck the report was filed in a folder that had had its turn. Six of six backups exited 0 without it.

**Cause.** The search left each new version to the recheck, and the recheck was the last look whatever moved in it.

**Fix.** If a name may have left a folder during the recheck, the search goes on. From then on it passes over only files that were born after the recheck began, and its first sweep reads new files of any size.

**Test.** `rechecking::a_new_version_that_waited_for_the_recheck_and_moves_during_it_is_saved`.
