# host-trades-true-ledger-for-old

Found by an independent test of recovery, by a model. Also shown by `edited-nodes-forget-ledger-seen` and
`old-image-overtakes-hosts`.

**How it showed.** Hosts backed up to an old image of the cluster with exit 0: one that knew only the successor, one whose `nodes`
had been edited, and one that came after other hosts had moved the image on.

**Cause.** Any unseen ledger was welcome, the note was named by the addresses, and positions rise on any ledger that runs.

**Fix.** A host refuses an earlier generation. It also notes its last snapshot in each ledger, in a file that doesn't depend on
the addresses, and a ledger that neither keeps nor has forgotten that snapshot refuses it. Naming the first note by the authority
was ruled out: a host that had visited a drill would refuse production.

**Cost.** The second test says nothing once the ledger has forgotten 131,072 snapshots.

**Test.** `fourth::a_host_refuses_an_earlier_generation_and_keeps_to_the_later_one`,
`fourth::a_host_refuses_a_ledger_that_lacks_its_last_snapshot_however_far_that_has_come` and
`old_copies::a_host_whose_addresses_were_edited_still_refuses_an_old_image`.
