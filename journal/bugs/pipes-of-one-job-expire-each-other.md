# Pipes under one name expire each other

Open. Found by an independent test of the known bugs of hosts, by a model. Two databases are piped into
`cairn backup --job dumps /dev/stdin`. Both exit 0, and `--keep-daily 7` keeps only the second.

**Cause.** They are one series. Cairn sees the same name, path and options, as it does when one job runs twice.

**Ways out.** None was built, since each fails on paper.

| Option | Why not |
|---|---|
| Record the command at the other end of the pipe | It is `gzip` as often as not, and may have ended before Cairn looks |
| Hold a parent with which the pipe shares no chunk | A compressed dump shares none with last night's, so every such job would be flagged |
| Hold a parent that ended seconds ago | It flags a job that is run twice, and misses a loop that does other work in between |
| Refuse or never expire a named pipe | It breaks the documented way to save one |

**Until then.** Give each pipe a `--job` or `--tag` of its own, or use `for_each` in the file of jobs.

**Test.** `dev/open-bugs/cases/pipes-of-one-job-expire-each-other`.
