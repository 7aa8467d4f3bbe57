# Pipes under one name expired each other

Scripts: `pipes-of-one-job-expire-each-other`. Found by an independent test of the known bugs of hosts, by a model.

**How it showed.** Two databases were piped into `cairn backup --job dumps /dev/stdin`. Both exited 0, and `--keep-daily
7` kept only the second.

**Cause.** They were one series. Cairn sees the same name, path and options, as it does when one job runs twice.

**Fix.** A pipe's series also goes by the command lines of the processes that called the backup, up to its session's leader. That tells
lines of a crontab apart, and runs of one script with other arguments. The cache counts the pipes that the same callers feed to a job
in one session, and the second gets the tag `pipe-2` and a warning, and so on. A pipe that can't be counted is a series of its own.

**Test.** `pipes_that_one_script_feeds_to_one_job…` and `pipes_of_two_cron_lines…` in `cairn/tests/cluster/series.rs`, and
`a_row_lasts_as_long_as_its_session_or_the_night`.

The first version ended the count after a minute's pause, and knew neither callers nor `--stdin-from-command`. A later independent test, by
a model, found ways round each (`pipes-still-expire-each-other`). Counting a pipe that is named beside folders made a second run miss a lost disk.

A third independent test, by a model, found that mistake made again (`retry-with-pipe-hides-unmounted-disk`), so such a job goes by its name alone. It also found that an early failure
was noted without the callers, and never cleared (`pipe-failure-never-clears`), and that a shell which has ended or given way leaves no caller to note
(`exec-hides-pipes-caller`). Those pipes now go by the pauses between them, as over `ssh`. Tests: `folders_beside_a_pipe…`, `a_piped_job_that_failed…` and `pipes_in_a_row_whose_callers…`.

**Cost.** A pipe that is tried again from the same shell, or whose line of the crontab is edited, begins a series. So does each named pipe
once, after an upgrade. A scheduler that runs a job hourly in one session gets about twenty series, and one that calls it from a script
with a new name each night gets one each night, with a warning.

**Open.** Two sessions with the same command lines share a series: units that differ only in a variable, or pipes without a caller in sight that come over
a minute apart. So do different pipes beside the same folders. The second can't be told from one job that runs twice. Counting variables would end expiry under every scheduler that
numbers its runs, which is what `--job` is given for. The command at the pipe's other end may have ended already, and a compressed dump
shares no chunk with last night's.
