# A mirror dropped snapshots that the cluster still protected

Scripts: `undeleted-damaged-leaves-mirror`, `mirror-drops-held-snapshot`. Found by an independent test of the mirror, by
a model.

**How it showed.** A damaged snapshot was forgotten and undeleted, and the mirror dropped its only good copy after the
delay. A snapshot that was held or locked in the trash left the mirror too.

**Cause.** A push took a row that it had dated for a new snapshot, and left that out since it was damaged. It never
looked at the trash.

**Fix.** A snapshot is new only if the mirror has no row for it. A row whose delay is over stays, and is marked, while
the trash has it locked or held. Marking all of the locked trash would have doubled the time for which its packs stay. A
push that can't read every tree takes the date off every pack, which starts their delay again.

**Test.** `mirror::keeping::a_snapshot_that_is_held_or_locked_in_the_trash_stays_whole_in_the_mirror`,
`a_damaged_snapshot_that_is_undeleted_stays_and_holds_up_no_other_erasure`, and the property test in `push/rules.rs`.
