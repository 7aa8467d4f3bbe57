# A killed undo left folders writable

**Found by** an independent test of the new code before its release, by a model.

**How it showed.** The next undo was `done`, and folders of 555 stayed 755.

**Cause.** It took their modes from what it found.

**Fix.** A folder that the task wrote in gets its mode back if it differs only by being open to its owner. That also takes back a customer's own `chmod u+w` there.

**Test.** `an_undo_knows_the_modes_that_tasks_leave`.
