# A witness with an old disk let two ledgers confirm

**How it showed.** An independent test, by a model, cut off the site that had four voters, and recovered the other site and the witness. It then put the witness back to
an image from before the recovery, and moved the cut, so that the witness reached only the first site. Both ledgers had then confirmed backups that the other lacked.

**Cause.** The old ledger is stopped only by the seals on the nodes that both majorities share. With a site away that is always the witness alone, and an image has no seal.

**Options.** To the first site, a witness that has lost its seal looks just like one that was restarted while the other site is off. So one of two harmless things must be refused.

| Refuse | Cost |
|---|---|
| To count a restarted witness until it has heard from both sites | A reboot during an outage, which may last days, stops all backups when nobody is watching |
| To recover while one lost seal would revive the old ledger | The admin, who is at work anyway, must make sure that the other site is off, and say so with `--gone`. Chosen |

**Fix.** In a cluster with a witness, `cairn recover` refuses if the silent nodes that aren't declared gone would be most together with any one node that answers.
Like a voter's restart (rule 20), that is safe with one old disk. A site that takes over by an election needs no recovery, and is not affected.

**What is left.** Without a witness, one old disk is enough only if the number of nodes is odd and a bare majority was recovered, such as four of seven. The same rule would close that,
but two of three nodes could then never recover without `--gone`. An admin who gives that word by habit will also give it when it is false and nothing else protects the ledger.
So more than half still recover unasked, and `docs/promises.md` states the limit.

**Test.** `sites::a_witness_that_goes_back_to_an_old_disk_never_lets_two_ledgers_confirm` in `dev/sim`.
