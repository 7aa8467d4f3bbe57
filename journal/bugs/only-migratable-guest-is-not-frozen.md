# A guest under `-only-migratable` wasn't frozen

**Found by** an independent test of virtual machines, by a model.

**How it showed.** It was saved as after a power cut, though its agent worked.

**Cause.** Such a QEMU refuses the image that [bars a migration](../guests-that-move.md) during the freeze.

**Fix.** There a job between two empty nodes takes its place. It fails a migration at its end, as the hold does.

**Test.** `migration::a_guest_that_must_stay_migratable_is_kept_from_leaving_too`, in `cairn-guests`.
