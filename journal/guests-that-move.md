# Keeping a backup and a migration apart

## The problem

Three tests showed a backup harming a guest that moves: [its old QEMU](bugs/backup-after-migration-corrupts-live-disk.md) and [its stale definition](bugs/stale-definition-breaks-live-image.md) each broke the live image,
and [a migration during the freeze](bugs/guest-that-migrates-stays-frozen.md) left it frozen for good. The code had trusted image locks, which don't reach other machines on a SAN or on NFS with `nolock`.

The rule is now that Cairn writes to an image only through the QEMU that runs the guest, or where this machine alone has it.

## A running guest

A look at QEMU's state isn't enough by itself, as a migration can end just after it. But a migration fails while the hold stands. So Cairn looks again under the hold, before it exports anything or removes an old bitmap.

The freeze comes before the hold, and needed something else.

| Option | Verdict |
|---|---|
| Warn that the guest may be frozen | It stays frozen |
| Note the freeze in the series, for the next hypervisor's backup | It stays frozen for hours, and for ever if that hypervisor isn't a member |
| Start a job between two empty nodes, which fails a migration as the hold does | The migration fails only at its end, after all memory was sent |
| **Open an empty `vpc` image** | Chosen. QEMU refuses at once to migrate or to save the memory, and refuses the image during a migration, so there is no window |

The guest never sees the image, and its node's name says who is in the way. If it can't be opened, as under `-only-migratable`, the job between two empty nodes takes its place.
Under libvirt the file is put in the guest's private folder, where its socket also lies. That wasn't tried under AppArmor or SELinux.

## A stopped guest

Never writing to a stopped image would be simplest. But a guest that is only ever saved while it is off would then be read whole after each run.
So a bitmap is still added to a file on a local file system that no process has open, unless the machine serves NFS. Elsewhere the parent's bitmap goes on, which marks too much but misses nothing.
