# One unreadable tree stops all collection until its lock ends

Open.

Scripts: `lost-tree-stops-all-gc`. Found by an independent test of the known issues, by a model.

**How it showed.** A snapshot lost a tree beyond parity, and was forgotten as `gc` advises. The lock kept it, and `gc`
freed nothing of any host.

**Cause.** Anything may lie below that tree, and it may be read again when a disk returns (rule 14).

**Fix.** None. The error now names the lock. Three designs were weighed against the code, and none was built. Sparing
what the snapshot `may_rely_on` spares everything, since a loss drops its bound, and only the newest of a series ever
has one. Sparing the packs from before the loss is exact, but frees next to nothing within a lock's length. Taking the
tree for empty needs proof that it will never be read again: without that, drains would get round the lock, and a
passing read error would destroy sound data.

**Test.** Only the script.

The script as first written passes, which proves nothing. It spoils one block of the pack, and a node now keeps such a
shard, so the trees survive. It fails as before once it spoils the whole pack.
