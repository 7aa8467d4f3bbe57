# The mirror showed an erased path again

Found by an independent test of the mirror, by a model.

**How it showed.** A hold kept a former version for longer than the record that hid it.

**Cause.** Each row expired by itself.

**Fix.** The latest row of a snapshot stays, with its chunks, as long as any earlier one.

**Test.** `the_version_that_hides_an_erased_path_stays_as_long_as_an_earlier_one`.
