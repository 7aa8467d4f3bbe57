# A revoked credential opened a mirror

Scripts: `revoked-host-opens-mirror`. Found by an independent test of the known bugs, by a model.

**How it showed.** A host restored from a mirror that had been pushed to after its revocation.

**Cause.** Nothing looked at the revocations that the mirror holds.

**Fix.** The commands refuse a credential that the mirror knows to be revoked.

**Test.** `mirror::keeping::a_credential_that_was_revoked_before_the_last_push_is_refused_and_a_later_one_is_not`.

Open. That stops a mistake, and no thief: an older or changed program, with access to the bucket, still has the host's
keys. Sealing the records under a further key was ruled out, since nodes have no key to seal with, and a host must be
able to restore with no node running. Only the bucket's own rules can keep a reader out.
