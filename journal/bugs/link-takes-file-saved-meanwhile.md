# A hard link was made to a file that a user had just saved

**How it showed.** An independent test, by a model, had a user save her file anew while a restore went on. A later name of that file, in another
user's folder, got her new bytes and her as its owner, with exit 0.

**Cause.** A further name was linked to the first *name*, whatever file had it by then.

**Fix.** The restore notes the device, inode, kind, size, time, owner and mode of the file that it wrote or kept, from its
descriptor. An inode's number alone wouldn't do, as ext4 reuses it at once. The linked draft is compared with that before it gets
its name, and otherwise the name becomes a copy from the store. It costs two `stat`s a link, and 32 bytes for each file with several names.

**Test.** `a_further_name_is_not_linked_to_a_file_that_took_the_first_name_meanwhile`, in `crates/host/restore/src/tests/harm.rs`.
