# A file that was replaced on a share as it was opened could be saved cut short

Found by `two_trees_with_the_same_times_that_swap_names_on_a_share_are_both_saved`, which failed once in CI on a busy machine, and not in 600 more runs.

**Cause,** by reading, and then shown with a server that is held at that step. Some servers answer `fstat` for the path. If another file takes the name between `open` and
`fstat`, the backup has the old file's bytes and the new one's size and times. Both reads use the one handle, so they agree, and a later look finds the status unchanged.

**Fix.** On a share, a status counts only if the path had it before the opening too. Otherwise the file is opened again, up to three times. One that still changes is read if it
hasn't shrunk, as a log must be, and is named if it has.

**Test.** `displacing::a_file_that_is_replaced_on_a_share_as_it_is_opened_is_not_cut_to_the_new_ones_size`.
