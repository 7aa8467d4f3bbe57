# Deleted files came back after a power cut

**How it showed.** An independent test, by a model, shut XFS down just after `restore --delete --overwrite if-newer`.
The deleted file was back.

**Cause.** Deleting left its syncs to the restore, which passes over a folder that gains no name and keeps its
attributes.

**Fix.** The pruner syncs each folder that it has changed, or their file system if they are many.

**Test.** `a_folder_is_synced_after_a_deletion_and_a_dead_draft_keeps_none`, in
`crates/cairn/tests/cluster/reading/covering.rs`.
