# Root's restore followed a customer's symlink at TARGET

**Found by** an independent test of a hosting company's week, by a model.

**How it showed.** A panel restored Ann's site to `/home/ann/staging`, which she had made a link to Bob's site. Bob's files were replaced and deleted, with exit 0. A link above TARGET worked as well.

**Cause.** Everything beneath TARGET was opened without following links, but TARGET itself was opened by its path.

**Fix.** `approach::reach` opens the path one name at a time, and applies the rule for links beneath TARGET to each link on the way. Whether a folder is safe is judged by climbing from it, so a relative path and `..` need no case
of their own. Links in `/proc` are left to the kernel: the text of `/proc/PID/root` is `/`, and following that would restore to the wrong machine. `cairn mount` checks its mount point in the same way, but the FUSE library then opens it by name again.

**Test.** `reading::targets::no_symlink_of_another_user_is_followed_on_the_way_to_the_target`.
