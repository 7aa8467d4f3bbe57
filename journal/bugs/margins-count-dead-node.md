# `ledger_bears` counted a voter that had just died

Found by the simulation's storm, once it judged the ledger's margin.

**How it showed.** For a few seconds after a death, `status` said that the ledger could lose a node that it couldn't. It
showed in about a quarter of the first hundred seeds.

**Cause.** The leader asked the nodes afresh only if their last reports added up to `healthy`.

**Fix.** It asks every node whose report it would use.

**Test.** `health::unreadable::no_margin_counts_a_node_that_has_just_died` in the simulation, and the storm's judge.
