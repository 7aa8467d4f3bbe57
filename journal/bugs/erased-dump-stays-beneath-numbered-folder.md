# An erased dump stayed beneath a numbered folder's

Found by an independent test of the mirror, by a model.

**How it showed.** An expired `/c1001/db.sql` stayed as the bases of `/c1002/db.sql`, with exit 0.

**Cause.** A backup ignores digits in the whole path, and an erasure did so only in the last name.

**Fix.** The erasure looks for namesakes along the whole path, folders included. It stores more patches whole on hosts with numbered homes.

**Test.** `an_expired_dump_leaves_the_patches_in_a_folder_with_another_number`.
