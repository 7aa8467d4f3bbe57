# Under a lock, a pack with wrong bytes is offered again

Scripts: `lock-lets-forgetting-revive-bad-pack`, `lock-lets-old-host-reuse-bad-pack`,
`lock-lets-damaged-snapshot-expire-good`. Found by an independent test of the fix of `lock-breaks-check`, by a model.

**How it showed.** After the check, a backup reused the pack, exited 0 and didn't restore: if the damaged snapshot had
been forgotten, or the host ran 0.3.0. The damaged snapshot also passed for sound in expiry.

**Cause.** Under a lock the check may only mark the pack lost, and repair finds it again.

**Fix.** None yet. Letting the admin reject it would let his certificate have a true copy replaced by a forged one.

**Test.** The scripts.

Open.
