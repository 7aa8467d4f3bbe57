# A restore by 0.4.0 said that entries were lost

**How it showed.** An independent test, by a model, ran `cairn level raise --clients`, which the manual offered for cutting off hosts older than 0.4.0, and then a collection. A host of 0.4.0 went on backing up, but its
restores failed with "some or all of its entries are lost". The manual said that such hosts go on working. The admin restored the same snapshots whole.

**Cause.** The command raises the hosts' level for the whole fleet, and from there packs of trees are [closed](../closed-packs.md). Release 0.4.0 can't ask for a tree by its name.

**Fix.** The refusal, which only 0.4.0 shows, says that the pack isn't damaged and to upgrade. `cairn level` and the manual say what the command costs, and to revoke a single host instead. The refusal keeps its kind,
because 0.4.0 takes any other for one node's failure, and tries the other shards. Refusing its restores at their start would also stop those that work, from the packs that the host wrote itself.

**Test.** `collection::closed_packs` in the simulation.
