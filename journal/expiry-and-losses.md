# Which snapshot may take another's place

## The problem

Expiry knew two kinds of snapshot: those with a loss and those without. So while [any loss stood](bugs/old-loss-lets-empty-night-win.md), an empty night was as good as a full
one. And it counted only the losses whose held snapshots were still listed, so [its own work](bugs/two-lossy-nights-expire-whole-one.md) made bad snapshots look complete.

## The rule

A snapshot takes another's place only if it has lost nothing that the other has. Nodes have no keys, but each loss already has an identity in the clear: its hold, which
every snapshot repeats until the loss is mended or accepted. The losses under one hold only ever get fewer. So a later snapshot is as good as an earlier one if its holds are
among the earlier one's. That needs no new field, and works for every record from level 3 on.

A snapshot that was made with a loss keeps it for good. Accepting the loss makes the *next* snapshots complete, and those then replace all others in their turn.

## Keeping the number bounded

| Option | Verdict |
|---|---|
| Apply the rules once for each snapshot's set of losses | Exact. But if two spools empty by turns, no night is as good as any other, and nothing ever expires |
| Publish a keyed hash of each lost path | That bounds the two spools, but not a thousand dumps of which another fails each night. Old records lack it |
| Keep the snapshots that nothing in their period replaces | A week of empty nights would still push the full ones out of `--keep-daily 7` |
| The first, for the 16 latest sets and the empty one, and also once without each loss that a picked snapshot has | Chosen |

Only the last was built. Up to 16 different sets of losses among a series' listed snapshots, the rule holds to the letter. Beyond that, several snapshots may together take the
place of one that has a loss itself, if each of its parts is in one of them. A complete snapshot is only ever replaced by a complete one.

## The price

Each loss that stands keeps the history from before it, as the first one always did. So a job with ten standing losses may keep up to eleven times what its rules pick.

## The check

`series::tests::trading` plays random histories of three parts through the real records and expiry. After each night, for each of the eight sets of parts, all that the rules
pick among the nights with those parts must be listed. The number listed must stay under a bound, and fall to what the rules pick once the losses are accepted.
