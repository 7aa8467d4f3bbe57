# `level hold` and `level release` weren't in the audit record

Found by an independent test of the guards, by a model.

**How it showed.** A manager ran both, and `audit --by` was empty.

**Cause.** The hold is kept on each node's disk, and no command went to the ledger.

**Fix.** From level 4 the program then commits `NoteLevelHold`, and exits with 3 if it can't. The hold itself still needs no leader. Level 3's log is frozen, and has no such command.

**Test.** `changes::holding_and_releasing_the_level_are_in_the_audit_record`.
