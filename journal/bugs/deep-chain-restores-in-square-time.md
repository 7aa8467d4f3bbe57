# A deep chain of folders took time in the square of its depth

**How it showed.** An independent test, by a model, saved a chain of 100,000 folders in 4 s. It wasn't restored after
150 s.

**Cause.** Each round of the walk went through its whole list, which has an item for each level above.

**Fix.** A round stops at the last unread item, and puts its answers at the front.

**Test.** `a_chain_of_half_a_million_folders_is_walked`, in `crates/host/snapshot/src/read/frontier.rs`.
