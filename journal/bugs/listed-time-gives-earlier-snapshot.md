# A snapshot's listed time chose the one before it

**How it showed.** An independent test, by a model, gave `--at` the time that `cairn snapshots` showed, and got the
night before.

**Cause.** Lists cut times to the second, and `--at` compared milliseconds.

**Fix.** A time without a fraction stands for the end of its second.

**Test.** `an_upper_bound_covers_its_whole_second_and_heeds_a_named_zone`, in `crates/base/units/src/lib.rs`.
