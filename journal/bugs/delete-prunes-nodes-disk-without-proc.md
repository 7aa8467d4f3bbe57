# Without `/proc`, `--delete` pruned a node's disk

**How it showed.** An independent test of restores, by a model, found this. A restore into a node's `volumes` deleted its shards.

**Cause.** A folder whose path couldn't be read counted as outside any store.

**Fix.** The restore then climbs by `..`, and judges each folder above.

**Test.** `a_store_above_the_target_is_found_without_proc`, in `crates/cairn/tests/cluster/reading/sparing.rs`.
