# A machine that had served in a rehearsal halted the real ledger

Found by an independent test of the ledger, by a model.

**How it showed.** Its `node.toml` and `data/` were removed, and it joined the real cluster. That halted until `cairn recover`.

**Cause.** The rehearsal's `milestone` stayed in the folder, and named the real ledger as replaced.

**Fix.** `init` and `node join` remove an earlier node's `milestone` and `known-nodes`. A filled cluster's node also notes its founding beside the milestone, and a node with another certificate removes that milestone.

**Test.** `a_rehearsals_milestone_does_not_halt_the_original`.
