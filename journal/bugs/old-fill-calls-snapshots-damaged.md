# The fill of 0.4.0 called sound snapshots damaged, and said to forget them

**How it showed.** An independent test, by a model, ran the released 0.4.0 beside this release. One host still ran 0.4.0, and another was enrolled at level 5. From that cluster's mirror, 0.4.0's `mirror fill`
listed the second host's snapshots as damaged, and advised to forget them. With every host upgraded it refused instead. Even then its `cairn init --mirror` made a cluster without the hosts' keys, so after a fill by this
release those hosts' backups were refused. Its `operator add` also exited 0 with a credential that opened none of such a host's snapshots.

**Cause.** A host with a key of its own writes records of level 5 whatever the clients' level is, but the manifest stated only that level, which is all that 0.4.0 looks at. And 0.4.0 skips the fields that it doesn't know
when it copies hosts, or derives a key.

**Fix.** The manifest states level 5 as soon as any host has a key of its own. A fill refuses a cluster whose hosts have lost their keys, before it copies anything. The leader refuses 0.4.0 a restorer for such a host.
A new version of the manifest would have stopped `init` too, but also every restore from the mirror by a host of 0.4.0. The price of the level is that such a host stops at a damaged chunk of the mirror, and says to upgrade.
The `check --mirror` of 0.4.0 never looks at the level, so it still calls those snapshots damaged. It changes nothing.

**Tests.** In the simulation, `mirror::filling::a_mirror_of_hosts_with_own_keys_...` and `old_programs::the_release_before_forgets_nothing_...`.
