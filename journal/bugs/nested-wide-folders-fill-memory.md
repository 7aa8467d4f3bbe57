# Nested wide folders filled a restore's memory

**How it showed.** An independent test, by a model, restored 100 nested folders of 1,500 long symlinks each, which took
645 MiB.

**Cause.** The walk read ahead at each level, and kept what it had read of all those above. Its window shrank only by
the count of entries.

**Fix.** With over 32 MiB waiting, it reads only the tree chunk that it needs next. Such a tree then costs a round trip
for each.

**Test.** `nested_wide_folders_leave_little_waiting_at_each_level`, in `crates/host/snapshot/src/read/frontier.rs`.
