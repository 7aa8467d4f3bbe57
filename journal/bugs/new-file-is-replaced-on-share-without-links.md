# `never` replaced a new file on a share without hard links

**Found by** an independent test, by a model.

**How it showed.** A program made a file just before the restore renamed its draft to that name. The file was gone, and the restore exited 0.

**Cause.** With neither `RENAME_NOREPLACE` nor links, the restore looked first and renamed then.

**Fix.** A restore that must spare files takes a name only by a call that fails if it exists. Where there is none, it names the file as a failure, except in a folder that it has made and that no other user can write to.

**Test.** `reading::accounting::on_a_share_replaced_files_are_named_and_no_name_is_taken_blindly`.
