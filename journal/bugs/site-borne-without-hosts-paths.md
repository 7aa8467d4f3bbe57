# `status` called a site's loss `borne` though a host couldn't reach the other

**How it showed.** A firewall kept a host from one site. Its backups went round that site, and `status` said that the other could be lost.

**Cause.** Hosts accept no calls, so no node can try their paths.

**Fix.** A backup calls up to five running nodes of each site before it uploads, and tells the leader which sites had most of those silent. The leader commits that only when it has changed.
It is stored, since a new leader would otherwise say `borne` until the next night. Each member of a pool has its own entry, and a site that is down keeps the last word on it.
The leader first calls the site itself. Without that, a backup in the seconds after a site had failed left a false alarm until the next one.

**Test.** `a_site_cannot_be_lost_while_a_host_has_no_path_to_the_other` in the simulation. It used to ask this of a host that had never made a backup, of which nothing can be known.
