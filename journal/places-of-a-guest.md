# Each place of a guest keeps a history

## The problem

Two guests with one UUID and one name share a series, and so expired each other. Nothing tells the second from the first after a move: both show a new process, and no bitmap.
[The first fix](bugs/namesake-clones-expire-each-other.md) followed QEMU's processes, and could refuse the wrong guest.

## The options

| Option | Verdict |
|---|---|
| Refuse a guest at a new place until it is forced | Every move fails a backup |
| A series for each place | Every move begins a history that never expires, and loses the bitmap |
| **One series, whose rules also run apart for each recent place** | Chosen. Nothing needs to be told apart, and a mistake only keeps more |

A place lapses five weeks after its last snapshot, which outlasts the pause of a monthly job. That is measured to the series' newest snapshot and not to today, so two clones that both stop lose nothing.
A guest that is left unsaved for longer, while its clone is saved, does pass for one that has moved.

A guest that visits N places without its bitmaps keeps up to N times the rules' picks meanwhile. Snapshots from below level 7 belong to every place, so the upgrade keeps nothing more.

## Which place a snapshot has

A guest whose disks all have the parent's bitmaps is the parent's guest, and inherits its place. Migration on shared storage so costs nothing.

The first design named any other place by a hash of its site. But a guest that had moved from A to B still had A's name, so a copy that was then started at A got the same, and expired it.
So a place has an id of its own, and a guest without the bitmaps gets the place that was *last seen* at its site, or else a new one. That lists the host's snapshots, but only when the site differs from the parent's.

Under libvirt the site is the machine and the URI, since an external snapshot changes the image's path. With `--qmp` it also has the socket and the writable images.

## `latest`

Expiry can leave one snapshot of each clone, which looks like a move. So each record counts how often in a row the series has come back to a place that it left within eight days.
If the backups overlap, one place is always the parent and never comes back, so the other carries on from its own count, and `latest` heeds either. Doing so without an overlap would add up moves that lie years apart.
One comeback is a move there and back, as for maintenance. From the second, `latest` names both and exits 3. A refusal would block a restore.
A guest with a raw disk that is moved three times between two members in a week raises a false alarm, for eight days.

Of two snapshots whose backups overlapped at different sites, `latest` takes the running guest's. That compares sites and not places, since both may have inherited the parent's.
