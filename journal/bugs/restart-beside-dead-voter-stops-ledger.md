# A restart beside a dead voter stops the ledger

Open. Found by an independent test of the known limits, by a model. Nothing is lost.

**How it shows.** One of three voters is dead, and another restarts. Two run, but the ledger has no leader. The same holds with two of five dead, as in the two minutes after a site's loss.

**Why no safe fix exists.** Call the dead voter A, the restarted one B, and the third C. In another history, A and B confirmed a backup that C never heard of, A died, and B came back from an earlier image.
B and C have the same disks in both histories, and hear the same. If they elect a leader in the first, they do so in the second, and drop a confirmed backup after one dead node and one old disk.

| Way | Why not |
|---|---|
| B notes that it stopped cleanly | An image has that note too |
| C, if it has led all along, vouches for B | Without B it has no majority, so it can't know that A and B didn't elect another leader meanwhile. Only a bound on the clocks could exclude that, and no rule rests on one |
| Give up A's seat at once | Two voters bear no restart either. With five, each short absence would move a seat |

**Tests.** The script `restart-beside-dead-voter-stops-ledger` and `a_voter_may_restart_just_after_the_loss_of_a_site` in the simulation are expected to fail.
