# A fill from a mirror that couldn't be told undoes a revocation

**Found** by an independent test of the mirror, by a model.

**How it shows.** A host is revoked while the mirror is away. The command names the mirror, and exits 3. The cluster is lost before the next push, and the filled one admits the host.

**Why no fix exists.** A fill has only the mirror and the admin's credential. Both are the same, byte for byte, whether or not the host was revoked, and hosts that weren't must keep their credentials.
To refuse the revocation while a mirror is away would leave the thief in the running cluster too.

**Test.** The expected failure `dev/open-bugs/cases/untold-mirror-undoes-revocation`.
