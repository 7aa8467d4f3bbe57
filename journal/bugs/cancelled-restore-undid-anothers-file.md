# A cancelled restore could undo another restore's file

**How it showed.** A review by a model found it in the code. One restore lists a folder, and sees no closed folder there. A second then replaces a file and sets the old one aside. The first finds the file as it should be, and exits 0. The second is cancelled, and puts the old file back.

**Cause.** Only the restore that came later looked for the other.

**Fix.** Each looks for the other. A restore puts a read lock on the top of each tree that it restores before it lists it. One that has made a closed folder looks for such a lock there and above. If it finds one, it verifies first, which never puts anything back.
Looking at the folder again at the end was rejected, since the other restore may have come and gone by then. So was judging by the file's change time, which depends on a clock.
A tree that one restore reaches through a bind mount of a folder within it is the limit of this: going up from there doesn't meet the other's lock.

**Test.** `nothing_is_set_aside_where_another_restore_has_looked` stops one restore between listing and comparing, and runs another.
