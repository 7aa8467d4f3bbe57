# A renamed guest counted as having lost its data

**How it showed.** The backup after a rename said "/g has lost all its data", and its snapshot counted as incomplete. An independent test, by a model, found it.

**Cause.** The series follows the UUID, but the snapshot's folder has the name, and a path that leaves a series is a loss.

**Fix.** In a guest's series, only the present folder can have a loss. What the guest had lost under its old name is thereby accepted too.

**Test.** `a_renamed_guest_keeps_its_series_and_has_lost_nothing`, in `crates/cairn/tests/vm/hypervisors.rs`.
