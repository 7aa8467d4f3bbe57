# Two sites and a witness

## The problem

At 3+3 over two sites the data survived the loss of either, but the cluster didn't. Five voters fall 3 and 2, and a commit needs [most of the members](most-of-the-members.md),
which at most one site has. After 30 minutes an absent site's whole share was rebuilt on the other. Nothing preferred a near node: at 6+3 over three sites, 5.4 bytes crossed for each that was rebuilt.

## Who is "most"

A third place with one vote mends Raft, but not the count of members. Of nine nodes, three and a witness, the last four must be most, and the nine must not be.

| Option | Why, or why not |
|---|---|
| The witness counts as one node | It works only for equal sites, and after the loss of one no further node may fail |
| The witness has as many votes as the larger site has nodes | It bears the most single failures. But majorities only meet if the weights change by one at a time, so a witness would join and leave in hundreds of steps, and a dead one would need votes after its drain |
| Each site has one vote, split among its nodes | A new node changes its neighbours' weights, and majorities from before and after needn't meet |
| **Most of the nodes in most of the sites** | Chosen. Adding, removing or moving one node keeps majorities meeting, which `electorate.rs` checks for every layout of seven nodes |

Only the last was built. A majority of nodes and one of sites needn't meet: seven of the nine are one, and two of the three with the witness are the other. So the way to count can't be
inferred from there being a witness. It is stored, is in each node's note of the members, and changes through a state that demands both, one confirmed step at a time. The leader takes no step after which the nodes that are up
would be too few, since it couldn't step back.

A site of two nodes has no majority once one is down. So two such sites and a witness go on counting nodes, which bears a site as well. Unequal sites of which one has two nodes do pay that price, and `ledger_bears` shows it.
To let half of a site count if it has the site's first node was tried on paper, and fails when a third node joins.

## What makes a site

An outer domain is a site exactly if the cluster has a witness. A third level of domains, or a setting, would say it more directly, but a rack and a site differ only in what the cluster should do, and the witness
already says that. Three sites need no witness to vote, but need one to be treated as sites.

## The witness

It is an ordinary node with a flag, and the ledger itself refuses it slots and ranges. It must be able to lead, since it may have the only complete log among those that are left. It then starts none of the leader's jobs, and resigns
once a storage node has its log. That costs a second election.

A leader gives way if a node that it can't reach is reached by another voter. With the link between the sites cut, the witness always is such a voter, and the lead would change sides for as long as the cut lasts. Only voters of the leader's own site count now.

## Finding the cluster

Credentials and hosts' caches named the twelve oldest nodes, which in a cluster that was stretched later are all in the first site. No test had that many nodes; it was found by reading. The sites now take turns in those lists.

## Data

- A site that lacks a node used to crowd new groups into the other: four shards and two. They are now narrower, 2+3, which costs 2.5 times the data for a while and keeps the promise.
- What is written while a site is away is spread again by the planner that racks had already.
- A site is away if more than half of its nodes are down, not only if all are. Otherwise one node on a separate power feed would have the rest rebuilt.

## Bytes between sites

The floor for a rebuild is one byte for each other site that must contribute: 1 over two sites, and 2 at 6+3 over three. Rule 27 wants one shard more than `k`, to check the others.

| Way | 3+3 | 6+6 | 6+3, three sites |
|---|---|---|---|
| Any node of the group rebuilds (before) | 2.99 | 3.96 | 6.01 |
| The best node does, from the nearest shards (by arithmetic) | 2 | 2 | 5 |
| **Each site sends the sum of its terms, and the check goes by hash** | 1.00 | 1.00 | 3.02 |

These count all messages in the simulator, for one pack (`sites::a_rebuilt_byte_crosses_once...`). The first row depends on the pack and on the node that is drawn. Over three sites one part of the check still crosses in full, since a hash can't be added up. A linear fingerprint with a random key would
save that. The sums cost each site two passes of the code where one node made two, and the node that lacks the shard receives two shards instead of one. Any failure or disagreement falls back on the old way.

A restore of whole packs at 3+3 sent 0.67 bytes across for each, and now sends 0.00: it reads the three shards of its own site, parity or not. A part of a pack is still read where it lies, since rebuilding it would cost three
seeks for one, and restores are bound by the disks. Plain copies keep their order, because hosts verify the copy that restores read.

A host finds its site by timing four calls to each. The first version measured in the background, and gained nothing in the test: the restore had sent all its reads before the answer came. The first large read now waits for it, for half a second at most.

## What is left

- Until the seats have moved, two minutes after a site's loss, three of five voters are up, and one that restarts can't rejoin (rule 20). A site of two nodes has no node to move a seat to.
- Index lookups, collection and backups don't prefer a site. A backup has to send one byte across for each anyway.
- A cut link favours the leader's site, and not the one with more hosts.
