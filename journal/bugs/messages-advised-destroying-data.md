# Messages advised steps that destroy data

**How it showed.** In an independent test, by a model, a manager asked for a dead server's credential. Before it refused, `host add` advised `cairn host remove`. The manager may run that, it forgot all the server's snapshots, and the name was still refused.

**Cause.** The warning came before the check of the caller's rights. It also offered a destructive step as the equal of a harmless one, as many messages did.

**Fix.** `host add` and `host import` check the rights first. All advice in the product's messages was then read by one rule: it names no step that destroys data where another would do.

| Message | It advised | It advises |
|---|---|---|
| A known name | Removing the host | Another name |
| A full store, a quota, a code that doesn't fit | Forgetting snapshots, and `gc --grace 0s`, which empties every host's trash | More room, or a plain `gc` |
| Damaged snapshots, an unreadable tree | Forgetting them | Bringing back nodes and disks, or backing up again, and forgetting only after a restore |
| Another cluster's or node's disk, a copied node's folder | Emptying it | An empty disk, or a new folder |
| A bad object of a mirror, a damaged record, a node's outgrown ledger, a device in a restore's way | Removing it | Moving it away |
| An LVM volume that can't be frozen | Removing its snapshot or cache | Doing without `snapshot` |

Advice stays where nothing else would do, as when a host's records fill their share of the ledger.

**Test.** `host_add_for_a_known_name_never_advises_removing_the_host`.
