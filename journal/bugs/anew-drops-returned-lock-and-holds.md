# anew-drops-returned-lock-and-holds

Found by an independent test of recovery, by a model. Also shown by `recover-undoes-revocation`.

**How it showed.** `recover --anew` dropped the lock and the hold that returning nodes remembered. A revocation that was the last
commit before a power cut was dropped too.

**Cause.** The plan believed the copy with the highest position alone. A voter saves that an entry has committed only with a later
one.

**Fix.** `Ledger::inherit` merges every other ledger's newest copy, and the end of the logs, towards whatever keeps more or lets
in fewer. A successor notes how far it knows each predecessor, so a stale copy brings back nothing.

**Cost.** A hold that was released on one side returns. Rules that differ become the longer of each.

**Test.** `successors::returning_nodes_bring_back_their_lock_holds_rules_revocations_and_groups` and
`successors::a_revocation_at_the_very_end_of_the_log_is_kept`.
