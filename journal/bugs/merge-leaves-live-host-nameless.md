# After a merge, a host that was let in couldn't be revoked

Found by an independent test of hosts, by a model.

**How it showed.** One side of a split took back a former holder of a name, and enrolled it as `web-2`. After the merge its credential worked, but lists called it `web (former)`, and `host revoke` knew no such host.

**Cause.** The merge took the later credential from the other ledger, and left the label as the base had it. If the base hadn't seen the name reused, the two hosts swapped labels.

**Fix.** A host that only the other ledger has relabelled takes that label if it is free. In any case a host that isn't removed gets a label.

**Test.** `a_merge_gives_a_former_host_that_one_side_took_back_its_label_there`, in the ledger's crate.
