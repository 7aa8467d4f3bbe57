# Another program's old write error failed a restore

**Found by** a reading of the kernel's source, by a model.

**How it showed.** A thin volume had once run full. The next restore to it exited 1 with none of 200 files, and called the disk full.

**Cause.** `syncfs` reports any write error of the file system that no `syncfs` has reported yet, also one from before its descriptor was opened.

**Fix.** Before a restore first relies on `syncfs`, it calls it once and ignores the answer. That call could swallow an error of a draft that is already open, so each draft that was created before it is synced singly.
Calling it at the start of every restore would be simpler, but a small restore would then wait for all that other programs have written.

**Test.** `reading::targets::an_old_write_error_of_another_program_does_not_fail_a_restore`.
