# Dumps that 0.4.0 kept apart expired each other in a new series

Found by an independent test, by a model.

**How it showed.** A loop saved two databases under one `--job`, told apart by a variable, with `--tag $(date +%F)`. Release 0.4.0 kept both. After the upgrade
the second expired the first each night, with no warning. The same happened after the advised change to `--label`, and after adding `</dev/null` to a loop that read its list.

**Cause.** Only the series that a job carried on in was searched for several feeders. Each of these jobs begins a new one.

**Fix.** A job that begins a series is mixed if 0.4.0 recorded several feeders under its name. That spares a job that has gained a tag, which has been split, and a dump
of the file of jobs. The words of the old commands aren't known, so a new command under a name that had two may be flagged needlessly. That costs one `cairn job confirm`.

**Test.** `a_name_stays_mixed_when_its_job_begins_another_series`.
