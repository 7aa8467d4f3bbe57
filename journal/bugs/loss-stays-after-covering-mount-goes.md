# A folder that a mount had covered stays a loss once it is back

Scripts: `loss-stays-after-covering-mount-goes`. Found by an independent test of mounts, by a model.

**How it shows.** An empty file system covers a folder for a night, which is rightly a loss. After it is unmounted, every backup exits 3 and says that the folder is no longer mounted.

**Cause.** `Judge::still_lacks` ties an old loss to any mount that the last snapshot had and tonight's lacks, and then ignores what is there.

**Fix.** A snapshot records each mount that came over a lost path after the snapshot that is held for it. The going of such a mount is nothing to that loss, which is judged by
its totals. A mount that only comes back isn't recorded. The list first had room for 8 KiB, and losses beyond that stayed. It now has as much room as the losses themselves. A loss whose cover goes during the first backup that sees it stays until it is accepted.

**Not chosen.** Ending the loss if enough data is there. A disk that lost its files and was then unmounted, over an old copy of them, would give up its last good snapshot.

**Test.** `losing::a_folder_that_a_mount_had_covered_is_no_loss_once_it_is_back`, `as_many_covered_folders_as_a_record_can_name_are_no_loss_once_they_are_back`, and the one after it for that disk.
