# An archived mirror passed for a sound one

Scripts: `archived-mirror-passes-check`, `check-ignores-lost-manifest-copy`. Found by an independent test of the mirror,
by a model.

**How it showed.** A lifecycle rule had archived the packs. Pushes and checks exited 0, and a restore said to check the
keys. A check also said nothing of a manifest whose copy was missing.

**Cause.** Both went by lengths, which an archived object still gives. The copy may rightly be missing while a push
ends.

**Fix.** A check reads a byte of each pack, which is one more request. A push reads a byte of two, an old and large one
and any other, and fails after its commit if that is refused. The error names the cause. A missing copy gets a warning.

**Test.** `mirror::faults::a_push_and_a_check_say_that_packs_have_been_archived`, and
`mirror::keeping::a_mirror_without_its_catalogue_is_taken_up_anew_and_a_missing_spare_is_named`.
