# Rules for one series hit the others of its name

Found by an independent test of restores and retention, by a model. `policy set --job ID --keep-last 1` for a rebuilt machine's old series
thinned the live one too.

**Cause.** Rules are stored under the name, however the job was called.

**Fix.** `policy` refuses an id that has namesakes, and says what to do instead.

**Cost.** A manager has no key to names, so only the admin can change the rules of a job with several series.

**Test.** `rules_for_one_series_of_a_name_are_refused` in `cairn/tests/cluster/series/identity.rs`.
