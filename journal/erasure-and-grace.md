# How long garbage stays, and how long uploads are spared

## Erasure

A deleted file stayed stored, and guessable, for as long as its pack was under the limit on waste. After `--force`, `forget` and three
rounds, another host still confirmed it. The options were compared on paper; the copying that the bound costs was not measured here.

| Where the date lives | State | Verdict |
|---|---|---|
| Nowhere: each pack has a fixed day of the month | None | Garbage waits 15 days on average, so packs are copied up to twice as often. A pack that is pinned on its day waits another month |
| With each writer | 8 bytes a writer | One early death dates all of a writer's packs, so 28 dailies recopy a pack every 31 days and not every 58 |
| On the nodes' disks | None in the ledger | Lost with a disk or a change of roster, and the bound with it |
| In the ledger, as bitmaps by writer and round | About 2 bytes a pack with garbage, and a few dozen for each writer and round | Chosen |

The dates are kept apart from the list of live packs, since every view carries that list. A date is never cleared if the garbage comes
back to life: the pack is then rewritten early at worst. Garbage is a chunk without a mark. A second copy of a marked chunk is only
waste, so a second purge copies nothing.

With daily rounds a pack is due after 27 days: a day before a round sees the garbage, a day until the next round, and a day for that to end.

## Grace

Each crashed backup's grace ran out by itself. A first backup that needed four nights lost the first night's packs on the third day,
although every night reused them, and never ended.

| Option | Verdict |
|---|---|
| Renew the grace of the packs that an attempt pinned | A backup sends its pins only when an epoch begins, so a killed one may have sent none |
| Spare a host's salvaged packs while any of its jobs fails | Needs no new state, but one broken job would keep the others' garbage for ever |
| Note each salvaged writer's series, and spare all attempts since its last snapshot together | Chosen |

Only an attempt that stored something renews the grace, so a job that fails at its start every night holds nothing. With one period
for the whole run, a host that is off for a weekend would lose it all, so each attempt earns a period, up to seven. The cost: a job that
uploads new data every night and never ends keeps it all, until it stops or the admin collects with `--grace 0s`.
