# A guest's disk went missing without a word, and its last snapshot expired

Found by an independent test of virtual machines, by a model.

**How it showed.** A hot-plugged data disk was gone after a cold start. The backup exited 0, and the rules expired every snapshot with that
disk.

**Cause.** Only the guest's folder as a whole was compared with the last snapshot. A rename of the guest also accepted all its losses.

**Fix.** Each disk is a part of its own, which `--skip-disk` or `--accept-loss` accepts. Parts, peaks and losses follow a guest to its new
name.

**Test.** `losing::each_disk_of_a_guest_is_missed_by_itself_whatever_the_guest_is_called`.
