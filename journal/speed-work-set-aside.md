# Speed work that was set aside

The work that followed 0.5.0 failed CI, through a bug that 0.5.0 already had. It is in the history as one commit, `45ffc047`, which was merged with `-s ours`.
The single commits that it was made of are gone, though some entries of this journal still name them.

Release 0.6.0 only fixes bugs. So it took that commit's fixes, tests and manual, with its one type for back-offs, and left these changes out.

| Change | What it gained | Its files in `45ffc047` |
|---|---|---|
| [Large replies use several connections](restore-connections.md) | A fifth of a restore's time from one node. It has been taken back | `crates/base/net/src/network.rs` |
| [The leader asks a bare majority of 33 to 63 members](most-of-the-members.md#between-33-and-63-members) | 230 ms a backup in the simulation, and nothing on real machines | `majority.rs` and `acknowledging.rs` of `ledger-service` |
| [Each guest has its own turns in the spot check](guests.md#the-largest-hypervisor) | A quarter of the worst window's reading, by calculation | `crates/host/content/src/image` |
| The benchmarks of large and of aged guests | The figures in [guests.md](guests.md) and [aged-guests.md](aged-guests.md) | `guests.rs` and `aged_guest.rs` of `cairn-lab` |
