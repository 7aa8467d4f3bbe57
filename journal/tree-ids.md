# A tree's id covers its children

## The problem

The design says that a chunk's id is a hash of its key, and that a tree lists its children in the clear,
"authenticated". Under the cipher's tag they are authenticated only to someone with the key, and the collector
has none. The failing case:

1. Host B runs `cairn index dump`, which any credential may, and sees the id of one of host A's tree chunks.
2. B uploads a chunk under that id, flagged as a tree, with no children.
3. The collector happens to read B's copy, and marks nothing below it.
4. A's data is retired, and A's snapshots can't be restored.

## Options

| Option | Result |
|---|---|
| Id = hash of the stored bytes | Verifiable, but depends on the compressor's version, and needs compressing before the lookup |
| The collector reads every copy and takes the union | Safe, but lets any host keep any garbage alive, and one bad copy stops marking |
| Id = hash of (hash of the key, list of children) | Verifiable without a key, independent of compression; 32 more bytes a tree chunk |

The third is used. `a_node_notices_a_tree_that_hides_its_children` guards it. Data chunks keep the design's id,
so a node can't tell a forged one from the real one; collection therefore drops a duplicate only if its stored
bytes equal the survivor's.

## Nonces

A data chunk's key is a function of its content, which suggests a constant nonce. But what is encrypted is the
*compressed* content, and two versions of zstd may give two frames for it: two plaintexts under one key and
nonce, which breaks GCM. Compressed chunks therefore carry a nonce hashed from the frame. It isn't random, so
that equal chunks still have equal bytes and the collector can compare them.
