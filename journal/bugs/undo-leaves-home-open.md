# An undo left groups and modes open

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** A home with the web server's group had been closed since its backup. A restore opened it, and the undo was `done` without closing it. And an undo that couldn't give a file root's group
left the mode 640 under the customer's group, which neighbours shared.

**Cause.** Groups and modes are given back after the restore, also where its dry run saw no change, so the undo point lacked those. And the undo didn't narrow a mode as a restore does.

**Fix.** The home itself is left alone, and every other path that is about to get its group is in the undo point. A substitute group gets no more rights than others have.

**Tests.** `no_group_or_mode_is_given_back_behind_the_undo_point` and `an_undo_gives_no_other_group_the_rights_of_one_that_it_cannot_give`.
