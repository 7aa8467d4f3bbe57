# A host that went back to before its backup began failed it

Found by the simulation's storm, in one seed of 700.

**How it showed.** The backup failed with "this request was answered long ago". No release had this.

**Cause.** The leader now refuses a late request for a writer by its nonce, and the image drew the same one.

**Fix.** The host draws another.

**Test.** `going_back::a_host_that_goes_back_to_before_its_backup_began_backs_up_again` in the simulation.
