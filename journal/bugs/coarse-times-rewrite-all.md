# A target with coarse times was written again by each restore

**Found by** an independent test of the targets of restores, by a model.

**How it showed.** No file counted as unchanged.

**Cause.** Nanoseconds were compared.

**Fix.** Times are compared to the second, or to 100 ns, if the file's ctime is that coarse. Forgiving any rounded time was rejected: a file that `tar` had unpacked would keep its wrong one. One ctime in a hundred is a multiple of 100 ns by chance, so a time that another program cut to 100 ns may stay.

**Test.** `reading::keeping::a_target_with_coarse_times_is_not_written_again`.
