# A `--path` below a named link went to where the link used to lead

A lead from an independent test of the fixes to restores, by a model.

**How it showed.** `/srv/site` led to `/v1` when it was saved, and now leads to `/v2`. `restore latest / --path /srv/site/www --delete` rolled
back `/v1/www` and deleted its new files, left `/srv/site/www` as it was, and exited 0.

**Cause.** The path was turned into the snapshot's real path without a look at the target.

**Fix.** If the target has the link and it leads elsewhere, the restore is refused, and says how to choose either place. In a target other
than the original place, a link that leads nowhere doesn't count, since a copy often has such links.

**Test.** `a_path_below_a_named_link_that_now_leads_elsewhere_is_refused`.
