# Support could search a host that had left its group

**Found by** an independent test of `cairn serve` and the roles, by a model.

**How it showed.** `find --host` listed the names in its earlier snapshots, though `ls` was refused.

**Cause.** The nodes judge the group when a snapshot is pinned. A search pins none, and filtered by group only if no host was named.

**Fix.** Every search filters, and one for such a host is refused. That binds a server's callers. The credential itself still holds the keys to those snapshots, as the manual says.

**Test.** `support_opens_its_groups_hosts_later_ones_included_and_no_others`.
