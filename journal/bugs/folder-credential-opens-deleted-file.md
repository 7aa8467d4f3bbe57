# An amended listing kept deleted files

Scripts: `folder-credential-opens-deleted-file`, `status-blames-deleted-file`. Found by an independent test of the known
bugs of hosts, by a model.

**How it showed.** A folder's credential opened a secret that had been deleted and purged before it was made. And the
loss of a deleted file's chunk had `status` call a whole snapshot damaged.

**Cause.** A leaf was stored as changes to an earlier one, which kept small files that had since been deleted or
replaced. Nodes can't tell which of a tree's children are still listed.

**Fix.** A leaf is amended only if all the content and xattrs of its base are still in it. That replaces the rules for
shared chunks, trees and held bytes.

**Test.** `a_base_keeps_nothing_of_a_file_that_is_deleted_or_replaced` in `base/format/src/tree/tests/amending.rs`, and
`the_loss_of_a_files_earlier_version_damages_no_later_snapshot` in `cairn/tests/cluster/reading/checking.rs`.

**Cost.** A leaf with a deleted or edited file is written whole, about 3 kB. In one run of `cairn-lab added mail --hosts
3 --megabytes 30 --nights 28`, a mean night added 1.44 MB both with 0.3.0 and with the fix. **Still so.** Snapshots of
0.2.0 and 0.3.0 keep what they have until they expire, and a base keeps former names.
