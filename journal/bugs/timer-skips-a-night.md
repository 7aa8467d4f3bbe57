# The timer skipped the night on which the clocks go forward

Found by a reading of the packaged units, by a model, and confirmed with `systemd-analyze calendar`.

**How it showed.** In Europe/London, 01:00 doesn't exist on that night, and systemd passed on to the next. In autumn the
timer fires once, but a job that began in the repeated hour missed an end of its hours within it, and could run all day.

**Fix.** The timer also names 00:59:59, which alone would fail in zones that change at midnight. A time of day that comes
twice counts both times.

**Test.** `jobs::timer`, and `a_time_of_day_is_its_next_occurrence_also_when_the_clocks_change`.
