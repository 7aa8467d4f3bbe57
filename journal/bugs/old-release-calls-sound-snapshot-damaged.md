# 0.2.0 calls a newer snapshot damaged

Found by an independent test of the known bugs of hosts, by a model.

**How it showed.** At level 3 or later, 0.2.0's `snapshots` prints `(DAMAGED)` beside a sound snapshot, and exits 0.

**Cause.** The released program says so of any record that it can't open.

**Fix.** The program can't be mended, so it gets no answer. From level 5 a node refuses every request to the ledger from a program older than
0.4.0, and says to upgrade. The level waits for such hosts first. See [old-programs.md](../old-programs.md).

**Test.** `old_programs::level_5_names_an_old_host_and_waits_until_it_is_upgraded_or_the_admin_cuts_it_off` in the simulation.

A cluster that is kept below level 5 still answers 0.2.0, as its hosts need, and there the old program still misleads.
