# A customer's restore lost what a program wrote through an open descriptor

**Found by** a reading of [the undo's design](../undo-points.md), by a model.

**How it showed.** A program had a log open while a restore replaced it, and wrote afterwards. The restore and its undo were `done`, and no file had that write.

**Cause.** The guard saw writes that had happened, and not that more could follow.

**Fix.** Once a file has been taken from its name, the restore asks for a lease to read it. The kernel refuses that while any descriptor or mapping can write. The file then gets its name back, and the task is `incomplete`.
Asking after the swap leaves no gap. It also asks before, since a kill between the two swaps would leave a live log under a draft's name, which the next restore removes. That now takes a writer and a kill in the same instant. Removals, also of a file in a folder's way, undos and `if-newer` go the same way.

**Still so** on a share, where the writer may be on another machine, and where NFS and SMB refuse every lease that the server hasn't lent. Also on FUSE, and for a file that the customer doesn't own or can't read, which gets no lease.

**Test.** `serve::undoing::a_file_that_a_program_has_open_for_writing_is_neither_replaced_nor_removed` and `a_file_that_is_open_for_writing_does_not_leave_its_name_even_for_a_moment`.
