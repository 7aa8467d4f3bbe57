# Ctrl-C on a busy disk left drafts

**How it showed.** An independent test, by a model, interrupted a restore whose syncs took eight seconds. It left
hundreds of drafts, and didn't say so.

**Cause.** Batches didn't watch for the interrupt while they waited for a sync, and the command gives them three
seconds.

**Fix.** They do. If the time still runs out, the message says that drafts may be left.

**Test.** `an_interrupt_removes_the_drafts_without_waiting_for_their_sync`, in
`crates/host/restore/src/tests/harm.rs`.
