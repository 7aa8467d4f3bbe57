# A kill between two swaps left a live file under a draft's name

**Found by** an independent test, by a model.

**How it showed.** A file that was saved at the last instant was swapped with the draft, to be judged. After a kill just then, the next restore removed it as a draft.

**Cause.** The draft's name says that whatever has it is worthless.

**Fix.** The draft first gets [a name that describes the two files which are expected there](../accountable-restores.md#files-in-use). A later restore removes only those.

**Test.** `reading::accounting::a_file_that_is_saved_just_before_a_killed_swap_outlasts_the_next_restore`.
