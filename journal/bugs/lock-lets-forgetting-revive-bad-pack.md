# Under a lock, a pack with wrong bytes was offered again

Scripts: `lock-lets-forgetting-revive-bad-pack`, `lock-lets-old-host-reuse-bad-pack`,
`lock-lets-damaged-snapshot-expire-good`. Found by an independent test of the fix of `lock-breaks-check`, by a model.

**How it showed.** After the check, a backup reused the pack, exited 0 and didn't restore: if the damaged snapshot had
been forgotten, or the host ran 0.3.0. The damaged snapshot also passed for sound in expiry.

**Cause.** Under a lock the check could only mark the pack lost, and repair found it again. The verdict was recorded
nowhere.

**Fix.** From level 4 the admin may reject a pack under a lock. The verdict may be false, and collection would then let
a forged copy replace the true one. So the ledger keeps the pack as long as a snapshot that was forgotten at that moment
(`state/rejection.rs`). Until then it isn't retired, the sweep and the removal of gone nodes spare its shards, and a
rebuild of the index waits for it.

**Test.** `reading::checking::wrong_bytes_are_named_and_healed_under_a_lock_too`, which used to wait for the wrong
status, and in the simulation `lock::a_pack_that_the_admin_rejects_is_never_offered_again_and_outlasts_the_lock` and
`lock::a_snapshot_whose_packs_the_admin_rejects_under_a_lock_survives_purges_and_drains`.

The cost: the cluster counts a lost pack, and so isn't healthy, until the lock has passed, even if every snapshot has
healed. A purge or a change of code waits for that pack too.

**At level 3** the state is frozen, and at first a check there only marked the pack lost. Now it also adds an empty hold that is named after the pack, which 0.3.0 can store.
Repair and the leader leave such a pack lost, collection spares it under the lock, and the rise to level 4 turns the hold into a rejection. No command's effect depends on the hold, so
replicas of both builds agree. While 0.3.0 leads, its repair still finds the pack again, which only its upgrade can mend, and a recovery at level 3 doesn't keep packs lost.
Test: `lock::at_level_3_a_verdict_under_a_lock…` in the simulation.

At first a purge counted such a pack as deferred. Beside a forged copy, which every round copies anew, it then ran round
after round until the lock had passed. Now the pack counts as unreadable, like any lost pack that must stay.
