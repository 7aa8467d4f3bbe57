# A fill that couldn't end stopped all pushes

Scripts: `lock-stops-pushes-after-fill`. Found by an independent test of the mirror, by a model.

**How it showed.** A damaged snapshot under a lock kept the fill from ending for 30 days, and no new backup got a second
copy.

**Cause.** A push was refused until the recovery had ended.

**Fix.** A cluster that awaits its check pushes, and neither dates nor drops anything. Collection still waits for the
lock; ending the fill early would get round it.

**Test.** `mirror::successors::a_cluster_whose_fill_cannot_end_yet_pushes_and_lets_nothing_expire`.
