# A node's backup saved the cluster's mirror

Scripts: `node-backs-up-its-mirror`. Found by an independent test of the product's reports, by a model.

**How it showed.** With the mirror mounted below a saved path, each night stored the last push, and each push mirrored
that.

**Cause.** The walk knew a node's disks and caches, but not a mirror.

**Fix.** It leaves out a mirror's own folders, which it knows by the first manifest, and says so each night. A host
can't tell whose mirror it is, so whoever wants one saved names its folder.

**Test.** `a_mirror_is_left_out_and_named_each_night_unless_it_is_asked_for` in `host/backup/src/tests/selecting.rs`.
