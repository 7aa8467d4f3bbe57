# Losses by totals, and series by rule

## The problem

Retention deleted the only good copy while every backup exited 0. The check looked at the live file system after the walk,
for a named folder without files or a mount point without its mount. Scripts showed what it missed: a dump that shrinks to
20 bytes, a share that hangs for a night and then goes, a disk added after a spool had emptied. The spool also froze the
parent, so after one restart every night read everything. Separately, tags with a digit, a loop under one `--job`, one
command in two folders and `/dev/stdin` each put different jobs in one series. This replaces the sections of
[series.md](series.md) on wildcards, tags and ranking.

## Where totals come from

I built only the last. The others fell on reading the walk, and none was timed.

| Option | Why not |
|---|---|
| Count in the walk, by part | Later looks keep whole folders unread and take others out again, so it needs hooks in four places, and the walk is to be rewritten |
| Store totals in each folder's node | A new tree format, and every old parent lacks them |
| Count the saved tree afterwards, against the parent | Chosen. One call, exactly what was saved, and subtrees with equal ids aren't read |

The last has a gain that I hadn't expected: totals are only a cache. A parent of level 1 or 2, or a mount that is new tonight,
is counted from the parent's tree, so the first night after an upgrade is judged like any other. A cluster that stays at
level 2 pays for that count every night. If the new tree can't be read back (no cache, and over 64 MiB of new listings), the
part counts as empty for a night, which holds a snapshot too many.

Records store the totals of all below a part, and the comparison subtracts nested parts, on the union of both nights' parts. With
the old night's parts alone, a large new disk could hide the loss of the folder that it is mounted in.

## What is steep

A quarter. Half would flag an ordinary rotation: one current log beside two old ones, each compressed to a tenth, falls to a
quarter at worst. A tenth would miss a host that lost most of its customers. This is reasoned, not measured on a fleet. A
decline that is spread over nights, and a dump that is cut off halfway, pass unseen.

## Holding without keys

A count of emptied paths can't tell nodes that one loss ended as another began. So the record names the snapshots to hold, and each
night passes the open losses on. That frees the parent to be the newest snapshot. A loss ends when its held snapshot is no longer listed,
which gives the admin a way to accept it and needs no ledger command. Time is counted by the series' own snapshots, so a host that stops
loses nothing. `--keep-last` has no period, hence the floor of 30 days.

I considered hiding the new fields in a skippable zstd frame, which version 0.2 would pass over. Nodes couldn't have read
the holds, so it would have been half a feature in an undeclared format.

## Series

"Lists that differ among one folder's children are one series" merges a nightly `/home/*` with an hourly `/home/vip`. One look at the
file system stays for that: a path that is left out must be gone. The test of ctimes, which split series under load, is deleted.

Forgiving every date would let an import of `/logs/2020-01-01`, `/logs/2020-01-02` and so on expire itself, so a series forgives only a date
within three days of its run. Losses forgive any date, since a wildcard drops the dump of a week ago.

Tags count under `--job` too, because `--job vms --tag vm101` is the same loop as without the name. That left no way to mark a
version, so `--label` is new. The audit tags each backup at random, and was the first to need it.

## Size

I meant the code for series to shrink, and it grew from 689 lines to 789. The second walk, its mount table and the test of ctimes
went. Counting trees, recognising dates and carrying on the series of earlier releases took their place.

## The check

`series/tests/months.rs` plays 160 nights of seven jobs under each of the 15 sets of rules, through the real trees, records and
expiry. Its checker knows data by number and never sees a path. It catches five planted bugs within 20 nights. Its one
disagreement with the code was its own mistake: it hadn't counted the stray file that a hung mount covers.
