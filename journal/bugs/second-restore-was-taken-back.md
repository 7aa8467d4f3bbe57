# A restore that had succeeded was undone when another was cancelled

**How it showed.** While a long restore ran, a restore of one file found that in place and exited with 0. Cancelling the long one brought the defaced file back.

**Cause.** Only a restore that set files aside itself named another's closed folder, and only in folders that it restored whole.

**Fix.** Every real restore names one as a problem, if it lies in a restored folder or beside a chosen path. A customer's restore does so for a killed restore's too, since it may not put that back. A closed folder that is made after the restore has listed its folder is still missed.

**Test.** `a_restore_that_another_may_take_back_fails`.
