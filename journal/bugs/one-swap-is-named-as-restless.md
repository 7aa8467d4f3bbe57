# One swap of two folders was named as endless renaming

**How it showed.** `rechecking::two_trees_that_differ_only_in_their_bytes_and_swap_names_are_both_saved` failed once in a full run, and never in several hundred by itself. Two folders swapped their names once, and the
backup said that the folder above them "kept being renamed".

Two causes give that very message on a share. The first fits the failed run better, since it needs only another order of the walk's threads.

**A folder that had gone was news in every look.** A saved folder stays in the snapshot when its name goes. A look that didn't list the folder above tried to enter it, failed, and took that for a change. So the next look listed
that folder, and on a share each listing counts as a disturbance. The two took turns until the search gave up. So any folder on a share that was deleted after its turn gave exit 3. In the test, a second thread must have
entered `z` before it was renamed. Now the walk notes which names a listing has lacked.

**Our clock lagged behind a ctime.** A listing counted as still only if the clock that stamps our files had passed the folder's ctime, and the pauses between all 53 looks came to about 130 ms. A server's clock that was up to five
seconds ahead used them up. So would a stall of ours, which was the first guess, but the longest that we measured under load was far shorter. Now each look waits until that clock has passed the end of the one before. A server's
ctime that it hasn't passed is judged by the time since it was first seen.

**Tests.** `a_folder_that_goes_after_its_turn_is_no_flaw` and `one_swap_is_no_flaw_though_our_clock_has_yet_to_reach_its_time` in `rechecking`, and
`no_earlier_change_disturbs_a_look_that_has_waited_for_the_tick` in `walk/moment.rs`.
