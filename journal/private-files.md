# Keeping small private files out of sharing

## The problem

A data chunk's key was a hash of its content under a secret that every host holds, and any host could dump the index. So one
host could try a billion passwords in a standard configuration file against the list of ids, offline and unseen.

## Which files

A file that every user of its host may read holds no secret worth more than a shell there. For the others, a guess must match a
whole chunk, which is likely only in a small file. These are the shares of bytes in files of more than 256 bytes and up to each
size, on a Debian machine. They are what a tree would stop sharing if all of it lay in a closed folder.

| Tree | 16 KiB | 64 KiB | 256 KiB | 1 MiB |
|---|---|---|---|---|
| `/usr/lib/python3`, 39 MiB | 27% | 66% | 88% | 96% |
| `/usr/share`, 752 MiB | 11% | 21% | 39% | 55% |
| `/usr/lib`, 3,961 MiB | 4% | 9% | 16% | 22% |

Three configuration files on that machine were over 64 KiB and none was over 256 KiB, so that is the limit. The folders above a
file count, up to `/`: a hosting customer's `wp-config.php` is usually 0644 in a closed home folder. That is also where the cost is.

| MB sent, with one node | Before: first host | Second | After: first host | Second |
|---|---|---|---|---|
| `/etc` and parts of `/usr`: 10,236 files, 225 MB | 85.1 | 1.63 | 84.5 | 1.63 |
| A Python tree in a 0750 home: 2,907 files, 41 MB | 11.1 | 0.39 | 13.3 | 13.2 |

The first host's figure rose in the second row because that tree repeats some content that the store already had. The cost is paid
once for each host and version of a file, and not each night.

## How a reader knows

| Option | Outcome |
|---|---|
| A flag in the stored chunk | It tells nodes which chunks are secrets, and a backup can't see it without reading the chunk |
| A field in the tree's entry | It changes the tree format, and `check` sorts chunks apart from their entries |
| No sign: a reader tries both keys | Enough for reading. But closing a folder moves no file's ctime, so a backup must know how an unchanged file was named |
| A fixed ending on the key | Chosen. The key keeps 192 secret bits, no stored format changes, and one comparison finds both the files of a closed folder and those of the last release |

Only the last was built. The first design compared a folder's old mode with its new one, which would have missed the released
snapshots. A file of several chunks is named by a tree chunk, so a tree's key takes the ending if all its children's keys have it.

## Listing

Nodes now refuse segments to hosts. A restore used to read them itself when both servers of a range were down; it now asks any
node to search them.

Pack headers are still readable, and closing them alone would gain nothing. Every tree chunk lists its children's ids in the
clear, for collection, and sealing is deterministic, so a pack's body serves a guesser as well as its header does. A read around
a dead node also takes the same range of other shards, whatever lies there. Closing this takes a ticket from the index for each
place, and rebuilding on the nodes. That wasn't built. Private chunks don't depend on it: their ids are of no use to another host.
