# A program came back set-uid root

**Found by** an independent test of restores, by a model.

**How it showed.** ntfs-3g accepted `chown` and kept another owner, and the restore exited 0.

**Cause.** Only the mode and the time were read back.

**Fix.** The owner is too, before the mode is set.

**Test.** `reading::accounts::an_owner_that_the_target_only_pretends_to_set_is_named_and_gets_no_set_id_bit`.
