# A stopped tar kept its turn

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** Four customers stopped the tar that saved their undo points, and no other restore began.

**Cause.** The worker went on reporting while it waited, and nothing bounded the time after a cancel.

**Fix.** [The undo no longer uses tar](../undo-points.md). A worker is killed 30 seconds after a cancel. One that makes no progress for two minutes, as on a share that hangs, goes on without a turn.

**Test.** None. A restore starts no process any more, and the two limits would take minutes to test.
