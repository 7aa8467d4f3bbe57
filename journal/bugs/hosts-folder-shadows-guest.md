# `vm restore media` took the hypervisor's own `/media`

**Found by** an independent test of guests, by a model.

**How it showed.** Once the host's files were backed up too, the restore failed, or exited 0 with a `.raw` file from that folder.

**Cause.** `latest` was chosen by the path alone.

**Fix.** For a guest, a snapshot of the host's files is only the second choice.

**Test.** `images::a_hosts_own_folder_does_not_hide_a_guest_of_its_name`.
