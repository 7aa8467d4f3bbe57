# A copy made a private folder anew, open to all

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** With a token for a deleted folder of mode 700, `beside` made it anew as 755, and a later `missing` kept that.

**Cause.** The folders above the copy got the default mode.

**Fix.** They get the snapshot's mode, less what its ACL or its other group withheld.

**Test.** `a_token_for_a_folder_changes_nothing_outside_it_and_opens_nothing`.
