# A file that dodged every listing was left out without a word

Scripts: `file-dodges-every-look`. Found by an independent test of the host's known bugs, by a model.

**How it showed.** A program moved a file between two folders, each time just before the backup listed the one that had
it. After 45 moves the backup exited 0 without it.

**Cause.** Only a file that some listing had shown could be named.

**The first fix** followed renames with inotify, and named what had moved in six looks and was seen in none. Its test still failed in 272 runs
of 960, with 24 copies on two cores. A file counted as seen once a `stat` had found it. If it moved before it was opened, that was one escape of the
six that name a file, and it was never suspected again. Coarse ctimes were a wrong guess. Links, shares and fresh folders weren't covered at all.

**Fix.** The burden of proof is turned round (`walk/departures.rs`). Exit 0 needs an undisturbed look, or a sweep in which every disturbing folder was
watched throughout, and all that left a name is saved or new. From the third sweep without one, every folder is watched. After the eighth, the folders
are named.

**Test.** The four that have `dodges` in their names in `host/backup/src/tests/displacing.rs`, and
`a_sweep_is_sound_only_if_all_that_left_in_it_is_saved_or_new` in `walk/departures.rs`. The first test passed 120 runs of 120 under the same load.

**Cost.** A share that never rests for one sweep now gives exit 3, and so can a busy local tree with more folders than watches. A busy tree may get
three more sweeps, and up to 114,000 watches.

Open for swaps, which the script in `dev/open-bugs` makes. The events of `RENAME_EXCHANGE` are those of a move there and back, so a file that dodges every look that way is followed wrongly.
A `fanotify` mark would tell them apart, for root. It wasn't built.
