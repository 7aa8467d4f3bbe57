# Roles, undelete and the lock

The only operator's credential could read and destroy everything and couldn't be revoked. `forget` and `gc` emptied a store in 0.6 s, and
nothing recorded it. A node's certificate could do nearly as much, because the table of who may issue a command ended in "all others: the admin and nodes".

## Who may issue what

The table is now a match with no catch-all. It caught three commands within minutes, which had been added while it was being written.

The role is in the certificate's name, so the router checks it without the ledger, and the ledger says only whether the id still counts.
Applying a log entry keeps the old, wide rule for nodes, since released logs must give the same states. The narrow rule is the leader's, before it logs.

`manage` holds no key at all. So it can't enrol a host: that takes a signature and a derived key. An intermediate authority would allow it, but whoever can derive
any host's key can read everything, which is what the role is meant to avoid.

## One folder

| Option | Verdict |
|---|---|
| Give it the host's key, and check paths in the command line | Enforces nothing |
| Have nodes check the path | They have no keys. They could check that a chunk lies below a given tree, by a walk for each read, but packs are read by range |
| Have the host seal the folder's key for each such operator, at each backup | Covers later snapshots. It costs a record in the ledger for each operator and snapshot, and a step in every backup. Not built |
| **Put the folder's tree key of each existing snapshot in the credential** | Chosen. No later snapshot is covered, and the command says so |

The credential has a stand-in record for each snapshot, whose root leads only to the folder. Two hooks serve every reading command: the ledger's client
swaps the records, and the chunk reader knows the few made-up trees. A wrong guess was that a tree's key would be enough to read it: opening a chunk also works its
name out again, under the host's key. Handing over the derived keys for that would allow guesses at the host's private chunks, so such a reader relies on the cipher's tag instead.

## The trash

Forgotten snapshots stay roots, in a list of their own, and one command lets them go. Collection, repair and drains needed no change, and undeleting is always safe.
The model now explores forgetting, undeleting and discarding at every step of a backup and a collection (`--undeletes`).

With a grace period for expiry too, the sixty-night test failed, at 11.7 MB stored against a limit of 11.5 MB: every cluster pays a night or two of space. So for a
while expiry got a grace only if the policy named one. That was wrong. In a trial `policy set --host h --keep-yearly 7`, meant to keep more, destroyed two of three snapshots
in 3 s while the policy showed a day of grace. A mistyped rule is the likeliest reason to undelete. Now there is one grace period, and the tests of space set it to zero.

| A clock for the lock | Verdict |
|---|---|
| The leader's date | One wrong clock ends every lock |
| The date that most nodes agree on | One wrong time server does |
| A command that ticks | Fills the log of an idle cluster |
| **Each entry carries the leader's monotonic time, counted on from the last commit before its term** | Chosen. It loses outages, so it errs only towards keeping |

Followers could keep counting too, and lose less at an election. But then a restarted leader could stamp a `Forget` with a low age, and the next jump ahead of it.

Expiry of a credential must err the other way, so it ends by that age or by the date, whichever comes first.

Reading `recover` for ways round the lock showed one. Its check covers only listed snapshots, so an admin who forgot everything and then recovered with some nodes out of
reach would have passed it, and the returning nodes would have swept their shards. The leader now refuses to end such a recovery.

## A node's certificate

A node that passed a request on simply told the leader whose it was. Now the sender signs it. A signed request can still be repeated by that node, and a defence
would need state that outlives leaders, so changes that only managers may make aren't passed on at all.

The ledger can't check a mark, so whoever may send `Retire` can destroy anything, lock or not.

| Option | Verdict |
|---|---|
| Nodes keep retired packs for the lock's length, by their own clocks | The only one that also holds against a lying node. Space would come back after twice the lock, and everything that collection copies would be stored twice meanwhile. Not built |
| A secret that each process sends with its commands | It reaches whichever node the process takes for the leader |
| **The leader asks the process at the node's address whether it sent this command** | Chosen. It needs no secret, and costs a round trip for each command of a node, only under a lock |

That stops a copy of a certificate at the ledger's door. It doesn't stop one that speaks Raft, nor a node that lies, and `docs/design/security.md` says so.

## The record

It keeps the commands themselves, and the command line words them. Text in the state would make replicas of two builds differ. With one queue, a host could
flush out everyone's events by listing its own files, so each actor has a queue and the longest gives way.
