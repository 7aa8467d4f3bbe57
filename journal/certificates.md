# Certificates, joining, and the cost of starting TLS

## Renewal

The aim was renewal that needs no attention, while no promise depends on a clock. Those pull against each other: a
certificate that expires makes a host with a wrong clock, or one that was off for a year, fail its backups.

| Option | Why not |
|---|---|
| Short lives, and nodes sign renewals | Every node's disk then holds a signing key, so one discarded disk can mint the admin's certificate for ever. A thief renews as easily as the owner |
| The same, with an issuer for each node | Removing a node voids every host that it renewed |
| Short lives, and the admin signs | The key to every backup must then be online, or someone must remember |
| Hosts replace their own keys | A saved copy of the credential is void on the day that it is needed, for restoring a dead host |

Expiry exists because verifiers can't know of a revocation. Here every node has the ledger and asks it on each request,
open connections included. So certificates don't expire, they are checked at a fixed instant, and only the admin signs.
None of the other options was built. The cost is that a stolen credential works until it is revoked, and that the admin's
can't be revoked. `docs/design/security.md` says both. Operators' credentials do expire, through the ledger: see `roles.md`.

## Joining

With no signing key in the cluster, the admin signs a new node's certificate when making the token. A token that simply
contained it would be a standing key. So the admin leaves it with the leader, in memory, and the token fetches it once.

The certificate needs the node's id, which only the ledger gives. Adding the node at that point would put an absent
machine into groups and index ranges for up to an hour, so a node is first `invited`, and joins when it first runs.

A node's file names the nodes that there were when it was invited, and for the first node that is only itself. With an
empty disk and no seat among the voters, it would never find the cluster. So nodes and clients keep a list of the nodes that they last saw.

## Start-up cost

A window starts 2,000 processes, and one small backup has 50 ms. aws-lc's random generator gathers CPU jitter at first
use. The switch that turns it off is an environment variable at build time, which `cargo install --git` doesn't take from
our repository. So Cairn gives rustls the kernel's randomness and its own X25519 glue, and signs with Ed25519, which needs
none. A breakpoint on `RAND_bytes` is never reached during a backup.

CPU time of `cairn snapshots`, a development build with optimised dependencies, on a busy machine; three alternating runs,
each the mean of 20:

| | ms |
|---|---|
| rustls's default provider, with its post-quantum key exchange | 35, 49, 58 |
| Kernel randomness and X25519 | 7.4, 7.7, 9.1 |

Session tickets are off, since a new process has none to resume.
