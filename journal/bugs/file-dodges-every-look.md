# A file that dodged every listing was left out without a word

Scripts: `file-dodges-every-look`. Found by an independent test of the host's known bugs, by a model.

**How it showed.** A program moved a file between two folders, each time just before the backup listed the one that had
it. After 45 moves the backup exited 0 without it.

**Cause.** Only a file that some listing had shown could be named.

**The first fix** followed renames with inotify, and named what had moved in six looks and was seen in none. Its test still failed in 272 runs
of 960, with 24 copies on two cores. A file counted as seen once a `stat` had found it. If it moved before it was opened, that was one escape of the
six that name a file, and it was never suspected again. Coarse ctimes were a wrong guess. Links, shares and fresh folders weren't covered at all.

**Fix.** The burden of proof is turned round (`walk/departures`). Exit 0 needs an undisturbed look, or a sweep in which every disturbing folder was
watched throughout, and all that left a name is saved or new. From the third sweep without one, every folder is watched. After the eighth, the folders
are named.

**Test.** The four that have `dodges` in their names in `host/backup/src/tests/displacing.rs`, and
`a_sweep_is_sound_only_if_all_that_left_in_it_is_saved_or_new` in `walk/departures/tests.rs`. The first test passed 120 runs of 120 under the same load.

**Cost.** A share that never rests for one sweep now gives exit 3, and so can a busy local tree with more folders than watches. A busy tree may get
three more sweeps, and up to 114,000 watches.

## Swaps, links and excluded folders

A second independent test, also by a model, found three more gaps.

| How it showed | Cause | Fix |
|---|---|---|
| A file that dodged by `RENAME_EXCHANGE` was missing with exit 0 | A swap's events are those of a move there and back | When a name is left straight after a move to it, both readings are followed: a double of the mover stays at that name. It is dropped if the name proves empty |
| So was one that moved by `link` and `unlink`, and was then opened for writing | A name that was created and then written counted as a new file | Between looks each mover is looked up (`walk/departures/whereabouts.rs`). It is new only by its time of birth. For up to 128 others a handle shows whether they were removed for good |
| Renaming an excluded folder during each sweep gave exit 3 | Any folder's move spoilt a sweep | A folder that leaves an excluded name doesn't |

A `fanotify` mark had been thought necessary for swaps. It would have served only root.

**Test.** `a_file_that_dodges_every_listing_by_links_and_is_then_written_is_named`, `an_excluded_folder_may_be_renamed_in_every_look_and_another_may_not`,
and the cases of `a_sweep_is_sound_only_if_all_that_left_in_it_is_saved_or_new`, which has the swaps. The script for swaps now ends in exit 3.

**Cost.** Where files have no sure time of birth, as on an overlay, over 128 short-lived files at once can give exit 3. The paths of the watched folders take up to 8 MiB.
