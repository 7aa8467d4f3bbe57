# Durations that were ambiguous or endless

Scripts: `lock-of-6m-is-minutes`, `huge-interval-kills-leaders`, `huge-lease-aborts-backups`. Found by independent tests
of reports, the core and guards against bad input, by models.

**How it showed.** `--lock 6m` locked for six minutes, where restic means months. A huge `--collect-every` with
`--collect-at` crashed every leader, and a huge `--lease` every backup.

**Cause.** Only some options refused a bare `m`, and few had a limit, so sums of times overflowed.

**Fix.** One parser takes at most 1,000 years, and a bare `m` only where the option's limit rules months out. Output
says `min`. A lease is 24 hours at most, and the schedule's sum saturates for a policy that is stored already.

**Test.** `changes::no_option_takes_a_duration_that_is_ambiguous_or_endless`, and the test in `units.rs`.

A lock or grace period that was set as `6m` stays six minutes, and a cluster that was founded with an absurd lease keeps
it.
