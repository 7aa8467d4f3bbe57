# Whose turn it is

A run has one window for all its jobs and guests. Three bugs showed that one which never got its turn was silent, so `--end-after` took it for
stopped, and that the order never changed in its favour. The rule is now that whatever was due and didn't run is reported, and that nothing keeps
the others waiting night after night.

## Guests

An image's backup doesn't resume its reading. So a guest that doesn't fit the window has always waited longest, and went first for good.

| Option | Why not |
|---|---|
| Order by the last turn, and not by the last snapshot | In a full window, the guest that is cut off at the end is last again the next night, for good |
| Put every guest that was cut off last | The same, and a large guest that needs the whole window never gets it |
| Move a guest that overran to the end once | It is first again after one night, so the small guests lose every other night |

So a guest that took over half of a run without being saved has *overrun*. One such guest goes first, the one that has least recently done so, and the
others go last. The rest keep at least one lane, and are ordered by their last snapshots. A new guest ranks by when it was first found, since it
would never get a turn in a full window if it always came last. The facts lie in the cache, beside the durations. Each pair of large guests still
costs the others the one night on which they are found out.

A stopped run tells the cluster once, under `list-of-guests`, which holds off `--end-after` for the host. A note for each waiting guest would be
hundreds of commands in the five seconds that a stopped run has.

## Jobs

A periodic job can fall due, and see its hours end, while another runs. So a run ends by going through the ticks that it has covered. It reports a job
that was due at one of them, if those hours are over and had no run of it. Without the last condition, an hourly job whose last period begins just
before its hours end would raise an alarm every evening.

A job that lost its hours, nightly or periodic, goes first for 28 days. For one night only, it would lose every other night. Sorting all jobs by the
end of their hours would change the file's order for hosts that have no trouble. But it passes no job whose hours end sooner, [which would then lose its own](bugs/one-slow-night-starves-first-job.md).
