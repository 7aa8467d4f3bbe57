# `bears` rested on stale counts

**Found by** an independent test of the storage nodes, by a model.

**How it showed.** It stayed too high after rot at either end of a move, after lost packs were found
(`bears-ignores-found-packs`), and after a drained node lost an open backup's shards (`bears-ignores-open-backups-shards`).

**Cause.** A node counted what it was giving away only until its first clean pass, and only committed objects. It said that it was
merely filling once, at the start of a pass of days.

**Fix.** New rot or a found pack changes the node's report at once, and no count that began earlier can take that back. A giver
counts in every pass, open writers' objects too, by asking the slot's other holders.

**Cost.** A node that meets rot in the middle of a move counts as incomplete until its pass ends.

**Test.** `gaps::rot_at_either_end_of_a_move_lowers_the_margin`, `packs_that_are_found_count_as_short_of_shards_at_once` and
`a_giver_that_has_lost_the_shards_of_an_open_backup_lowers_the_margin`.
