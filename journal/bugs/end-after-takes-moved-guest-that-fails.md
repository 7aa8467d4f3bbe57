# `--end-after` expired a moved guest whose backup kept failing

**Found by** an independent test of virtual machines, by a model.

**How it showed.** A guest moved to a member that couldn't reach its monitor. Each run failed, but the cluster wasn't told, and ended the series.

**Cause.** Without the guest's UUID, its series was looked for by name, and only among those that this machine had saved last.

**Fix.** A member that has none of that name looks among those of the other members too.

A member whose hypervisor couldn't be listed at all noted no failure either. That has [since been fixed](unlisted-hypervisor-reports-no-moved-guest.md).

**Test.** `libvirt::the_cluster_hears_of_a_moved_guest_that_its_new_member_cannot_reach`.
