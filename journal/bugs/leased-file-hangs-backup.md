# A user's lease and FIFO hung root's backup

Scripts: `leased-file-hangs-backup`. Found by an independent test of roles and guards, by a model.

**How it showed.** She held leases on her files, and kept exchanging their names with FIFOs. The backup waited for ever
in the open of a FIFO.

**Cause.** After `EWOULDBLOCK` the name was opened again without `O_NONBLOCK`.

**Fix.** No attempt blocks. `source/src/inspect/leases.rs` tries again, for 100 s in all for each owner, and after that
her leased files are named.

**Test.** `the_wait_for_a_lease_ends_when_a_fifo_takes_the_files_name` in `host/backup/src/tests/displacing.rs`, and the
test in `leases.rs`.
