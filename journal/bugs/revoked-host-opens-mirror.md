# A revoked credential opened a mirror

Found by an independent test of the known bugs, by a model.

**How it showed.** A host restored from a mirror that had been pushed to after its revocation.

**Cause.** Nothing looked at the revocations that the mirror holds.

**Fix.** The commands refuse a credential that the mirror knows to be revoked.

**Test.** `mirror::keeping::a_credential_that_was_revoked_before_the_last_push_is_refused_and_a_later_one_is_not`.

That stops a mistake, and no thief: a changed program, with access to the bucket, still has the host's keys. From level 5 the host's next credential has [a new key](../host-identity.md), so the
old one opens nothing that is saved later (`hosts::a_rotation_shuts_the_old_key_out_and_keeps_the_history_and_the_series`).

**Why no fix can exist for the earlier snapshots.** A host must be able to restore from the mirror with no node running. So before the revocation, its credential and the bucket's bytes are together enough to
read them. The thief can keep a copy of both, and a revocation changes neither copy. To encrypt the bucket's objects anew would only stop a thief who comes late, and can't be done where it matters: nodes have no keys,
and object lock keeps the old objects. Only the bucket's own rules keep a reader out, and Cairn gives no host access to it. `docs/design/security.md` states the limit.
