# Orders that bring a fleet back

**The problem.** A mass restore took a login on each host, on the day when logins are least to be trusted.

## Who may tell a host what to do

| Option | Why not |
|---|---|
| A port on each host | It is one more thing to attack, and many hosts are behind a firewall |
| The ledger's word alone | Whoever takes the leading node could then roll every host back |
| An operator's signature, carried by the ledger | Chosen |

The signature uses the key of the operator's certificate, so there is no new secret. An order names a job, and the host
takes the paths from its own file. The job's name and any paths are sealed for the host, as its series' names are.

An order is signed once, over a list of digests with one for each host. A signature for each host would have put 10,000
certificates' worth of proofs into one ledger entry. Each host gets the list, and its own task.

## Never twice

The ledger can't promise this, since a recovery or a rollback takes it back in time. So a host writes each ending to its own
disk before it reports it, and no ordered restore touches that folder. A host that has been reinstalled has no record, so an
order also lapses with its ledger:

- A recovery and a fill make a ledger with another id, and drop the orders. The signature covers the id.
- An order lasts at most seven days, by the host's own clock.

A node can still hide a cancellation or a revocation until the order expires. Ending that would need a fresh signature
from an operator at the moment when each host begins, and so an operator who stays for the whole restore.

## Turns

The turn follows from the ledger's state: a host may begin when fewer than `at_once` hosts are running or ahead of it. So a
new leader needs no memory. A host that has never fetched the order holds its place for 150 seconds, which is two periods of
the timer, and after that it holds up nobody. The default of four hosts for each node is a projection from the figures for
one restore, and was not measured on real machines.

## A job that waits

A backup in mid-restore would save a half-restored tree as good, and start the expiry of the sound ones. So the restore
leaves a mark beside the job's state before it changes anything. The job waits while the restore lives, and is flawed while
the mark stays. Stopping its backups altogether was rejected: a forgotten mark would then leave a host without any.
