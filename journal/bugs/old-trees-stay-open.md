# Packs from below level 5 went on showing the shapes of folders

**How it showed.** Any host could read the trees in an old pack, for as long as that had too little garbage to be rewritten.

**Cause.** Only a shard's header says whether its pack is [closed](../closed-packs.md), and collection never looked.

**Fix.** The tally notes which packs hold a marked tree. Each worker asks the nodes about those, oldest first, until a page of 1,024 has no open one. The open ones are due at once.
Rewriting every old pack would have copied the whole store for the sake of its trees. A pack whose trees are all dead is rewritten within 30 days anyway.

**Test.** `a_round_closes_the_trees_of_an_open_pack_and_leaves_packs_of_data_alone` in the simulation.
