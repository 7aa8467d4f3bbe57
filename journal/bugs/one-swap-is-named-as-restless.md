# One swap of two folders was named as endless renaming

**How it showed.** `rechecking::two_trees_that_differ_only_in_their_bytes_and_swap_names_are_both_saved` failed once in a full run, and never in several hundred by itself. Two folders swapped their names once, and the
backup said that the folder above them "kept being renamed".

**Cause.** A listing counted as still only if the clock that stamps our files had passed the folder's ctime. Until then every look was disturbed, and the pauses between all 53 looks came to about 130 ms. So one change
used up the search if that clock lagged by so much. It does while a virtual machine gets no timer interrupt. It also does, every time, on a share whose server's clock is up to five seconds ahead.

The second way gives the very message of the failed run. That this run had the first is an inference: a stall of that length couldn't be brought about.

**Fix.** Each look waits until the clock has passed the end of the one before. And a server's ctime that our clock hasn't passed is judged by the time since it was first seen, as those in whole seconds already were.

**Tests.** `rechecking::one_swap_is_no_flaw_though_our_clock_has_yet_to_reach_its_time`, and `no_earlier_change_disturbs_a_look_that_has_waited_for_the_tick` in `walk/moment.rs`.
