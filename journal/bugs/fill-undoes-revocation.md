# fill-undoes-revocation

Open. Found by an independent test of the known bugs, by a model.

**How it showed.** A host that was revoked after the last push could restore again from a cluster that was filled from the mirror.

**Cause.** The mirror knows only what its last push knew.

**What was weighed.** Refusing every old credential after a fill would close it, but breaks the promise that hosts keep theirs. For
now `mirror fill` ends by saying to revoke again, and a push after a revocation avoids it.
