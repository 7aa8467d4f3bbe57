# A reader that was silent for a lease lost its pin

Found by an independent check of a record under faults, by a model, in 6 of 643 reads of a mount. 0.3.0 does it too.

**How it showed.** A mount of a forgotten snapshot was cut off for 8 s, under a lease of 5. `gc --grace 0s` took the snapshot, and later reads gave `EIO`, never wrong bytes.
A guest that runs from an export for days would meet this after any cut of a minute, once its snapshot has expired.

**Cause.** A silent reader was evicted after one lease, as a backup is. It pins its snapshot again when it returns, but only while that is listed or in the trash.

**Fix.** The leader keeps the reader of a forgotten snapshot for 15 leases. Other readers still go after one: `dump | head` leaves one behind each time, and they lose nothing unless their snapshot is both forgotten and
discarded while they are silent.

**Why a limit remains.** Nothing tells a reader that is cut off from one whose machine is gone, and the second would keep a purged snapshot for ever. A hold keeps one without limit.
The price of the fix is that a purge just after a reader was killed may have to be repeated a quarter of an hour later, and says so.

**Test.** `the_reader_of_a_forgotten_snapshot_keeps_it_through_a_long_silence_but_a_dead_one_lets_go`, in the simulation.
The limit has an expected failure, `the_reader_of_a_forgotten_snapshot_keeps_it_however_long_it_is_cut_off`.
