# A narrower code ends the grace of an unfinished backup's uploads

Scripts: `narrower-code-ends-grace`. Found by an independent test of the known issues, by a model.

**How it showed.** A first backup was stopped, and the code went from 4+2 to 2+2. The next round freed its uploads, and
96 MiB were sent where 30 had been left. No snapshot is harmed.

**Cause.** `grace.rs` spared no pack that is too wide, so that the change could end.

**Fix.** Before a round, the leader copies such packs whole. `HandOnGrace` gives the copies the date and the series of
the originals, and withdraws those, so the round takes them like any victim. What can't be copied keeps its grace, and
so does everything below level 4. The change then waits.

**Cost.** The leader copies these packs alone, and doesn't give way to backups. The next attempt reads its files again,
since the packs that it remembers are gone, but sends nothing again.

**Test.** `salvage::what_a_dead_backup_left_keeps_its_grace_under_a_narrower_code`.

The grace went by the number of hosts' writers that still have packs, which copying would have reset to one. It now also
counts their dates.
