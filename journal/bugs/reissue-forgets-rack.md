# A reissued node forgot its rack

**Found by** an independent test of recovery, by a model.

**How it showed.** While the cluster was down, `node reissue` gave a node its name as its domain. Later groups had two shards in one rack, and were lost with it.

**Cause.** The command read the ledger's last snapshot, which was older than the node, and guessed the rest.

**Fix.** What it can't read, it asks for. The domain comes only from the leader or `--domain`, since it may have changed after any stored state. The role comes from any ledger that has the node, or an option. An unknown founding needs `--alone`. A node that no ledger has is looked for at the given address, in case it still runs.

**Cost.** While the cluster is down, the admin must know the domain. The refusal gives the stored one as a hint.

**Test.** The first four in `lost_settings`.
