# Collection ran while the list of snapshots was in doubt

This is also `new-node-ends-doubt-of-old-disks`.

**Found** by an independent test of collection after a loss, by a model.

**How it showed.** Two voters returned with old disks while a third was away. Listings exited with 3, but `gc` erased chunks that only the missing backup needed. Adding a node ended the warning.

**Cause.** Only listings asked about the doubt, and it was counted among today's members.

**Fix.** The leader refuses `Retire` during the doubt, and a round doesn't begin unless it has lost packs to copy from. It tries again for a minute or two, since the node may only be restarting. Each node reports the newest member at its start, and the count is among those.
`cairn node give-up` ends the doubt with no spare node and no room: the leader tells the nodes that they have met the silent one.

| Other way | Why not |
|---|---|
| Only a drain ends the doubt | It needs a spare node, so a full cluster of five would never collect again |
| A mark in the ledger that the node is given up | It needs a new level, and would also hide the next return of old disks |

**Cost.** After a power cut that one of up to five nodes doesn't survive, collection waits for the admin. If the other nodes all restart again after a node was added, they count that node, and the doubt may end.

**Test.** `collection_waits_in_a_doubt_that_no_new_node_ends_until_the_admin_gives_the_silent_node_up` in the simulation.
