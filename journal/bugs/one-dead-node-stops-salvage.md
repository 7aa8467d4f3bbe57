# After a restart of all nodes, one dead node kept crashed backups out of the index

Found by an independent test of the index, by a model.

**How it showed.** Five of six nodes started again. Three of six crashed backups were never salvaged, though their packs could be read.

**Cause.** The dead node might have had the only copy of a small pack, and salvage could only commit everything at once.

**Fix.** From level 6, `KeepSalvaged` commits what can be read, and only the settling waits. Until the node returns or is drained, the writer can't be settled, since that would delete a pack which only that node has. One of the job's backups waits five seconds for it, after which the leader lets the others pass. Each new leader copies those packs again. The copies count against the host until they are collected.

**Test.** `one_dead_node_keeps_no_readable_pack_out_of_the_index_after_all_have_restarted`.
