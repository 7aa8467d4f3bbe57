# Under a lock, a check that found wrong bytes gave no report

Scripts: `lock-breaks-check`. Found by an independent test of the core, by a model.

**How it showed.** `check --read-data` exited with 1 and only "while a lock is set, only the nodes may do that". The
next backup exited with 0 and didn't restore.

**Cause.** The check sent `Reject`, which a lock forbids since nothing repairs a rejected pack, and the error dropped
the report.

**Fix.** It then marks the pack lost, and distrusts the damaged snapshots and every parent that may use the pack. A
backup with a distrusted parent drops its cached index, so it verifies every copy. The report is printed whatever the
ledger says.

**Test.** `reading::checking::wrong_bytes_are_named_and_healed_under_a_lock_too`.

The first attempt only let the admin send `Distrust`, and nothing sent it. The second left the cached index alone:
repair found the pack again, the cache vouched for it, and the backup still didn't restore. From level 4 the check
rejects the pack after all: see [lock-lets-forgetting-revive-bad-pack](lock-lets-forgetting-revive-bad-pack.md).
