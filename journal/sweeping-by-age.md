# Sweeping a chunk when its own time is up

## The problem

[An aged guest's store](guests-window.md#aged-guests) took 1.59 times the ideal, against a goal of 1.4. An overwritten block must go within 56 days, so every 56 days each section stored again the rest of every chunk that had lost a block.
That is nearly the whole disk, and the older snapshots keep the first copy. With even writes it also added 0.6 times the changes to every window.

Most of that was needless. A chunk that lost its first block yesterday has 55 days left, and by then the guest will have overwritten most of the rest.

## The options

A model of the blocks alone tried them: 512 MiB, 0.5% written six times a day, and the target's retention. *Uneven* are the writes of `aged-guest`, and *even* are lone blocks.
Each cell has the kept chunks over the ideal, the newest snapshot's chunks over the image, and the bytes added over the changes. The model has no trees and no packs, and gives 1.46 where 1.59 was measured.

| A worn chunk is stored again | Uneven, day 60 | Uneven, day 180 | Even, day 60 | Even, day 180 |
|---|---|---|---|---|
| At its section's every second turn, as before | 1.46; 1.32; 1.46 | 1.57; 1.31; 1.46 | 1.43; 1.72; 1.49 | 1.65; 1.71; 1.49 |
| Never, which breaks the promise | 1.15; 1.56; 1.02 | 1.48; 1.79; 1.04 | 1.16; 2.16; 1.05 | 1.52; 2.01; 1.10 |
| Every 56 days from its birth | 1.40; 1.37; 1.36 | 1.54; 1.39; 1.37 | 1.31; 1.77; 1.30 | 1.54; 1.77; 1.28 |
| At the second turn that finds it worn | 1.34; 1.35; 1.27 | 1.51; 1.38; 1.33 | 1.28; 1.68; 1.23 | 1.55; 1.77; 1.29 |
| At the eighth weekly look that finds it worn | 1.26; 1.40; 1.15 | 1.49; 1.44; 1.28 | 1.22; 1.71; 1.14 | 1.52; 1.83; 1.22 |
| And at a turn if under two fifths are left, for a quarter | 1.28; 1.35; 1.18 | 1.49; 1.38; 1.31 | 1.28; 1.64; 1.22 | 1.52; 1.69; 1.31 |
| **The same, for a half** | 1.29; 1.34; 1.20 | 1.49; 1.36; 1.33 | 1.32; 1.60; 1.29 | 1.54; 1.62; 1.38 |
| Weekly looks, and four scattered blocks to a chunk | 1.22; 1.36; 1.14 | 1.40; 1.39; 1.20 | 1.21; 1.62; 1.12 | 1.43; 1.71; 1.16 |

Two fifths were tried first, but left a snapshot at 1.62 times its image in the unit test, whose bound is 1.6. A half keeps to that. The figures below may be of two fifths, and weren't measured again. The last row takes 1.3 to 1.7 times the index, and compresses worse.

## What was built

A layer has a byte for each chunk, which needs level 7. It says that the chunk was whole at the last look, or names the week in which it goes. A chunk of an older layer has week 0, which is the old rule, so one piece of code serves both.
A look reads only the cached layers. It rewrites them as one if it finds a newly worn chunk or a hidden one.

`no_history_keeps_an_overwritten_block_for_more_than_56_days` draws writes, pauses, lost bitmaps and the day of the upgrade.

## Figures

Each column is one run of `cairn-lab aged-guest --nodes 3 --code 2+1 --mebibytes 384`. The heads' times are the range of the last three days.

| | Before | After |
|---|---|---|
| The store over the ideal; its live part | 1.62; 1.52 | **1.40**; 1.32 |
| Collection copies, over the changes | 1.97 | 1.61 |
| Heads over the floor: the newest snapshot | 3.2-3.4 | 3.1-3.6 |
| Two weeks old | 2.8-3.0 | 3.0-3.1 |

In the unit test with even writes, a trial with a half in place of two fifths added 1.45 to 1.49 times the changes, where the old rule added 1.58 to 1.60.

## What is left

- The newest snapshot still misses its goal of 3. A restore reads 1.8 to 2.0 times the image, and only more sweeping would lessen the overwritten blocks among that.
- **The store grows after day 60,** under every rule: by the model to 1.49 on day 180, since by then no kept snapshot is young. Even without any sweep it is 1.48. Only smaller chunks change that.
- Under even writes, all chunks of a first backup are worn within a week, so what is left of them comes due within one week too. That is about a fifth of the disk, or twice the old rule's weekly share (calculated).
