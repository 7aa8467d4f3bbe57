# A second run of `recover` forgot that snapshots may be missing

**How it showed.** An independent test, by a model, emptied more nodes than the code has parity, stopped `cairn recover`, and ran it again. It said
"Recovered" and exited 0, though a confirmed snapshot was missing and unnamed (P7). After such a loss the first run usually exits 1 for damage, so a second run is the rule.

**Cause.** The doubt was only in the plan, which ends with the process that drew it. Once the empty nodes have the new ledger, nothing shows that they were empty.

**Fix.** The successor's lineage records it, from level 5. A further successor, as with `--anew` or after a stop between the two ledgers of step 2,
keeps the doubt unless that recovery had ended. It may then be a false alarm, if the nodes that were away have returned.

**Test.** `a_recovery_exits_3_only_if_a_snapshot_may_have_left_no_trace`, in `crates/cairn/tests/cluster/recovery.rs`.
