# Closing packs of trees to other hosts

A tree lists its children in the clear, so that collection can mark without keys. Any host could read any pack, and so learn the shape of every other host's folders. A backup already kept trees in a pack of their own,
unless either part was under 96 KiB. Two questions were left: how a node knows that a pack holds trees, and how it knows who may read them.

## Who may read

| Option | Verdict |
|---|---|
| The host that the ledger names: the writer, or for a copy the host that is charged for it | Not built. The host that uploaded a tree is not always the one that needs it. A name that was enrolled twice under 0.4.0 has one key and two ids. A recovery without a ledger knows no writers. A hostile host can upload a tree that it has read from an older pack, and collection keeps the newest copy. Each of these would leave a host unable to restore, for the sake of hiding shapes |
| A pass for a whole pack, for whoever names one of its chunks | Not built. Collection would have to write a pack for each host, and nodes would need a shared secret |
| One node reads the named chunks, and checks them against the pack's header | Not built. A hostile host can write a header that leaves out a chunk which its segment lists. Once collection has dropped the other copies, no host could read that chunk. A damaged header would close a pack too |
| **One node reads the named chunks, and checks them against the index** | Chosen |

A tree's id is a keyed hash, and is found only in its parent and in the snapshot's record. So knowing it is the right to read it, and no table of owners can go wrong. The index is a sound judge of the place, since a host's
segments count only for its own packs. Checking only that the bytes are the named tree would not do: the caller could add to the length, and read the neighbours.

The host that wrote a pack still reads its shards directly, with hedging and all. Others are refused once, and then ask a node, which costs a round trip, a lookup and a second hop. That is the path of operators who restore, and of
any tree that collection has moved. A digest is refused like a read, since the digest of one byte gives that byte away.

## Which packs

A high bit of the pack's sequence number would need no new field, but a segment packs that number into as few bits as it can, so nearly every entry of the index would grow by two bytes. The shard's header has the flag instead.
Repair copies it from the other shards, and every writer sets it by one rule: the pack holds only trees, and clients are at level 5. Salvage, collection and a fill therefore close their copies too.

## Costs

A backup with under 96 KiB of trees or of data writes one more small pack. Up to 64 KiB it is stored as plain copies, and so is the one that collection ends with. That put the simulated store whose live data dwindles to a
megabyte 2.4% over its bound. Two mends were tried. Merging small packs more eagerly changed nothing. Erasure-coding collection's small pack met the bound, but kept dead trees for longer, and a change of the code
didn't end in another test. The bound now allows for the copies of the live trees.

The same test then showed the index growing by 14%. Dead trees had been what made collection rewrite the packs of tiny dead chunks. The tally shared a pack's header among its chunks by their bytes, so a dead chunk of 25 bytes
hid its row of 40. It now counts each row with its chunk, and the growth is 8%. A host's own `check` can't compare the header of a closed pack that collection wrote with the index. The admin's still does.
