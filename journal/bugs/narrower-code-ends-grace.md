# A narrower code ends the grace of an unfinished backup's uploads

Open.

Scripts: `narrower-code-ends-grace`. Found by an independent test of the known issues, by a model.

**How it showed.** A first backup was stopped, and the code went from 4+2 to 2+2. The next round freed its uploads, and
96 MiB were sent where 30 had been left. No snapshot is harmed.

**Cause.** `grace.rs` spares no pack that is too wide, so that the change can end.

**Fix.** None. Sparing them would hold up the change, and the drain after it, for up to seven periods after each
attempt, which `salvage::what_a_dead_backup_left_does_not_hold_up_a_change_to_a_narrower_code` forbids. To keep both
promises, a round would have to copy such packs whole and hand their grace to the copies, which takes a new command of
the ledger. That wasn't built.

**Test.** Only the script.
