# Flaws of an earlier pass pushed the real ones out of the record

Scripts: `earlier-pass-flaws-open-delete`. Found by an independent test of backups and restores, by a model.

**How it showed.** A first pass met 500 unreadable files and an unreadable folder, and was evicted. The second could read the files. The record then named
273 sound files and not the folder, and `restore --delete` removed that folder with exit 0.

**Cause.** The count of flaws began again with each pass, and their list didn't. Readers take a list that is as long as the count for whole. An earlier
mend had emptied the list only if the last pass had no flaw at all.

**Fix.** The list begins again with the count.

**Test.** `client_crashes::a_flaw_that_only_an_earlier_pass_had_is_not_recorded`.
