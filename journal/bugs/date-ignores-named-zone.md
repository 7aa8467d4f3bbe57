# A date's named zone was ignored

**How it showed.** An independent test, by a model, gave `--at '2024-06-01T14:00[Asia/Tokyo]'`, and got a snapshot from
hours later.

**Cause.** The text was parsed as a civil time, which drops the zone.

**Fix.** A date with a bracket is parsed with its zone, and refused if that is unknown.

**Test.** `an_upper_bound_covers_its_whole_second_and_heeds_a_named_zone`, in `crates/base/units/src/lib.rs`.
