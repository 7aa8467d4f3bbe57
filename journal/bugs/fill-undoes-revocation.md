# A fill lets in a host that was revoked after the last push

Scripts: `fill-undoes-revocation`. Found by an independent test of the known bugs, by a model.

**How it showed.** A host that was revoked after the last push could restore again from a cluster that was filled from
the mirror.

**Cause.** The mirror knows only what its last push knew, and the next was up to a whole interval away.

**Fix.** A revocation, or the removal of a host, starts the scheduled push at once. `mirror fill` ends by saying to
revoke again, which alone makes the script pass.

**Test.** `mirror::a_revocation_does_not_wait_for_the_next_scheduled_push`.

Open. It remains for a mirror with no schedule, for which the nodes may have no keys, and for a cluster that is lost
before that push ends. To refuse every old credential after a fill would close it, but breaks the promise that hosts
keep theirs.
