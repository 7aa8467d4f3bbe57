# Taking features out of 0.8.0

The work that followed 0.7.0 had fixes, speed and features together. 0.8.0 only fixes bugs and gains speed, so each feature was taken out in a commit of its own, which a later release can revert.
No release had any of them, so no stored data or program depends on them. Their entries in this journal stay, and describe the code of `db60844b`.

| Feature | Commit | Entry |
|---|---|---|
| Proxmox | `8629de9c` | [proxmox.md](proxmox.md) |
| Ceph | `b2831697` | [ceph.md](ceph.md) |
| The restore of a bare machine | `6da96dcf` | [booting-a-dead-server.md](booting-a-dead-server.md) |
| Orders, their role, and the audit record's entries for test restores | `12009f93` | [orders.md](orders.md) |
| The notice of ransomware, and `--before-loss` | `128a619f` | [noticing-ransomware.md](noticing-ransomware.md) |
| Each guest's own retention rules | `8afd439b` | [large-pools.md](large-pools.md) |
| `--hosts FILE` for holds, revocations and rotations | `8302bb70` | [orders.md](orders.md) |
| A policy at `cairn init`, and the notes of its lack | `d1d35f04` | None |
| The jobs for databases, `cairn db`, and `run --accept-loss` | `16a8fe17` | [databases.md](databases.md) |

Whoever reverts one must give its stored fields and commands the level that is then unreleased, and write that level's golden logs again.

## Why the databases went whole

The jobs for databases also mended the recipes' faults: one damaged or locked table costs every database, and customers' writes can wait. So the first plan was to keep saving each database and bringing it back,
and to take out only the restore to a time and customers' own restores.

That cut isn't clean. The log and the customer's rights run through the bodies of both scratch servers, both swaps, the choice of a base and the stored manifest, and many of the tests restore to a time.
What was left would have been new code that no test had run in that form. It would also have frozen a new stored format, and kept a wrong answer of its own: a write to an Aria table that fails during the swap keeps its row.
The recipes' faults are stops and waits. So the recipes of 0.7.0 are back, with their tests and known issues.

## What stays

| New command or setting | Why |
|---|---|
| `recover --trust-disks` | It ends the wait for a dead voter after a power cut |
| `watch-writes --sectors` and `--only` | The service now keeps the journal of changed files by default. The first option turns the earlier record of sectors on, and the second limits what it traces |
| The console's pages of jobs and of the audit record, and its states of hosts | They came with the fixes of the console's faults, and show only what the API already gave |

## Level 7 and level 8

That work had gone on changing level 7, as if it were unreleased, so a store of 0.7.0 would not have opened. Each test of the level that 0.7.0 lacks now asks for level 8. The released golden log of level 7 is back, and a store
that 0.7.0 wrote is among the fixtures.

The search for other changes compared the two trees' numbered fields, magic numbers, methods and the order of all fields on the wire. It found one more: `status` asked any leader of level 7 a new question, which went with the notes above.
The collection's methods and its bookmark already had new versions, and the hosts' new cache files have magic numbers of their own.
