# Talking only to the release before

**Problem.** 0.4.0 had a fallback for each thing that an older node didn't know. Two gave wrong answers: a node that didn't know the question
about parity was taken to agree, and a change without a ticket could act twice. And 0.2.0, which was still served, called sound snapshots
damaged. But a fleet may well have such hosts, or a cluster may be held at level 2 or 3, and an upgrade must not stop their backups.

**Telling an old program.** 0.2.0 to 0.4.0 share the protocol name `cairn/2`, and only a command to the ledger names its build. `snapshots`
sends no command.

| Option | Why not, or why |
|---|---|
| A new protocol name | It would shut out 0.4.0 too, which has to work during the upgrade |
| Refuse by the build in a command | It misses every listing. It stays as a second check, for a request that a node of 0.4.0 has passed on |
| Refuse a request to the ledger that lacks its last field | **Chosen.** 0.4.0 added `confirmed` to every such request, and the wire says how many fields a struct has |

**When to cut off.**

| Option | Why not, or why |
|---|---|
| A node refuses to start while the level is held below 4, or old hosts exist | A cluster of one node is then down, and only the old release could end the hold. Nor would old stores open |
| A leader leaves levels 2 and 3 at once | It overrides a hold, which is the admin's way back |
| Level 5 is the cut, and waits for the hold and for those hosts | **Chosen.** Nothing stops by surprise. `cairn level` and each node's log name what is awaited, and `level raise --clients` overrides it |

**What went.** The answer that parity agrees; changes without a ticket, on both sides and at every level; fetching the map, the rules and
the mirror's state from a leader of 0.2.0; its purge that only collected; its roll call without a number; `cairn note-mounts`; and the steps
for 0.1.0 in the test of rolling upgrades.

**What stayed, although it was on the list.**

- Writing entries of levels 2 and 3, and what a check or a recovery does at level 3. A cluster that waits at such a level runs on this code,
  and a ledger that halted there is recovered there. It can go once a release may refuse to wait.
- The listener for `cairn/1`. It lets nothing run: it only tells 0.1.0 to upgrade. Without it, that program would see a failed handshake, and
  its `recover` would take the new nodes for dead and leave their shards out.

**The same fault in 0.4.0.** A run with the real programs showed that its `snapshots` too prints `(DAMAGED)` beside a record of level 5. So
each request to the ledger now names its sender's level, and a listing is refused if the sender could see a later record.

**A field in the middle.** That run also showed that `recover` and the nodes of the other release couldn't read each other, because a field had
been put into the middle of a node's testimony. The rolling upgrade under load had passed, since it recovers nothing. `scripts/check-wire` now
compares every type with the release before.

**Found on the way.** At level 5 a host can have a key of its own while the hosts' level is still 4. By its code, a `check` of 0.4.0 would then
take that host's trees for forgeries, and its `recover` would halt the ledger and then send a state that no node can read. So from level 5 the
admin's program must know the level for both.
