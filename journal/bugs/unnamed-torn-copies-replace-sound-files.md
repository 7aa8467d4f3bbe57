# A torn copy beyond those that a snapshot names replaced a sound file

**Found by** an independent test of restores, by a model.

**How it showed.** A record has room to name about 400 flawed files. With more that had changed while they were read, a restore in place replaced sound files with the torn copies of the rest, and only warned.

**Cause.** The restore took a file that wasn't named for a sound one.

**Fix.** If a snapshot counts more flawed files than it names, and its list doesn't show that it has named all the bad copies, none of its files replaces another without `--despite-damage`. A dump onto a disk is refused too. The list shows that if it comes to another kind of flaw, since from 0.8.0 the bad copies go first. A path with two flaws now counts once, as that looked like an unnamed file.
Two narrower rules were rejected. Hashes of all torn paths would grow the records that every node holds, and need a cap again. A torn file's entry has no stamp, but the parts of a database that didn't hold still together may have one.

That inference was [replaced by a recorded fact](second-flaw-hides-torn-image.md).

**Cost.** Such a snapshot needs the option even for one sound file. So does one from before format level 8 with over about 400 flaws of any kind. Missing files, a restore to a new folder, and a customer's with an undo point need nothing.

**Test.** `a_bad_copy_that_the_snapshot_has_no_room_to_name_replaces_nothing_unasked`, and for the other side `any_number_of_unreadable_files_holds_no_other_back`.
