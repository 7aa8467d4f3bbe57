# An account number after a date joined series

Found by an independent test of restores and retention, by a model. `2027-01-06-1001.tar` and `2027-01-06-1002.tar` shared a series, and one
expired the other.

**Cause.** Any four or six digits after a date that could be a time of day were forgiven as one.

**Fix.** Bare digits count as a time only if they are that of the run, from ten minutes before to one after, in UTC or the host's zone. A
time with `T` or separators, or joined to the date, counts as before.

**Cost.** A file that is named by a varying bare time, and saved over ten minutes later, begins a series each night.

**Test.** `a_number_after_a_date_is_a_time_only_if_it_is_the_runs` in `host/backup/src/series/tests/choosing.rs`.

Two numbers that both spell the minutes in which they are saved still join. Never forgiving bare digits would end that, but no job that uses
`date +%F-%H%M` would expire.
