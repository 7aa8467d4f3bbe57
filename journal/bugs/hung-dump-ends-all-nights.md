# The unit's retries skipped nights, never ended, or flooded the history

Also: `stale-tries-skip-a-night`, `failed-after-floods-history`.

**Found by** an independent test of the file of jobs, by a model.

**How it showed.** One hung dump kept the later jobs from ever starting, and the unit from giving up. A file of tries that outlived a stopped unit passed the next night's jobs over, with exit 0. A failed `after` had the job saved every half hour, which pushed earlier nights out of `--keep-last`.

**Cause.** A signal left the run by its own way out. The file of tries had no age, and went by the job's result and not by its snapshot.

**Fix.** The run has one way out. A job in which a try was stopped goes last. Tries count for 20 hours, and not after a pause of two. A job with a snapshot isn't run again, and the unit then ends with exit 4.

**Test.** `jobs::endings`.

**Not chosen.** Running only `after` again: one that clears away what was saved would take what has come since.
