# Any host could fetch any pack

It was on the list of known bugs (A3).

**How it showed.** `store.read` refused a host only the objects that aren't packs. So a host or a folder's credential could read the clear part of other hosts' trees, which gives the shapes of their folders.

**What failed first.** A node that refuses a host the packs of other hosts. A snapshot that shared a file with another host no longer restored, and the packs that collection writes stayed open to all.

**Fix.** From level 5, trees lie in [closed packs](../closed-packs.md). Packs of data stay readable, since sharing them is the point of the store. They show ids and sizes, and nothing that opens.

**Test.** `collection::closed_packs::no_other_host_can_fetch_a_tree_that_it_cannot_name_wherever_it_has_moved`, in the simulation. It replaces the expected failure
`a_host_is_refused_a_pack_in_which_it_has_no_chunk`, which asked that packs of data be closed too.
