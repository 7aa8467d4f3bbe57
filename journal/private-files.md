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

## Large closed files, and streams

The size limit assumed that a guess at a large file must match 64 KiB. That was a wrong guess. A backup keeps the old last chunk of a
file that grew, so an appended line is a chunk of its own. Another host confirmed the last line of 12 of 20 closed files of 300 KiB,
knowing none of their other bytes. The start of a dump is as weak: it is a known text with the accounts in it.

| Option | Outcome |
|---|---|
| Every chunk of a closed file is private | Disk images are nearly always closed, and a fleet's images are much of what sharing saves. Not built |
| Never keep the old last chunk | The cut before a tail still falls anywhere, so some tails stay short. Not built |
| Chunks below the chunker's least size are private | Chosen. They occur only at the end of a file, a section or a stretch of data: at most 32 KiB in each 32 MiB of a full image |

Zeros at a chunk's ends don't count, since a preallocated log is the same case with zeros in place of the file's end. Patches of closed
files are private, and use no base that the file couldn't share itself. Streams are private throughout. That costs one whole upload of
each dump after the upgrade. The rules are in `cut/sharing.rs`, and know nothing of how patches are made.

A top node shows whether a file is wholly private, but not whether it has a short shared chunk. Searching every closed file's tree
each night would read about 200 MB of cache on a host of 200 GB. So it is searched on the night when the parent's entries show that a
folder above was closed or moved, and otherwise in the weekly search for old bases. That search now covers every file with a tree:
it used to pass over files too small to be patched, and so missed those that had shrunk.

Three other ways kept closed bytes:

- An amended listing kept the shared chunk of a file that was closed, for 14 days. The file may also have moved into a closed folder,
  which the walk may reach later. So a base now holds a shared chunk only as the old version of a name that is still shared. The price
  is a whole leaf, in place of an amendment, when a public file is deleted.
- A named symlink was judged by its own folder. What it leads to now counts as closed, which needs no second climb to `/`.
- The file cache was compacted only once it had doubled, which a quiet host may never reach.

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

## Closed homes

Eight servers with four customers each, all running one application in 0750 homes: the eighth stored 100% of what the first did.

| Way | Verdict |
|---|---|
| Reuse a closed file's chunk if some host has stored it as public | Built in `53eaefd`, and taken out by the next commit, as it leaks. A hostile host stores its guesses as public, and reads from the clear part of the victim's next tree which one was reused |
| Share it once enough hosts have it | Not built. The same attack works with several credentials, and index servers would see the shared id of every secret |
| Share it if several owners on this host have it | Chosen. No answer from outside the host decides anything |

The difficulty is the first owner. Counting owners as the walk meets them is too late, since the first two copies have gone up as private by then and
the server still stores everything once. Batches of changes would allow counting first, but only a cold spinning disk has them. So the reader looks
sideways: for each folder it narrows down, from the first 32 homes, those that have the same path, and compares a new file with up to eight of their copies.
The bytes that were compared are the ones that are cut, so a secret that is written in between can't ride on the verdict. It takes three owners and
not two, since a site and its trial copy often share their settings.

The eighth server now stores 1% (one run; the result doesn't depend on timing). Not measured: the seeks that the comparisons cost a cold first backup, which are
bounded by two reads for each distinct file of the application. Left out: a server with fewer than three such customers, an application at different paths,
and homes on separate file systems, or on one that isn't a local disk's, such as a tmpfs.

### The two ways and the switch, compared

Ten servers each have Python's library (52 MB, half of it in files of up to 256 KiB) in their 0750 homes, with a settings file of mode 0644 in each. A hostile host has first
stored 100 guesses at a password as public files, and a victim then saves a closed settings file that equals one of them. One run each; the bytes don't depend on timing.

| The tenth server's new MB, of the first's 50.5 | Several owners (the default) | And reuse of what is public | `--share-closed-folders` |
|---|---|---|---|
| Four customers on a server | 0.29 (0.6%) | 0.28 | 0.23 |
| One customer | 25.4 (50%) | 25.4 | 0.06 |
| One customer, and some host has the application in an open folder | 25.4 | 0.16 | |
| The victim stores nothing for its file, so its tree names the right guess | No | **Yes** | Yes, as documented |

Reuse wins only in the third row, where somebody has gone first, and there it gives away what the switch gives away, without being asked. It also cost a lookup for each
closed file: 0.61 s of processor time against 0.49. Two guards were thought through. Counting only chunks that are older than the file fails, as the guesses can be stored beforehand.
Counting only what a trusted host stored would be safe, but the index doesn't say who stored a chunk as public, and a node could lie about it.

The switch belongs to the host and not to the ledger, since a node could otherwise turn it on and guess. Turning it off must take back what was shared, and a shared file
below a closed folder otherwise passes for common property. So the switch counts among the privileges under which a stamp was taken, and a change of it reads every file once.

Common property was later taken out again: see [the bug](bugs/secret-in-three-homes-is-guessable.md).
