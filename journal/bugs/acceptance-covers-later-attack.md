# An order to accept a loss also accepted a later attack

**Found by** an independent test of orders, by a model, before their release.

**How it showed.** Files were encrypted again before the host took the order. The flag went, and the clean snapshots expired.

**Cause.** The order became `--accept-loss` of a path, which covers whatever has happened below it.

**A first fix wasn't enough.** The host ran the job, and failed the order if that recorded more losses than the order's snapshot.
But if no backup had run since the restore, that run compared one set of encrypted files with another, which is no loss. An attack
between that run and the accepting one went unseen too.

**The rule.** An order accepts only the loss that its giver could see. The giver knows two states of a lost folder: the one in the
order's snapshot, and the one from before the loss, which a restore brings back. So the host compares the trees, and accepts only those two:

- The folder is as the order's snapshot shows it, but for a sixteenth of its files, since a home stays in use. An ordered restore
  notes the host's last backup, and no snapshot up to that one counts as showing anything. Without that note a second wipe looks just like the first.
- Or it has all but eight of the files of the snapshot that is held for it.

The accepting run judges its own changes first, and accepts nothing if it finds more lost. That also covers dumps and guests, which get no first run.
A refusal costs one more order, since the first run has made a fresh snapshot.

| Option | Why not |
|---|---|
| End each ordered restore with a backup | Each host would hold its turn while it reads everything again, and a restore by hand isn't covered |
| Count young files too in a folder that is lost | It still guesses from names and bytes what an attack looks like |
| Refuse if any file has changed since the order was given | A home in use would never pass, and it rests on two clocks |

**A second wipe after a restore by hand** leaves no note, and the same files. But it leaves a new time on the nearest remaining folder of
each file that it removes, and on each file that it cuts. So the host adds up what the held snapshot has in places whose times have changed
since the order's snapshot, and refuses if that is over a sixteenth of the path's files or bytes. The rest of the path may stay in use.
No snapshot has the time of the root, so a path that the job names and that is missing isn't accepted by an order at all.

**A second independent test,** also by a model, found three more ways to lose the clean snapshot.

| How it showed | Cause | Fix |
|---|---|---|
| Files that were restored by hand beside the encrypted ones were removed again | A folder with a new time counted as one change | The sum above is now made for encrypted folders too |
| Six files with 96% of a home's bytes were encrypted again | The allowance of eight files had no bound on bytes | In both states, what differs may have a sixteenth of the folder's bytes |
| The guide accepted for a host whose restore had failed | It named the same hosts in both steps. The rule allows that, since the host is as its snapshot shows | The guide names only the hosts whose restore is done |

A home with a large file that changes all the time now passes only while its programs are stopped, or by `cairn run --accept-loss` on the host.

**Tests.** `an_acceptance_covers_no_removal_of_what_was_restored_by_hand_beside_the_encrypted_files`, `an_acceptance_covers_no_second_attack_on_a_few_files_with_many_bytes`,
`an_acceptance_covers_no_later_attack_and_the_first_save_outlives_expiry`, `an_acceptance_covers_no_second_attack_though_no_backup_has_run_since_the_restore`,
`an_acceptance_covers_no_second_wipe_that_leaves_just_what_its_snapshot_shows`,
`an_acceptance_covers_no_second_removal_of_a_named_path_but_lets_the_others_be_in_use` and `a_backup_that_finds_a_second_attack_accepts_nothing_that_was_seen_before_it`.
