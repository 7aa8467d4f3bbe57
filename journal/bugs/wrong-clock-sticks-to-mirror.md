# A wrong clock emptied a mirror of what was locked, and hid its lag

Scripts: `wrong-clock-sticks-to-mirror`. Found by an independent test of the mirror, by a model.

**How it showed.** One push with the clock a year ahead dropped a locked snapshot. Every later push kept that date, so
the lag read 0.

**Cause.** The delay was counted by the wall clock, and a manifest's time could never fall.

**Fix.** Each push moves the dates so that only the ledger's age has passed since the last, and notes the true time. So
the delay stands still while the cluster is down, and the dates that `snapshots --mirror` shows move by as much. A
mirror that is stuck in the future heals at the next push.

**Test.** `mirror::a_wrong_clock_neither_hastens_an_expiry_nor_sticks` in the simulation, and the property test in
`push/rules.rs`.
