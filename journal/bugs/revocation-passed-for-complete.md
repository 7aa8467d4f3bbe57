# A revocation passed for complete while its keys were in use

**How it showed.** A revoked `enrol` operator could still act as the hosts that it had enrolled, and a revoked member kept the key of its pool's later snapshots. Both revocations exited 0.

**Cause.** The operator draws those hosts' keys and certificates, and members share one key.

**Fix, for now.** The revocation names the hosts to rotate, and exits 3. For an operator these are the hosts whose newest key it drew, so running it again shows what is left.
The real fix is that each machine draws its own key, and both bugs stay open until then.
