# An old admin let a revoked host in with its leaked key

**Found by** an independent test of the upgrade, by a model.

**How it showed.** `host add` of 0.4.0 exited 0, and wrote the revoked credential's key again.

**Cause.** The ledger refused that command for a removed host, but not for a revoked one.

**Fix.** From level 6 it refuses both. Level 5's log is frozen.

**Test.** `an_earlier_release_gives_no_revoked_host_its_leaked_key_again`.
