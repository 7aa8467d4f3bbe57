# `recover --anew` drops what the working ledger confirms meanwhile

Scripts: `anew-drops-confirmed-hold-and-lock`, `anew-beside-gc-revives-forgotten`. Found by an independent test of the cluster under cuts, by a model.

**How it showed.** A hold, a lock and a revocation exited 0 half a second into `recover --anew`, and were gone afterwards. A collection
in that window made forgotten snapshots return.

**Cause.** The plan was drawn from the nodes' copies while the old ledger still committed. The second inquest, after the halted
handover, looked only at shards.

**Fix.** Once the plan is approved, each ledger that has a leader is halted, and the inquest is held again. A ledger with no leader costs
a wait of five seconds. One that finds a leader only after that can still commit until the handover, as the manual says of a lost
ledger's last commits.

**Test.** `what_a_working_ledger_confirms_during_a_recovery_is_kept`. In `a_recovery_that_was_stopped_after_moving_one_node_goes_on_without_anew`
the halt is now lost on its way, so that the old ledger keeps working as that test needs.
In `a_backup_that_a_reviving_ledger_confirms_during_a_recovery_is_kept` the ledger revives after the halt was asked for, for the same reason.

**What the first fix missed.** An independent test of it, by a model, suspected two ways round. Its scripts didn't hit either, so they were closed by reading.

- `anew-misses-halt-of-unreached-leader`: the halt timed out if the admin couldn't reach the leader, which was taken for a ledger without one.
  The command now refuses if the ledger answers through another node. Test: `a_recovery_that_cannot_halt_a_working_ledger_replaces_nothing`.
- `anew-drops-revocation-while-halted`: a halted ledger still takes revocations, and must, to shut a thief out. Such a revocation now exits 3, and
  says to repeat it. Test: `a_revocation_that_a_recovery_may_drop_is_incomplete`.

**The gap that was left.** A ledger that found its leader just after the attempt to halt it could still confirm changes that the plan lacked.
The recovery now [seals most of the members](../most-of-the-members.md) before it reads their copies, and from level 5 nothing is confirmed
without one of those. Test: `majority::what_a_reviving_ledger_confirms_during_a_recovery_is_kept`. Two older tests acted after the plan was
drawn, when the nodes are now sealed. The backup is now made just before the seals, and the revocation under the halted successor.
