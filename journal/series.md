# What a series is

## The problem

A series was a host and a hash of its paths. Scripts modelled on other tools' bug reports showed that this is both too wide
and too narrow, and that retention knew nothing of a snapshot's worth.

| Situation | What happened |
|---|---|
| Two database dumps, or a full and a quick job on one path | `--keep-daily 7` left one job without a snapshot |
| Two clones with one credential | One machine had no snapshot left |
| `backup /home/*`, with a new customer each night | Ten series in ten nights, 40 MiB read each night, nothing expired |
| A disk that isn't mounted | Three empty snapshots expired the only full one, with exit 0 |
| A named path that is missing | The same, and `status` named nobody |
| Large tags in a loop | Every node grew from 17 MiB to 1.5 GiB in 90 s |

## Two questions, not one

The hash decided both which snapshots expire each other and which one is the parent. A wrong answer to the first loses
data, and to the second only time. While they were one, every safer definition made more backups read everything again. Now the
host names its parent when it opens its writer, and the ledger only checks that it is listed and the host's own. A new
series costs no reading, so every doubt can start one.

## Recognising a wildcard

The shell has expanded it before Cairn starts. I built only the last of these; the others fell to a counter-example.

| Option | Counter-example |
|---|---|
| The paths' common parent | `/srv/shop` and `/srv/wiki`, two jobs, expire each other |
| Most paths in common | `/etc /var /tmp/shop.sql` and `/etc /var /tmp/wiki.sql` merge. A host's second customer forks |
| Guess the pattern, and expand it again | A fixed list that happens to name a whole folder forks when a sibling appears |
| Require `--job` | The default stays wrong |
| Compare with each series' last list, and ask the file system to explain each difference | None found that loses data |

A dropped path must be gone, an added one must be newer than the last snapshot, and each must differ in one name from a path
that stayed. The age test compares the host's ctime with the cluster's clock. If that errs, a series either forks, or is
continued by a job that saves all that the old one did.

My first draft looked only at the added path's ctime. A busy folder always has a recent one, so a one-off
`backup /srv/a /srv/b` would have taken over the nightly `/srv/a`. The folder above must have changed too. A test found a second
hole: with `/srv` missing, a first `backup /etc` passed for `/etc /srv` less a customer, was complete, and expired the last copy of
`/srv`. Top folders no longer count as siblings, and a series that is waiting for a missing path can't drop it.

## Tags and machines

Leaving tags out merges jobs that mount different things at one path. Putting them in means that `--tag $(date +%F)` never
expires. Tags without a digit count, and the others don't. That is a guess about habits, and `db1` against `db2` with the same
path and command defeats it.

For clones I considered one series, split only once two machines had taken turns, which would let a renamed machine keep its
history. But the first `forget` after A, B can't tell a clone from a successor, and would drop A's only snapshot. Machines are
always kept apart. The price is that a container with a random host name needs `--machine`, which its warning says.

## Ranking snapshots without keys

Nodes run the policy, so a record says in the clear whether it is flawed and how many paths are emptied. The rules already ran
twice, with and without damaged snapshots; they now run four times. A single "complete" bit wasn't enough: many hosts always
have one file that changes while it is read, so they have no complete snapshot, and an unmounted disk would have displaced all
their flawed ones. For a second loss on top of a first, a snapshot also stays while every later one has more emptied paths or
under half its bytes.

"Much smaller than last night" is not taken as emptied, since deleting data is normal. The evidence is a named folder with no
file, or a mount point that is still a folder and no longer a mount. The second matters most, because the packaged job names
only `/`. Only suspects are looked up in the parent's tree, so an ordinary backup reads nothing more from the nodes.

An emptied folder exits 0 and a lost mount exits 3. In the first, nothing that exists was left out.

## What a host may put in the ledger

A limit on tags alone passes the script that found the fault, because it then makes no backup at all. So I ran 16 backups at a
time with 256 random tags each against one node, until they were refused.

| Limit on a host's records | Snapshots | The node's peak, from 23 MiB |
|---|---|---|
| 64 MiB, with one tag each and so never reached | 4,800 | 54 MiB |
| 64 MiB | 4,782 | 434 MiB |
| 32 MiB, and 16 MiB of old log entries | 2,389 | 204 MiB |

I had guessed three times the records, and it was six. Reading the Raft log showed a hole too: it kept its last 10,000 entries
whatever their size, so even refused commands could have filled a node. It now counts bytes as well.

A night of 10,000 paths such as `home/3fa2b1c0.example.com/public_html` stores 54 KB, since level 2 compresses the record.
Recording only their common parents would be smaller, but a wildcard and an emptied folder are recognised from the exact list.

The price for every backup is one more question to the leader before it opens, or two in a series from level 1. A new or
drifted series also lists the host's snapshots. I haven't timed that apart from the rest of the backup.

## `latest`

The newest snapshot that has `/srv` may be an hourly one of `/srv/db`, so one that was given the path itself goes first.
Refusing every `restore latest` without a path on a host with several jobs would have broken a documented command. It is refused
only where it would restore a command's output alone, and otherwise names the jobs that it leaves out.

## The unit

A fixed timeout can't tell a hang from a first backup that takes days. The backup extends systemd's timeout each minute in which
a counter moved. The start limit is gone, because it can't tell a retry from a start by hand; a failing backup is now tried
every half hour until it works.
