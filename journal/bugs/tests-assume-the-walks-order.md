# Tests assumed the order of the walk

## How it showed

`rechecking::a_file_that_the_recheck_reads_again_is_stored_as_a_change_of_its_saved_version` failed once in a full run: its table was read once, where it expects twice. Alone it passed 3,905 times.

## Cause

The test changes the tree when the backup opens its second file, and expects that `a` has had its turn by then and `z` hasn't. That holds only on one thread, and the walk starts a second one
once it has taken 200 ms. On a loaded machine the second thread can pass `z` before the change. The snapshot then rightly holds the tree as it was before, and there is no recheck.

With that wait set to zero, the test failed 100 times in 100, and 15 or 16 others of the crate's 325 failed for the same reason. The failure of the full run left no trace of its threads, so that it had this cause is an inference.

## Fix

A test that acts at a certain step now keeps the walk on one thread. The tests that try each change at each step still allow more, since nothing may be lost in any order.

One of their 24 changes is an exception: `cp a/file z/copy; cp z/file a/file`. If the walk has passed `z` and hasn't read `a/file`, the snapshot has the new `a/file` and no `z/copy`. Every name that existed throughout is saved,
each at its own moment, and the next backup saves the copy. The manual now gives this example. To catch it, any write to any file would have to start a search and a recheck, which doubles the walk of every host with a database.

## Test

With the wait set to zero, all of the crate's tests pass.

## Sleeps

The same tests slept for 15 to 30 ms to let the clock that stamps files tick. On a busy virtual machine that clock can stand still for longer, which brings on a recheck that the test
doesn't expect. They now wait until it has moved. That this caused a failure is an inference: none was reproduced.
