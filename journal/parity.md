# Verifying parity

## The problem

Nothing compared parity with data. With one wrong bit in a parity shard under a sound checksum, `check --read-data` passed, a second host
reused the pack, and after one disk was replaced repair built a wrong data shard, said `healthy`, and the restore failed.

## Choices

**When.** Verifying every pack as it is written would add 1.5 times the night's bytes to the disks' reads. A host that writes wrong parity for
itself harms only itself, so a pack is verified when a *second* host first relies on it. Few packs are ever shared. The record is in one node's
memory, not in the ledger: forgetting costs one more reading, and needs no format. Packs that nodes wrote are exempt, or each collection
would make hosts pay again for their own data.

**How.** One node reads every shard. The code is linear, so each node could instead send a short random combination of its shard, and
save the network the bytes. The disks would read as much, and they bind the window, so it wasn't built.

**Who is wrong.** The first design took a plain majority: at 4+2 one wrong shard can be located, data or parity. That fails against a hostile
writer, who can send right data with parity that is computed from *other* data. Hosts verify the data, and the majority then "mends" it. Always
trusting the data fails too: a bit that flips in a data shard after parity was computed leaves the only right bytes in the parity. So a node
replaces parity only if other parity confirms the data, and otherwise rejects the pack and touches nothing. A reader has the key, and
tries `n` choices of `k` shards, each starting one slot further on. That avoids any one wrong shard, and covers plain copies with the same code.

**Repair** reads `k + 1` shards. Marking a contradictory pack as lost was wrong: its data can be read, so another node marks it found again. It
is rejected instead. Collection and salvage had the same hole, since they copy bytes that they can't verify, and now cross-check too.

**A node is down.** Refusing reuse until all shards can be read would make every host upload shared content again during a reboot. The shards that
answer are compared, and the rest when their node returns.

## Limits

With only `k` shards on nodes that are up, repair and collection go on unchecked. That takes wrong parity and `m` more faults. Collection
copies a wrong *data* shard as it is, unless a reuse or a check has rejected the pack first.

The simulation draws wrong parity after the storm, not in it: it spends redundancy unseen, and the storm may take any number of nodes down.
