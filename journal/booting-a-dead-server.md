# Booting a dead server

This was built and then taken out again before any release. The entry describes it as it was.

**The problem.** A restore of `/` gave back the files, but `fstab`, the boot loader and the initramfs name partitions, arrays
and file systems by ids that died with the disks.

| Option | Why not |
|---|---|
| Save the tools' listings, for a person to read | It leaves dozens of commands to be derived under stress |
| A stored layout, and a command that applies it | It needs a format, and can't be edited for other disks |
| Rewrite the ids in the restored files | They are also in the initramfs, and in any program's settings |
| Save a shell script that makes the same layout with the same ids | Chosen |

The script is an ordinary file in the snapshot, so it needs no format level. It is written from the mounts downwards, which
leaves out the disks of a hypervisor's guests. It refuses any disk that has a signature, and names whatever it can't make.
LUKS gets its old id and a new passphrase, since a saved header would let whoever reads the backup attack the old one.

The test runs the manual's own commands in the emulated machine, on GPT, two mirrors, LVM, ext4, XFS and swap. Btrfs, LUKS,
thin volumes and UEFI have not been tried.
