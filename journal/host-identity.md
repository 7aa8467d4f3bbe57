# A host is a random id

## The problem

A host was its name. Its key followed from the name, and a snapshot's record had nothing else to say whose it was. Independent tests, by a model, showed what comes of that:

| What happened | The guess behind it |
|---|---|
| A removed customer's credential opened the next customer's backups in a mirror | One name, one key |
| Two sides of a split each enrolled `web9`, and after the merge one read the other's files | One name, one host |
| After a merge, a name's new holder read the old host's files from the mirror | A record is the former host's if its writer's number is low. The writers of two ledgers have no order |
| After a recovery without a voter, every host was refused, even once the voters were back | The records gave names, so the hosts got new numbers, and their certificates had the old ones |
| A host that was revoked and added again had the key that had leaked | |

## What was built

- An enrolment draws a *key id*: a group, an issuer and 128 random bits. The first one is the host's id. A rotation draws another.
- Each record names the host's number and credential number, its id and its key id, in the clear and authenticated. The ledger refuses a record that names anything else.
- The admin's key derives `group -> issuer -> host key`. So the admin's file and a mirror open everything, and no key is stored in the ledger.
- A merge matches hosts by id, or by number if they are from below level 5. A namesake gets the label `NAME-2`. Its records and keys keep the old name, so its credential goes on working.
- Every node keeps a note of the hosts on its disk. The records are the last resort.

## Options

| Question | Options | Choice |
|---|---|---|
| Derive the keys, or draw them and seal them to the admin? | Sealing needs a public-key scheme, about 80 bytes in each record for each party that may open it, and the hosts must know those parties beforehand. A role that is added later couldn't open earlier snapshots, and a host in the wrong hands could seal rubbish for the admin | Derive. Sealing would let the admin's key be replaced cheaply, but the authority and the fleet's secret derive from it too, so that alone would end nothing |
| Replace the ledger's 32-bit host numbers by the random id? | They are in every certificate, log entry and pack header, of which levels 1 to 4 are frozen | No. The number is a handle, and the record has both. Successors already begin their numbers at a random point |
| How does a new credential open the history? | A hash chain, in which key n gives key n-1, keeps the file small. But a ledger that lost a rotation, or a drill, would issue the same key n again, and that may be the leaked one | A ring of independent keys in the credential |
| Does a backup after a rotation reuse the old trees? | It would save one full reading. But a tree's list of children is in the clear, so the old key would open every folder that hasn't changed, in every later snapshot | No |
| What names a series after a rotation? | With the new key, every job would begin a new series. The old ones would never expire, rules for jobs would stop applying, and a loss on that night would go unseen | The first key. A leaked credential can then test guesses at later jobs' names and paths, which it mostly knows |
| What brings hosts back after a recovery without a ledger? | The first design proposed the records. Those know neither a revocation that no backup followed, nor a host that has yet to back up | A note on every node, as for forgotten snapshots, and the records only if all notes are lost |
| `host add` on a known name | The first design would refuse it, and add `host reissue`. That breaks the manual's way to rebuild a machine | It stays. After a revocation it also draws a key, since that is how the manual deals with a leak |

A wrong first draft derived a key from its id alone. Any host can store a record that it never commits, and a recovery adopts those. By naming another's key id as its own, it would have had that key put in its
next credential. So a key also depends on the host's name and id, and a recovery adopts no record of level 5 that fails to open with the key that it names.

## Roles without the admin's key

The ids had their places, so none of these needed a new format of records, keys or hosts' credentials. Groups are numbers, since a name would need a table that outlasts every recovery, or a hash that may collide.

**A role that opens a group of hosts.** Its credential has one or more group keys. From a record's key id it derives the key of any host in the group, also of one that is enrolled or rotated later. It lists all hosts, as a monitor does, so that one credential
can run the console. The ledger lets it pin the hosts whose newest key names its group. Hosts from below level 5 count as group 0, and their keys are copied into the credential. A host joins or leaves a group by a rotation. The group then opens the snapshots from that moment on, and its former group goes on having the keys to the earlier ones.
To shut out a leaked group key, rotate its hosts into a new group number. Series are named by a host's first key, which may be of another group, so such a role takes jobs' names from the records and labels.

**A role that enrols hosts.** Its credential has the fleet's secret and, for each group that it may enrol into, the issuer key for its own operator number, which is never issued twice. It draws ids that name that number, and the
ledger refuses any other. It can derive the keys that it issued, which it has seen anyway, and no others. The nodes serve it no stored bytes. It can't write a whole ring for a host whose earlier keys another issued, so `host add` for
such a host stays with the admin. It also needs to have certificates signed. Today's authority allows no intermediate, and changing that would change every machine's file. So the admin signs a stock of hosts'
certificates for reserved numbers when the role is made, and the ledger lets one in only once it has enrolled that number, as it does now. The stock has the certificates' private keys, so whoever has the file can act as the hosts that it enrolled, until those are rotated. Taking used ones out of the file wouldn't help against an earlier copy.
After a recovery the stock is void, as the lost ledger may have used any of it.

**Watchers who read reasons.** A note's key derives from the host's, so nothing above it opens notes without opening snapshots. Deriving it from the fleet's secret would give every host the others' notes, and a new key in
hosts' credentials would reach no host from below level 5. So whoever enrols a host gives the ledger its note key, masked under a key that only watchers and enrollers have. Keys that the ledger lacks are copied into the watcher's credential.

## What stays of the guesses

The watermark of writers, `former_hosts`, is no longer written at level 5, and no longer decides whose a mirror's row is, unless the name was reused below level 4, where the newcomer took over the number too.
It is still read for records from below level 5 that a recovery finds on the disks. The merge by name stays for the logs of level 4, which are frozen.

If every ledger and every note is lost, a host that has a record from below level 5 is enrolled under a new number, and needs a new credential. So does one that never backed up. A revocation that no later backup followed is then lost,
and the hold `lost-ledger` tells the admin to look.

## What a rotation costs

Each job reads all its files once, and uploads its trees and private chunks again. Shared chunks stay. That wasn't timed.
