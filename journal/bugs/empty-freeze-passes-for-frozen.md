# A guest counted as frozen though its agent froze nothing

**Found by** an independent test of the clients, by a model.

**How it showed.** `frozen` was true for a guest whose agent had found nothing to freeze. The thaw then undid the guest's own freezes.

**Cause.** Cairn ignored the count that the agent returns.

**Fix.** With a count of zero the guest isn't frozen, the backup says so, and nothing is thawed. If the agent does freeze something, its thaw still takes in the guest's own freezes, since it has no other.

**Test.** `a_writing_guest_is_saved_with_every_synced_file_and_is_always_thawed`, in `crates/cairn/tests/vm/booted.rs`.
