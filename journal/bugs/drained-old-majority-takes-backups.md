# drained-old-majority-takes-backups

Found by an independent test of recovery, by a model. Also shown by `emptied-node-rejoins-old-ledger` and
`old-majority-confirms-after-recover`.

**How it showed.** Voters that had missed a recovery returned with a majority of the old ledger. They confirmed backups that the
cluster never had, and took in emptied nodes.

**Cause.** Removed nodes weren't told of the successor. One that was told forgot it at its next start, and went on in Raft. Hosts
asked nobody else.

**Fix.** The leader also calls removed nodes that the ledger wasn't made from. A node that is told notes it on disk and leaves
Raft. Before a backup commits, its host asks the nodes that are down. Asking the admin's consent was ruled out: a silent majority
is the very case that a recovery is for.

**Cost.** Up to half a second for each backup while a node is frozen or cut off, and a failed call every five seconds for each
such removed node.

**Second fix.** A host that reached only the old majority still couldn't tell, and this file called that unfixable. From level 5, commits and
recoveries each need [most of all members](../most-of-the-members.md), so the old voters confirm nothing unless the admin has wrongly declared
them gone. Test: `majority::three_voters_of_nine_nodes_confirm_nothing_while_the_six_recover_and_go_on`.

**Test.** `successors::an_old_majority_that_was_drained_is_told_and_remembers_it`,
`an_emptied_node_does_not_join_the_replaced_ledger` and
`a_host_that_reaches_the_successor_has_no_backup_confirmed_by_the_old_majority`. The first passed without the note on disk at first, since
three restarted voters of five elect nobody. It now asks each node.
