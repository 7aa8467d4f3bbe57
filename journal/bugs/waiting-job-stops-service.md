# A job runs `before` and then waits for its turn

**Found by** an independent test of the file of jobs, by a model.

**How it showed.** Under `--max-backups`, a service that `before` had stopped stayed down for the whole wait in the queue.

**Cause.** A turn is granted by opening the backup's writer, which needs the series. That depends on the paths, which `before` may only then list.

**Fix.** The leader already keeps a granted place while the host goes on asking for it. So a job with `before` or a volume's snapshot
waits first, goes on asking, and opens its writer under the same ticket. The series of the paths as given will do for the order.
If the cluster can't be reached, `before` still runs, since it may open the way there.

The first version kept the place without end. An independent test, by a model, then stopped a whole fleet with a `before` that itself ran a backup
(`nested-backup-waits-for-own-place`). The place now lapses after 45 seconds; see `a_place_that_is_kept_and_not_used_goes_to_the_next`.

**Cost.** The place is taken while `before` runs, and a job whose `before` takes longer than that waits again. A new leader knows nothing of it, so a job that meets an election just then may wait again.

**Test.** `a_job_runs_before_only_once_it_has_a_place_and_keeps_that`.

That test found two more faults of the first version, which only their scripts check. The wait didn't extend the systemd unit's time (`waiting-job-times-out-unit`), and
now does. A job whose `before` opens the way to the cluster waited five minutes before it ran that (`before-waits-out-closed-tunnel`), and now waits 20 seconds.
