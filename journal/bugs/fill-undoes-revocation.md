# A fill lets in a host that was revoked after the last push

Scripts: `fill-undoes-revocation`. Found by an independent test of the known bugs, by a model.

**How it showed.** A host that was revoked after the last push could restore again from a cluster that was filled from
the mirror.

**Cause.** The mirror knows only what its last push knew, and the next was up to a whole interval away.

**Fix.** A revocation has the leader write its remnant into each of its mirrors as a note, before the command ends. A fill and a reader take the
latest. The scheduled push also starts at once. A manifest in place of the note was ruled out: it would wait for a push that is under way, or waste it.

**Cost.** A revocation waits up to 30 seconds for a mirror that is away, and then exits with 3.

**Test.** `mirror::successors::a_fill_keeps_out_whoever_was_revoked_after_the_last_push` and `mirror::a_revocation_does_not_wait_for_the_next_scheduled_push`.

A mirror that can't be reached can't be told, and the command says so. To refuse every old credential after a fill would break the promise that hosts
keep theirs.
