# Cairn's bitmaps get in the way of internal snapshots and of some migrations

Open.

**Found by** an independent test of virtual machines, by a model.

**How it shows.** QEMU refuses to go back to an internal snapshot. With the migration capability `dirty-bitmaps`, QEMU 7.2 can't resume a guest whose migration is taken back, and crashes in post-copy if it has two disks.

**Cause.** These are QEMU's answers to any bitmap. It refused `loadvm` even for one that was disabled, empty and not persistent.

**Why there is no fix.** A backup can skip blocks only if a bitmap has stood on the disk since the last one. Cairn isn't running when someone reverts or migrates, and QEMU has no hook that would call it.

| Option | Why not |
|---|---|
| No bitmaps | Every backup would read every disk in full |
| Bitmaps that aren't persistent | Every restart would cost a full read, and the refusal stays |
| Leave them out of migrations with `block-bitmap-mapping` | That setting ends with its QEMU, and a persistent bitmap doesn't. It lists what is sent, so it would also drop the bitmaps that other programs add later |

`cairn vm drop-bitmaps` removes them beforehand.

**Test.** The scripts `bitmap-blocks-internal-snapshot`, `bitmap-keeps-guest-from-resuming` and `bitmaps-crash-postcopy-migration` expect the failures.
