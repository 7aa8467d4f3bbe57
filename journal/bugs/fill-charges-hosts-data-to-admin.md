# A fill put every chunk down to the admin

Scripts: `fill-charges-hosts-data-to-admin`. Found by an independent test of the mirror, by a model.

**How it showed.** Once collection had repacked what a fill copied, the admin was charged for it, and the host for
nothing.

**Cause.** The fill gave every chunk the admin as its origin.

**Fix.** The origin is the host whose backup uploaded the chunk, and the fill charges it at once. The mirror knows that host from the backup's
snapshot, and for a host with a quota also from a list of its writers, which takes about two bytes a backup.

**Test.** `mirror::successors::what_a_fill_has_copied_is_charged_to_its_host_once_it_is_repacked` and
`a_quota_counts_what_a_fill_has_copied_though_its_first_snapshot_has_gone`.

Open. Nobody is charged for what a host uploaded without a quota, once that snapshot has left the mirror, nor for what was repacked before a push
first sent it. A list for all hosts was ruled out, since every reader of the mirror would fetch megabytes more each year. The origins that the
cluster's packs hold have no place in the mirror's frozen format.
