# Backups over data that can't be read, and machines that are gone

## How we knew

Three of nine machines at 4+2 were destroyed and drained, as the guide said. The next backup exited 0, read nothing, and
restored 0 of 8 files. Only a *lost* pack stopped being reused, a pack was lost only on the word of its nodes, and dead
nodes say nothing. For the same reason the drains never ended, and `gc` spent twelve attempts of a minute each.

## What a backup does meanwhile

These options were weighed by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Mark packs lost when their nodes are down | A reboot would raise the epoch, start an assessment and have the index rebuilt without them |
| Refuse every commit while any group is short | One group of thousands would cost the whole fleet its night, new hosts too |
| Have index servers hide such packs | It misses the parent and the cache, and a server doesn't know of emptied disks on nodes that are up |
| Ask the leader for the doubtful groups, and ask their nodes about each pack | Chosen |

A backup asks when it opens, when the map changes, and before it commits. The first question runs beside `Open`, so a calm
cluster pays one round trip. Uploading again stops as soon as the nodes are back, so a short outage costs little.

The price: nobody knows which packs a parent needs, so while any stored data is in doubt, every host looks all its chunks up.
A node with one dead disk of 36 counts as lacking shards in all its groups. If that proves costly, nodes must report by group.

Wrong guesses:

- "A node with missing shards is in doubt." After a rack's outage every node is filling slots, and every group would have been.
  Nodes now say whether all that they lack is still on a slot's earlier holder.
- The last question first ran beside the writing of the snapshot's record. That write waits out the very failures that the question
  is about, so the answer was oldest when it mattered.
- "Stored anew means restorable." With one segment on the dead nodes no index server could say that it knew every copy, so
  every `locate` failed. In that state a server now answers for the chunks of which it knows a copy in reach.

## Saying that a machine is gone

A separate command that removes the node at once would be the simplest, but it turns a wrong guess of the admin's into lost
data: a removed node is refused for good. So `drain` of a node that is down makes it *gone*, which can be undone. It counts as
empty, but stays listed as an earlier holder of its slots while a lost pack lies in one of its groups. If it reports again, its
slots are filled once more, and it leaves. Since that is safe, it needs no flag.

Doing the same unasked for any draining node that goes down was rejected: a power cut during a rack's drain would raise a false alarm of damage.

A sibling: a slot counted as filled without the shards of lost packs, and the old holder then deleted them. Draining one live
node could so undo what a returning machine would have mended. Those shards now move too.

What remains: a tree that no backup stores again, such as a folder that has changed since, keeps its snapshot damaged, and `gc`
stops and names it (rule 14).

## The cost of healing

With a damaged parent every chunk was treated as another writer's, and downloaded to be verified. Six nodes, 200 MiB in 101 files,
one pack of 8 MiB lost, counting all that the nodes sent during the backup, to each other too. One run each:

| Host's cache | Released | Now |
|---|---|---|
| Empty | 270 MB | 0.7 MB |
| Holds every chunk, as it can only below some 2 GB | 0.01 MB | 0.3 MB |

The upload was 12.6 to 12.8 MB in all four. Chunks of the parent are now looked up and not read. That trusts no more than before: an
assessment calls a snapshot whole if any copy of each chunk exists, and a whole parent was never read.

## Backups that hold up a move

A moved slot couldn't count while a writer might still write to its old node, and a backup stuck on its source renews its lease
for ever. Evicting it would fail a dump that is merely slow. Letting the slot count at once would strand uncommitted shards on a node
that is then switched off. So the backup lets go: it finishes the uploads in flight, commits them, and has the ledger swap its groups.
The command names the map's version, because a late repeat would otherwise release packs that were written since.
