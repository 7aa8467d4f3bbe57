# The last sound copy of a flawed file expired

Found by an independent test, by a model.

**How it showed.** In a job whose every snapshot had a flaw, the only sound copy of a file expired in three ways: the file came back unreadable with a lost folder, it was new among over a thousand torn ones, or it began to be torn below format level 6. Below that level an import also expired one with a path that it lacked.

**Cause.** Unreadable files had no note, the files beyond a thousand shared one that was never brought up to date, and old records had none.

**Fix.** [Every flawed path has a note of all its candidates](../last-sound-copies.md). Old flawed records stay until a flawless one follows, and old imports until backups outdate them.

**Test.** `over_random_nights_each_flawed_files_last_sound_copy_stays` and its neighbours, and `an_import_that_names_no_fuller_ones_expires_no_other`.
