# `cairn recover` ended a fill without the lock and holds that it had missed

Found by an independent test of the mirror, by a model.

**How it showed.** A fill at level 3 exited 3 and named a hold. `status` advised `cairn recover`, which exited 0. The fill couldn't be run again, and the held snapshot could be forgotten.

**Cause.** Both commands end with the same ledger command, and only the fill compares the cluster with its mirror.

**Fix.** `recover` refuses a ledger that has itself stored the record of every snapshot that it inherited, as only a fill does, and names the fill. `--anew` is the way out if the mirror is gone.
A flag in the ledger was ruled out, since the case arises at level 3, which is frozen.

**Test.** `recover_ends_no_fill_unless_it_is_told_to_begin_anew`.
