# Pipes under one name expired each other

Scripts: `pipes-of-one-job-expire-each-other`. Found by an independent test of the known bugs of hosts, by a model.

**How it showed.** Two databases were piped into `cairn backup --job dumps /dev/stdin`. Both exited 0, and `--keep-daily
7` kept only the second.

**Cause.** They were one series. Cairn sees the same name, path and options, as it does when one job runs twice.

**Fix.** The cache counts the pipes that one session feeds to a job with less than a minute between them. The second
gets the tag `pipe-2` and a warning, and so on. Each is then a series that expires only its own earlier nights.

**Test.** `pipes_that_one_script_feeds_to_one_job_expire_only_their_own_earlier_nights` in
`cairn/tests/cluster/series.rs`.

The first version also counted a pipe that is named beside folders, and a second run then missed a lost disk.

**Cost.** A pipe that is tried again at once, from the same shell or script, begins a series too. **Still so.** Pipes
from two lines of a crontab, or more than a minute apart, or without a cache, share a series: nothing tells them from
one job that runs twice. **Rejected on paper.** The command at the pipe's other end is `gzip` as often as not. A
compressed dump shares no chunk with last night's, so content says nothing.

A later independent test, by a model, found four ways round the count (`pipes-still-expire-each-other`). Two are closed: a tag with
the time in it, and a logout in mid-loop. **Two are open:** a pipe that is killed after running for over a minute starts the count
again, and a pipe that reaches a named job through `--stdin-from-command` isn't counted.
