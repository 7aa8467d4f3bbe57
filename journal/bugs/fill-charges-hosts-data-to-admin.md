# A fill put every chunk down to the admin

Scripts: `fill-charges-hosts-data-to-admin`. Found by an independent test of the mirror, by a model.

**How it showed.** Once collection had repacked what a fill copied, the admin was charged for it, and the host for
nothing.

**Cause.** The fill gave every chunk the admin as its origin.

**Fix.** The origin is the host of the snapshot whose backup uploaded the chunk. If the mirror no longer has that
snapshot, it is nobody. A list of every backup's host in the mirror was ruled out, since it would grow without bound.

**Test.** `mirror::successors::what_a_fill_has_copied_is_charged_to_its_host_once_it_is_repacked`.
