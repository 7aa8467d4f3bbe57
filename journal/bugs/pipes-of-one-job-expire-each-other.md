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

**The rest** (`pipes-still-expire-each-other`). Units that differ only in a variable, pipes over a minute apart with no caller in sight, and different pipes beside the same folders
still shared a series. Each attempt had asked which series a pipe belongs to, where one too many hides losses or ends expiry. Now doubt doesn't touch the series. The snapshot records a hash of all
that the host saw of its *feeder*, or a random number if it saw none, and with each snapshot that it keeps, expiry keeps the last of every other feeder from the 25 hours before.
That covers whatever runs daily, and also named commands that differ in a variable. Tests: `dumps_that_share_a_series…`, `pipes_beside_folders…` and those in `retention/feeders.rs`.

The hash is stored as a hold that names no snapshot, so 0.3.0 still reads the record. A nightly job whose feeder is unseen or changes keeps up to twice as many snapshots, and an hourly one 25 times.
To judge each feeder that recurs as a series was rejected: a variable with a release's number would leave a full set behind at every release, unseen.

Different dumps that came over 25 hours apart, into one job by one command line, still expired each other (`weekly-pipes-expire-each-other`). Over `ssh`, the host gets just what it gets from one job
whose data has changed, for a compressed dump shares no chunk with the last. A dump that broke off also expired a whole one (`broken-pipe-expires-whole-dump`).

**The end.** All of the above is deleted, with its tests. A pipe now [expires nothing](../a-job-is-its-name.md) unless its user says `--trust-pipe`. Tests: `a_pipe_expires_nothing_until_it_is_trusted`, and those in `retention/unproven.rs`.
