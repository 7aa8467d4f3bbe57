# Any host can fetch any pack

Open. It was on the list of known bugs (A3).

**How it shows.** By the code, `store.read` refuses a host only the objects that aren't packs. So a host or a folder's
credential can read the stored chunks of others, and the clear part of their trees, which gives the shapes of their
folders. It can decrypt none that it can't name.

**Why it stays.** Hosts read shared chunks straight from other hosts' packs, and a pack holds both data and trees. Nodes
would need to know who may read each range. No fix was built.

**Why it has no script.** No command lets a host ask for a pack by name. A host reads only the chunks that it can name, as it should. Showing the rest takes
a client written to misuse the protocol, and the scripts drive only the product.
