# `latest` in a mirror meant a forgotten snapshot

Scripts: `mirror-latest-is-forgotten`. Found by an independent test of the mirror, by a model.

**How it showed.** A backup by hand of spoilt files was forgotten, and `restore --mirror URL latest` brought it back
without a word.

**Cause.** A series that was forgotten as a whole competed with the listed ones by age.

**Fix.** A forgotten snapshot counts only if the host or job has no listed one, and then with a warning.

**Test.** `mirror::keeping::latest_is_a_forgotten_snapshot_only_if_there_is_no_other_and_then_says_so`.
