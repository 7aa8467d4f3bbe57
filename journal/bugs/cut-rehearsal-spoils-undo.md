# A rehearsal that was cut off spoilt the undo

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** Nodes were out of reach while a restore worked out its changes. The real run waited for them and was `done`, and its undo left the files in the folders that the rehearsal couldn't list.

**Cause.** The rehearsal's problems were dropped, and the guard let any new path be made.

**Fix.** A rehearsal that meets an outage fails the task before any change. In every mode, the guard allows only the new paths that the point lists.

**Test.** `a_restore_adds_nothing_that_its_undo_point_doesnt_list`.
