# A recovery dropped the rules of single jobs

Found by an independent test of the ledger, by a model.

**How it showed.** After all voters were lost, a job with `--keep-last 100` fell under the fleet's `--keep-last 1`.

**Cause.** The rules survived under the hash of the job's name, but only the catalog said which series had that name.

**Fix.** Each record now has that hash. A series whose name is lost, and whose records are too old to have it, gets the longest of its
host's rules and those of any job that it may be, until it runs again. Keeping the names in the placement would have needed a new level, and
not have protected a cluster below it.

**Test.** `a_jobs_rules_outlast_the_catalog` in the ledger.
