# The changelog didn't say that piped jobs begin a new series

Scripts: `upgrade-splits-piped-job`. Found by an independent test of the upgrade, by a model.

**How it showed.** After a host's upgrade, an unchanged `cat dump | cairn backup --job db /dev/stdin` was listed twice, and its old snapshots never expired.

**Cause.** Such a job now goes by its callers too, which no record of 0.3.0 has. That is the cost of the fix of `pipes-of-one-job-expire-each-other`.

**Fix.** The upgrade steps now say so. The script still shows the new series, which is meant.
