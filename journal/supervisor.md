# A supervisor in place of the deputies

## The problem

Once a FUSE server has taken a request, no signal ends the wait, and the process can't exit. Release 0.4.0 handed such calls to *deputies*, processes that shared its memory and descriptors.
That had three holes: a call that nobody had wrapped, a mount that came later, and SIGKILL, after which a deputy kept the locks and the output open.

## Options

| Option | Verdict |
|---|---|
| Wrap the remaining calls | Each new call is a new hole, and SIGKILL stays |
| A watchdog thread in the worker lets go of everything when its parent dies | A kill of the whole group or service ends the watchdog too |
| A supervisor that owns what others wait for | Chosen. It doesn't matter which call is stuck |
| A process for each job's backup, with the runner as the parent | Cleaner still, and it would need no launcher. But the job, its place in the queue and its volumes' snapshots would have to cross between processes. Not built |

The supervisor is the process that was started. It forks before any thread exists, passes signals on, copies the output if that is a pipe or a socket, and takes each lock on a descriptor of its own.
Descriptors that came with a lock, as under `flock`, stay with it. systemd hears from it, so units with `NotifyAccess=main` go on working. The worker tells it the exit status before exiting, and it waits two seconds at most for that exit.

The test showed that this wasn't enough: [no command could start](bugs/frozen-share-keeps-after-from-running.md) in a worker with a stuck file. Hence the launcher.

## Who gets one

`cairn run` always does. `cairn backup` does if its paths may lead into FUSE or an automounter, or if it was handed a lock.

A supervisor for every backup would also cover a mount that is made by hand in mid-backup. But SIGSTOP can't be passed on, so `kill -STOP`, `renice` and `/proc/PID` would all miss the process that works. The fault tests freeze
backups in just that way, and would have gone on passing without freezing anything. A backup without a supervisor holds no lock that a later one waits for.

## Cost

A backup of one unchanged file, 60 times each way in turn, with a development build on a busy machine: the medians were 40.9 ms without a supervisor and 44.8 ms with one, and 24.7 and 27.8 ms of processor time.
A run also has one more process and one more thread. Calls on FUSE no longer pass through another process.
