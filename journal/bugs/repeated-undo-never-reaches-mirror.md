# A repeated undo never reached the mirror

This is also `repeated-undo-leaves-mirror-erased`.

**Found** by an independent test of erasures and the mirror, by a model.

**How it showed.** An undo couldn't update a mirror, and the manual said to run it again. The second run exited with 1, and the mirror went on hiding the files.

**Cause.** With nothing left to undo, the command failed before it turned to the mirrors.

**Fix.** `--undo` and `--mend` tell the mirrors in that case too. Where the kept versions show that the erasure was undone, the command says so and succeeds.

**Test.** `a_repeated_undo_tells_the_mirror_that_the_first_could_not_reach`.
