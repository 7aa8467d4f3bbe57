# A copy of the ledger from before the upgrade hid the noted hosts

**How it showed.** An independent test, by a model, upgraded a cluster from 0.4.0, lost all five voters' ledgers, and restarted the other nodes. After
`cairn recover` the quotas and revocations were gone, and hosts that were enrolled since the upgrade were refused, though three nodes had `data/hosts`.

**Cause.** A node that doesn't vote may still have an old log. That was the newest copy, so the successor began at its level, 4, at which the note of the
hosts can't be taken in.

**Fix.** Only level 5 writes that note. So a predecessor's note raises the successor to level 5.

**Test.** `a_copy_from_before_the_upgrade_costs_a_recovery_none_of_the_noted_hosts`, in `dev/sim/tests/sim/placement.rs`.
