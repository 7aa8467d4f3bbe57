# A guest is more than its disks

## The problem

An independent test, by a model, found four parts of a guest that were dropped or kept without a word: its TPM, its disks' encryption, their sharing, and its saved memory.
The rule is now that each part is saved or named with exit 3, and that a restore names each part that it drops or changes.

## Finding the TPM's state

| Option | Verdict |
|---|---|
| Ask `swtpm` for it over its control socket | That socket is QEMU's, and a stopped guest has no `swtpm` |
| Read the command line of `swtpm` | It needs a running guest, and a restore has none |
| Assume `/var/lib/libvirt/swtpm`, or the user's own folder | It is wrong for another user's session and for other builds, and a wrong folder looks like a guest that has never run |
| **Have libvirt print the command line of an empty guest** | Chosen. It names the folder of the guests' private folders, and `swtpm` lies beside that |

Only the permanent state is saved, since a restored guest boots afresh. It is read until two readings agree, just before the freeze. It is cut as a stream, whose chunks are private to the host.
A missing file counts as "never started" only if the guest is off and the folder of all TPMs is in sight. Under `--qmp` the admin starts `swtpm`, so the TPM is a flaw until it is skipped.

## Giving it back

libvirt 9.0 has no way to name the state in a definition, so the restore writes into libvirt's folder. It never replaces a state there, which may have newer keys, and exits 3 if that differs. So most rollbacks on the same hypervisor exit 3.
It never writes to a path that the snapshot names, since the admin may be restoring the snapshot of a host that was broken into. The `<source>` of later releases of libvirt has only a unit test.

## Saved memory

| Option | Verdict |
|---|---|
| Only say `--force-boot` in the guide | A script that defines and starts the guest still runs it on the old disk |
| Discard the memory | It may hold the only copy of something, and the restore may be meant for a look at the files |
| Refuse the restore | That blocks such a look, and a restore that takes hours can't begin |
| Give the guest a new UUID | It loses its series and its TPM |
| **Restore everything, but withhold the definition's name** | Chosen. The usual next command fails, and the restore says why |

If libvirt doesn't answer, the restore does the same. Only a machine without `virsh` counts as having no such memory. `cairn dump` and `serve-nbd` don't know what their bytes are for, so there the guide's commands discard the memory.

Memory itself stays unsaved and is no flaw. A sleeping guest's disks are as sound as a running one's, and every backup would otherwise exit 3.

## The definition for the next start

A running guest has two definitions, and a disk may be in either alone. A disk of the next one, whose image the guest doesn't run from, is read as a stopped guest's is.

| Option | Verdict |
|---|---|
| Name it with exit 3 | That is an alarm on every night until the guest restarts |
| Save the next definition in place of the present one | It lacks the disks that were attached with `--live` |
| Save both | The restore would have to fit both, and the admin to choose |
| **Add its `<disk>` to the saved definition, without its address and boot order** | Chosen. One that is to take another's target is saved as `DISK-next`, and isn't added |

## State that has gone

The UEFI variables, a writable firmware and the TPM are parts of the snapshot, like the disks, so their going is a loss. A disk's loss ends when as much data is back. Theirs doesn't,
since libvirt makes a new file of the same size at the next start. One that can't be read keeps its former size, so a night out of sight is only a flaw. A TPM that is deleted and made again between two backups isn't noticed.
A kernel holds no state, and leaves the definition at the end of each installation, so its going is no loss.

## Encryption

Encrypting the restored disk would need the secret, which a lost hypervisor takes with it. So the disk comes back in the clear, with exit 3. From level 7 the record says which disks QEMU decrypted, which also covers guests without a definition.
