# Load decided some expected failures and tests

**How it showed.** A full run failed because `queued-job-loses-its-place` didn't show its bug in six tries. The job asks for its place every second, and on a busy machine it always reached the restarted leader before the other backup did.
An earlier mend had lengthened the lease, but the pause between requests is at most a second whatever the lease. With 24 busy loops and 12 copies on four cores, the script failed 12 of 12 times.
It now freezes the job first, and showed its bug 24 of 24 times under that load.

A model then read all the scripts for the same kind of fault. None of the following had failed, and each was found by reading.

| Scripts | What decided them | Now |
|---|---|---|
| The controls of `cut-link…`, `crash-beside…`, `stop-just-after…`, `lost-tree…`, `mute-fuse…` and `two-old-voters-drop-confirmed…` | A step that took over 2 to 30 s counted as the bug. A control that shows its bug gets no second try | `grace` gives an expected event 200 s. The short limit applies only where the event should not come |
| `silent-reader…`, `voter-brings-back…`, `site-is-borne…` and `watches-crowd-out…` | The bug had to show within a minute | The same |
| `stop-just-after…` | The stop had to come before the leader noticed the silence | The third voter is frozen during the stop |
| The controls of that and `crash-beside…` | An orderly stop waits only two seconds for the other voter, and a stall then gives the very bug | The frozen voter returns. The simulation's `a_voter_rejoins_five_seconds_after_all_that_can_be_spared_have_gone` has the orderly stop |
| The control of `two-old-voters-drop-confirmed…` | The spare had to be heard in time | Only one voter goes back. The simulation's `…if_a_spare_node_returns_with_them` has the former case |
| Both `two-old-voters…`, `write-beneath…` and `give_disk` | Sleeps stood for nodes being marked down, a seat moving, and a program starting | They wait for those states |
| `unmount-is-misjudged` | The backup had to begin within a second | Its output fills a pipe that the script doesn't read |
| `bitmaps-crash-postcopy…` | The script had to act within seconds of the migration's start | The migration crawls until it has |
| `lost-tree…` | A collection had to begin within a lock of 20 s | The lock is a minute |
| `unreserved-scratch…`, `mute-fuse…` and `take_image` | SIGSTOP had to act at once | `freeze` waits for every thread |

`write-beneath-mount-stays-stale` also traced every volume of the machine, and now traces only its own.
In `an_interrupt_while_the_old_files_are_discarded_comes_too_late`, the signal had to be sent within a delay of two seconds. The delay now lasts until it has been.

**What is left to chance.** These need a second try now and then, and their tries are independent.

- In one run of 28, the nightly check finds the write of `write-beneath-mount-stays-stale`. The turn follows from the file's time of birth.
- `watches-crowd-out-other-program` races with one backup after another, for up to 200 s.
- The control of `queued-job-loses-its-place` needs the job not to stall for three seconds, which is when a kept place lapses.

**Rejected.** More tries don't help, since a race that load decides is lost every time. A hook at the start of the pass was too early for `unmount-is-misjudged`, whose other folder must change after it has been read.

## Three more

| How it showed | Cause | Now |
|---|---|---|
| The seals' guest booted into emergency mode | An encrypted volume appeared after 94 s. The kernel's option that should have given devices 600 s is unknown to systemd 252 | The agent writes `DefaultDeviceTimeoutSec` |
| `kills_damage_and_full_disks_at_any_step_lose_nothing` met two full disks where it wants three | `strace` counts each thread's calls, so the sharing of work decides whether a fault fires | The same 30 seeds run, and then more until each fault has fired often enough |
| Scripts that fake the time collided | libfaketime names its semaphores by process ids, which are the same in each script's namespace | Each script has its own `/dev/shm` |
