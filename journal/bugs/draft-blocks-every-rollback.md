# A killed restore's draft blocked every rollback

**How it showed.** An independent test, by a model, killed a restore, and restored another snapshot with `--delete`.
Each run failed on a folder that held only a draft.

**Cause.** The pruner passed over all drafts, and only the snapshot's own folders were tidied.

**Fix.** It spares only the drafts of restores that still run, and then keeps their folders.

**Test.** `a_folder_is_synced_after_a_deletion_and_a_dead_draft_keeps_none`, in
`crates/cairn/tests/cluster/reading/covering.rs`.
