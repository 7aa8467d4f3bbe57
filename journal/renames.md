# Knowing what the parent holds under another name

## The problem

The released mail window made 2,338 reads of a cold disk, against rustic's 126. A message's flags are in its name, so each night
5% of the names are new to the walk. Their chunks were offered, found in the index, and downloaded to be verified, since an earlier
writer had stored them. Only the cached index spared that. It holds 32,768 chunks, and is no use once collection has moved one. A
small, young store therefore shows nothing: a first run of six nights made 5 reads.

## A renamed file must be read

A rename moves the ctime. A write, `utimes` and a rename leave the same inode, size and mtime as a rename alone, and no field tells
them apart. Skipping the read would miss what a full walk sees, so the file is read and only its chunks are recognised. A renamed
folder is different: nothing inside it is touched, so its names are compared by stamp as usual.

## Options

| Option | Verdict |
|---|---|
| Trust any pack that this host wrote | No use once collection has copied the chunk, or if another host stored it first. It still costs a lookup |
| A larger cached index | It grows with the host, is lost with the cache, and needs the ledger's word after each collection |
| Match names that vanish with names that appear | The walk meets them in either order, on different threads, so it needs a second pass. It misses copies |
| **An inventory of the parent's trees** | Built. It needs nothing but the pinned parent, so rule 7 covers it, and an empty cache is filled by the same download as before |

The inventory has 8 bytes for each chunk: 32 bits of its id, and the number of the node that lists it. The answer is read from
that node, so a collision costs a read of the cache and never a wrong "present". It is the collector's sorter, with 8 MiB in memory and the
rest in a scratch file. Folders and files of several chunks are in it by inode too, since a rotated log has cuts that only its
own old list can repeat, and a patched file has no chunk under its content's id.

It has since given up the inodes, and [waits until it pays](following-changes.md). It was made at the first question, by one thread, from the whole file cache. A backup that finds nothing new never makes it.
For ten million files in a million folders that took 6.2 s and 10 MB on a loaded machine, and a question then took 53-59 µs.
On 45,000 files, a backup with one new file took 0.32-0.42 s, against 0.29-0.34 s with none.
Keeping it from night to night would spare a host of many terabytes that read, which is a thousandth of its size. That wasn't built.

## The result

`cairn-lab cold mail --hosts 3 --megabytes 40 --nights 28 --timed 3 --keep 7 --seed 1`, in the dev profile on a loaded machine. The
medians of nights 26-28, with [amendments](amendments.md) and the SSD's copies of metadata in too:

| Window | Seconds | Reads | Wire, MB |
|---|---|---|---|
| Released | 1.66 (1.63-1.75) | 247 | 5.7 |
| **Now** | 0.22 (0.21-0.23) | 0, and 2 on one night | 1.8 |
| rustic | 1.16 (1.03-1.18) | 35 | |
| restic | 2.30 (1.87-2.32) | 78 | |

## A wrong guess

The first design took any folder with the same inode number, since each file's stamp is compared anyway. But a stamp doesn't name its
device. Two disks that an object store fills side by side give different shards the same name, inode, size and ctime, and adding
the second disk to a backup would have saved the first one's bytes. The old path must now lie in the same mount and subvolume, which `openat2` shows
without touching any other. `a_folder_is_never_taken_for_its_twin_on_another_disk` builds that case.
