# After a restore was killed in a container, the host's restores failed

**How it showed.** An independent test of restores, by a model, found this. Each later restore said that another was at work.

**Cause.** The closed folder was named after process 1, and the host's process 1 lives.

**Fix.** The name also has the PID namespace. A restore of another namespace counts as running for as long as any other restore claims the folder, and a claim is a lock that ends with its process.
Claims alone would do worse within one namespace, since one that lies above a bind mount can't be seen from below it.

**Cost.** Drafts still go by the id alone, so the host leaves those of such a restore.

**Test.** `a_restore_in_a_container_counts_as_ended_once_it_is_killed_and_no_sooner`, in `crates/cairn/tests/cluster/reading/left_aside.rs`.
