# One unreadable tree stops all collection until its lock ends

Scripts: `lost-tree-stops-all-gc`. Found by an independent test of the known issues, by a model.

**How it showed.** A snapshot lost a tree beyond parity, and was forgotten as `gc` advises. The lock kept it, and `gc`
freed nothing of any host.

**Cause.** Anything may lie below that tree, and it may be read again when a disk returns (rule 14).

**Fix.** From level 4 the ledger keeps a bound for each host, which covers all that any of its snapshots has relied on,
and which a loss doesn't drop. A round that meets such a tree starts again without the broken snapshots, and spares every
pack that their hosts may rely on. It also marks each chunk that has a copy in a lost pack, since another host's copy may
be the last. `gc` still ends with the error that names the snapshots.

**What is still kept** (open, and shown by `lost-tree-keeps-hosts-garbage`). The bound covers all that collection has written, and for a host with older snapshots all from
before its first backup at level 4. Nothing is freed if the index has omitted a lost pack of that host, as nothing then
says what it held. Such a round takes no bookmarks.

Going on past the tree with the broken snapshots still marked would be wrong: it would count as visited, and a new
snapshot that healed it would lose all below it at the second mark. Taking the tree for empty would let a passing read
error destroy sound data.

**Test.** `collection::damage::a_tree_that_cannot_be_read_keeps_all_that_may_lie_below_it_and_nothing_else`. Two tests
expected a pack to stay that the broken snapshot's host had never used. They now use one that it has.

The script as first written passed, which proved nothing: it spoilt one block of the pack, and the trees survived.
