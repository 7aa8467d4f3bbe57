# Any host can fetch any pack

Open. It was on the list of known bugs (A3).

**How it shows.** `store.read` refuses a host only the objects that aren't packs. So a host or a folder's
credential can read the stored chunks of others, and the clear part of their trees, which gives the shapes of their
folders. It can decrypt none that it can't name.

**Why it stays.** Hosts read shared chunks straight from other hosts' packs, and a pack holds both data and trees. Nodes
would need to know who may read each range.

**What was built.** A node that refuses a host the packs of other hosts. The test below then passes. On the real programs, a snapshot of 0.3.0 that shared a file with another host no longer
restored, and a third host sent all 4 MiB of that file again, for the second's 6 KB. The packs that collection writes stayed open to all. It was left out.
A fix that keeps sharing needs a pass for each range, from an index server to a host that has named the chunk. No released host sends one, so it would have to wait until they are all refused.

**Test.** `reading::a_host_is_refused_a_pack_in_which_it_has_no_chunk`, in the store, is expected to fail. It has no script, since no command lets a host ask for a pack by name.
