# A restore of one file took back half of another, finished restore

**How it showed.** An independent test of restores, by a model, found this. A restore was killed while it discarded the old files. A later restore of another customer's photo brought back hacked files in some folders, with exit 0.
An interrupt in that phase also said that the restore was incomplete.

**Cause.** The decision to discard was recorded folder by folder, the lowest first. And a restore put files back in every folder that it entered, and below, even if that only led to its path.

**Fix.** The topmost closed folders are marked before anything is discarded, and the mark holds for those of the same name below. From then on an interrupt comes too late. In a folder that only leads to a path,
a closed folder is settled only if it has a record of that path, and is otherwise named.

**Cost.** If it has such a record, that whole folder still goes back, so that it isn't left as a mix. A restore of several separate trees marks them one after another.

**Tests.** `a_restore_that_was_killed_while_it_discarded_is_never_taken_back`, `a_restore_of_one_path_puts_nothing_back_beside_it` and `an_interrupt_while_the_old_files_are_discarded_comes_too_late`, in `crates/cairn/tests/cluster/reading/left_aside.rs`.
