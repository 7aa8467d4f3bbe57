# A second erasure let a restore delete a live file

Found by an independent test of the mirror, by a model.

**How it showed.** After the same erasure had run twice, `restore --delete` removed the live file through a second view.

**Cause.** The second run dropped the gaps that the first had left for the views.

**Fix.** The gap of every erased place stays.

**Test.** `a_second_run_keeps_the_gap_that_a_view_has_left`.
