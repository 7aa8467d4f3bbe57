# An erasure took a shared folder out of the neighbours' homes

Found by an independent test, by a model, before the feature was released.

**How it showed.** A folder from outside the backup was mounted into two homes. Erasing the first home took it out of the second too, with exit 0. The dry run didn't name the second.

**Cause.** Of several mounts of one folder, a record takes the oldest for the origin and the others for its views. An erasure took every view whose origin lay below a path.

**Fix.** A view stays if its origin was itself mounted below the path, or if the record may lack that mount. The first of those views becomes the origin of the rest, so a restore still makes one copy.
The command names the views that go, and those that stay.

**Test.** `crates/cairn/tests/cluster/erasing/views.rs`.
