# Overload: the loads that were run, and what broke

An independent test, by a model, ran these on real programs with five cores in all. In a "loop", hosts back up without a pause, three far busier, with a fleet-wide update every 25 s,
beside `forget`, `gc --grace 0s`, restores and listings; a push ran in the first four. Every loop that ended passed `check --read-data`, and its restores from an empty cache were equal
(all kept snapshots in the first two, samples of 100 to 250 in the others). In a "wave", all begin in one instant.

| Load | Nodes | Faults | Result |
|---|---|---|---|
| Loop, 100 hosts | 9 | None | 3,765 backups, none failed. The harness bound it |
| Loop, 400 | 9 on one core | Leader killed, rack frozen | 5,034, none failed; 31 s at worst; nodes under 200 MB |
| Loop, 300 | 9, 256 files | The same | 3,556, none failed. The harness bound it |
| Loop, 200 | 9, 300 Mbit/s in all | Rack killed | 1,786, none failed |
| Loop, 200 | 6, all data on modelled disks, 10 times slower | Leader killed | 1,004, none failed |
| Loop, 150, and 20 restorers | 6, shards on disks 40 times slower | None | 354, none failed; 138 s at worst |
| Loop, 200 | 6 of 200 MB | Leader killed | 1,307 of 2,564 refused as full, rightly; it recovered |
| Loop, 300 | 6 links of 20 Mbit/s | None | 1,303, none failed |
| Loop, 400 | 6 links of 5 Mbit/s | Rack frozen | **135 of 417 failed**, over 20 elections; it recovered |
| Loop, 200 | 9, 100 files | Rack killed | **121 failed at first contact**; then under 40 ended in 150 s; stopped, so recovery is unknown |
| Wave, 500, then restores | 6, 1,024 files | None | None failed |
| Wave, 1,500, then restores | 6, 1,024 files | None | **1 failed** at first contact; 1,499 restored their own folder equal |
| Wave, 500 streams | 6, 256 files | None | None failed |
| Wave, 600, then restores | 6, 256 files | Leader's rack frozen | None failed |
| Wave, 1,200 | 3, 128 files | None | None failed |
| Hosts behind one link | 6 | None | **A bug:** [crowd-on-slow-link-sends-in-vain](bugs/crowd-on-slow-link-sends-in-vain.md) |
| Waiters under `--max-backups` | 1, 256 or 1,024 files | None | **A bug:** [waiting-backups-evict-running-one](bugs/waiting-backups-evict-running-one.md) |
| Expiry of 1.6 million snapshots | 1 | None | **A bug:** [steady-changes-starve-expiry](bugs/steady-changes-starve-expiry.md) |

## Leads and gaps

In the loops, `gc` and the push mostly ended only after the load did. Not run: caps on memory, an emptied disk's repair, `cairn serve`, guests, and `cairn-lab hours`, `window`, `day` and `node-share`.

The failures at first contact ("can't reach the cluster" after 10 s) did not repeat in four directed tries (9 nodes, 80 to 160 files, 200 backups), so they are only a lead, with a known issue and no test.
