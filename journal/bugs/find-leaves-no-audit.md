# `find` and `check` left no trace in the audit record

Scripts: `find-leaves-no-audit`. Found by an independent test of guards against bad input, by a model.

**How it showed.** An operator listed every name in a host's snapshots, and `audit --by` had no event. `audit --host`
also left out that host's holds and settings.

**Cause.** Only a reader that named one snapshot was recorded, and `find` opened no reader.

**Fix.** From level 4, a reader that names no snapshot is recorded too, and `find` opens one. `audit --host` goes by the
command's host as well.

**Test.** `changes::a_search_and_a_check_are_in_the_audit_record_with_all_else_that_concerns_the_host`.

`level hold` and `level release` are still not recorded, since they go to the nodes and not to the ledger. `policy
clear` for the fleet shows as `policy set`.
