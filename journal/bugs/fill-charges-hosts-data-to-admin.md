# A fill put every chunk down to the admin

Scripts: `fill-charges-hosts-data-to-admin`. Found by an independent test of the mirror, by a model.

**How it showed.** Once collection had repacked what a fill copied, the admin was charged for it, and the host for
nothing.

**Cause.** The fill gave every chunk the admin as its origin.

**Fix.** The origin is the host whose backup uploaded the chunk, and the fill charges it at once. The mirror knows that host from the backup's
snapshot, and from a list of each host's writers, which takes about two bytes a backup. A chunk that was repacked before its first push has the host itself as its source.

The first fix kept that list only for hosts with a quota, since every reader of the mirror fetched it. It now lies in parts of its own after the remnant, where
0.3.0 ignores it. Nobody is charged for what 0.3.0 pushed and whose uploader was never recorded.

**Test.** `mirror::successors::what_a_fill_has_copied_is_charged_to_its_host_once_it_is_repacked`,
`what_a_fill_has_copied_is_charged_though_its_first_snapshot_has_gone` and `a_fill_charges_what_was_repacked_before_its_first_push`.
