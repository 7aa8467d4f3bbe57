# Verifying first failed on a live site

**How it showed.** A program made a deleted cache file anew, and the restore then fell back to verifying first. It restored everything but exited with 1, as did all later ones.

**Cause.** What couldn't be put back before the second pass was treated as after a failure.

**Fix.** Those closed folders wait. If the second pass meets no damage and no other problem, they are discarded, as the first would have done. Otherwise they are named.

**Test.** `a_name_that_a_program_takes_meanwhile_does_not_fail_the_second_pass`.
