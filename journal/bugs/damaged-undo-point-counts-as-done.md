# A damaged undo point counted as `done`

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** A block of the state folder read as zeros, and the undo wrote those into the customer's file.

**Cause.** The archive had no checksum.

**Fix.** The list has a checksum, and a hash of the data. Both are verified before the first change, which costs one more reading.

**Test.** `a_damaged_undo_point_changes_nothing`.
