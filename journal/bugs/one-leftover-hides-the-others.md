# Only one leftover snapshot was named

Found by an independent test on real volumes, by a model.

**How it showed.** A power cut left two snapshots of 0.4.0, and the host wrote to the thin one in its origin's place. After the upgrade, each run named only the other, which was harmless. At the next restart the host was back on the origin, and nothing had said where its newer files were.

**Cause.** The results of all removals were collected into one `Result`, which keeps the first error.

**Fix.** `remove_leftovers` and `Snapshots::remove` return every error, and each is shown.

**Test.** `a_snapshot_that_0_4_0_left_is_kept_once_the_host_may_have_written_to_it`, in the guest.
