# The first node of each rack took most writes

**Found by** an independent test, by a model. Of 48 equal nodes that had joined rack by rack, six held 85% of the data, and the fullest had 6.9 times the mean.

**Cause.** A new group went through the nodes in the order of their ids, from the writer's turn on, and took the first of each rack that it lacked. So only its first slot rotated.
The same rule gave a rack of one node a slot in every group.

**Fix.** The turns go round a ring on which each rack's nodes, and each server's, lie at equal distances (`policy/ring.rs`). A rack gives a group as many nodes as its size calls for, and never more than the
parity while other racks have nodes to give. Removed nodes have no place on the ring, so the node after them gets no extra turns.

| Racks | Code | The fullest node's slots over the mean, in one lap |
|---|---|---|
| Six of 8 | 4+2 | 1.00 |
| Five of 8, and 1 | 4+2 | 1.00 |
| 12, 10, 8, 6, 4 and 2 | 4+2 | 1.17 |
| 10, 10, 9, 7 and 4 | 8+3 | 1.00 |

A turn of its own for each rack would be as even for equal racks, but unequal ones would multiply the number of distinct groups. The ring has one for each node.

**Cost.** With unequal racks, a group may have two slots in a large rack where it had one. It still bears the loss of any rack, but may no longer bear two.

**Lopsided clusters** need nothing new. Their groups are small, and the planner's moves bring the fills within two points of the mean, moving 0.97 times what would make them equal.

**Tests.** `equal_nodes_get_equal_shares_of_new_data_whatever_their_racks_and_their_order_of_joining` and `a_cluster_whose_groups_all_lie_on_the_first_nodes_of_the_racks_evens_out`.
