# Root believed what another user had planted

Found by an independent test of roles and guards, by a model. Four scripts show it. In `planted-link-saves-other-home` and
`listed-symlink-is-followed`, a customer's symlink had root save other people's files in her folder. In
`label-file-hides-neighbours-folder`, four bytes hid another user's folder. In `cache-in-users-folder-leaks`, she read root's cache.

**Cause.** Nothing asked who owns a link, a label or a cache.

**Fix.** Root follows a named symlink only if root owns it and each further one, in folders where nobody else can replace them. Otherwise
the path is a flaw. Entries of a list that end in a zero byte are saved as what they are. A label counts only for a folder of its own owner.
Root keeps its cache in `/var/cache/cairn`, with a warning, if another user can write to the one that it was given.

**Cost.** A customer's own `public_html -> sites/v2` must be named by its target.

**Test.** `root_trusts_only_what_no_other_user_can_have_made` in `host/source/src/guarded.rs`, and
`another_users_symlink_or_label_is_not_believed_and_an_exact_path_is_not_followed` in `host/backup/src/tests/privacy.rs`.

At first the links were checked and then opened. So if root's own link led into a user's folder, that user had a moment to swap a name there. Now they are checked again after the opening, from
one open folder to the next, and that way must end at the very file that was opened (`a_link_that_a_user_plants_behind_roots_after_its_check_is_not_followed`).
