# The file of jobs, and snapshots of volumes

The packaged unit read a live `/`. A running database made it exit 3 each night, or was saved torn, and 100 databases took 100 snapshots.

## Saving under another path

| Option | Verdict |
|---|---|
| A private mount namespace, with the snapshot mounted over its origin | Not built. The walk would need no change, but an import from `restic mount` would need root |
| One other root, as in a chroot | Not built. It can't put a snapshot of `/var/lib/mysql` inside a live `/` |
| Any node of the selection may have a *stand-in* that the walk opens instead | Chosen. The walk goes by descriptors, so only the opening of that one name changes |

The wrong guess was that nothing else uses a path. A chunk that is put off for another host's claim is read again by path, and that led to the live file.
Its bytes are checked, so no snapshot could have been wrong. A symlink on the way to a named path would lead to the live machine too, and is refused.

## A snapshot counts as its origin

Each snapshot has a new volume id, so by rule 28 its stamps count for nothing. For one that Cairn made, the trust asks the origin instead, which it holds open.
The tick of the clock is judged as of just before the snapshot: a file that was written in that tick may be written again on the origin under the same ctime.
So may one with a direct write under way, or with dirty mapped pages on ZFS. Those get no stamp.

On Btrfs, with 6,180 files of 437 MiB, one of them 256 MiB with 1 MiB overwritten each night:

| | Read, MiB |
|---|---|
| The first night | 439 |
| The next three, from Cairn's snapshots | 12.8, 13.5, 12.0 |
| The second night, from a snapshot made by hand, with `--read-from` | 206 |

Most of the 12 MiB is the 28th of a changed file that is read anyway. The last row gains from the extents too, and reads every small file.
On LVM each snapshot is a new mount, so a changed file is read whole.

## What a snapshot hides

A snapshot shows an empty folder for each mount and each subvolume inside it, and a backup of that would succeed with the data missing. So each gets its
own snapshot, or is read live. The first version passed over mounted *files*. The run under `systemd-nspawn` showed that, as it lost `/etc/localtime`.
A read-only subvolume has no room for a snapshot, and is read live.

Leftovers could be found by their names, but not on a volume that has since left the file of jobs, nor told from a running job's. A locked note does both.

## Retries

systemd starts a failed unit again. With several jobs, one broken dump would have made a snapshot of `/` every half hour, and `stop_at = "06:00"` would have restarted the
job at 06:30 with another day to run. A loop inside `cairn run` wouldn't see a mended file. So a file in the unit's runtime folder says when the first try began and which jobs are
saved, and exit 4 ends the night.

At first the unit used `backup.conf` for as long as it existed, since a job with a name would have begun a new series on every upgraded host, and left the old one overdue.
Now the package converts it, and the job has `unnamed_series = true`. The command line's own parser reads its `OPTIONS`, so short and long forms both convert. A file with a mistake leaves
a `jobs.toml` without a job, which fails each night as the old file did; the packaged one would have saved all of `/` unasked.

## Dumps

The snapshot's path is the dumps' folder. With a path for each dump, each database that a customer drops would count as a loss. One failed dump is a flaw, so that it doesn't cost
the others their night. The item is `$1` and never part of the script, since customers name their databases. 2,000 trivial dumps took 18 s on a loaded machine.

## What the tests can show

`packaging/tests/boot` fails if the unit lacks `--tries`. The tests of volumes and of databases all fail if the live folder is read in place of the snapshot.
The kernel at hand had neither device-mapper nor ZFS. `cairn-writes.service` needs tracefs, and hasn't run under systemd. The container's disk is Btrfs, which
`cairn-mounts.service` can't vouch for, so that unit is shown to start and stop in turn, and its notes are tested apart.
