# Two old voters undid a confirmed hold

Scripts: `two-old-voters-destroy-held-snapshot`, `two-old-voters-halt-ledger`. Found by an independent test of the promises, by a model.

**How it showed.** Three of five voters committed a hold, and the command exited 0. Two of them returned with old images while the third
was off. The four that ran had no trace of the hold, so the policy expired and erased the snapshot. The ledger didn't even halt when the
third returned, since that voter had never heard that the entry was committed, and let it be overwritten.

**Cause.** A restarted voter needs the word of three others, so one of five may be absent. With two old disks that leaves two voters
whose memory counts, and a commit on three doesn't always reach either.

**Fix.** A change that protects data exits 0 only once *old disks + 1 + the voters that a restart may do without* have synced it: four
of five, or all three, when the code has two parity shards. Otherwise it stays in force, says so, and exits 3. The leader answers this
in the reply to the change itself. A second request could reach a ledger that had gone back meanwhile, and had passed the same position
with other commits.

**Ruled out.** Refusing the change would leave data unprotected for the sake of a rare fault. Making every commit wait for four would stop
backups with two voters down. Demanding all five after a restart would let one dead voter stop the cluster after a power cut.

**Test.** `old_disks::a_hold_is_called_lasting_only_if_it_outlasts_two_old_disks_and_an_absence` stages the fault with four holders and
with three, and checks that the answer predicts the outcome.
