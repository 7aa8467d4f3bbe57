# A guest for tests on real volumes

The machines that run the tests may have no device-mapper, no ZFS, no KVM and no systemd of their own. So LVM was tested with scripts in place of its tools, and
[eight bugs](volume-snapshots.md) got past them. `dev/guest` boots Debian under QEMU instead.

| Choice | Why | Not chosen |
|---|---|---|
| Emulation alone | It behaves the same on every machine | KVM where there is one: tests would pass there on timing that CI doesn't have |
| Debian's kernel, initramfs, udev and systemd | The worst bug lay in the boot, and another in how a unit is killed | A small init of our own, which boots sooner and shows neither |
| Tests in Rust, outside, that send scripts over a serial port | A test reads from top to bottom across a power cut | One script inside that runs again at each boot, and must find its place |
| The cluster outside | It runs at full speed, and outlives the guest | A node in the guest |
| A power cut kills QEMU | Nothing in the guest gets a say, and it works while every disk is frozen | The kernel's SysRq |
| An image named by its recipe's hash | A stale one is never used. The agent is fetched at each boot, so it can change without a build | A version to raise by hand |

The image's build took 175 s on eight busy cores, with 600 s of CPU time. Its root holds 687 MB.

No test there waits for a fixed time or asserts a speed. To kill `lvcreate` in its narrow moment, a test delays the writes of LVM's metadata, pauses the process once the volume is suspended, and checks that it still is.
The first try paused it with SIGSTOP, and the kernel hung it up as soon as its parent was killed. It is now paused by a cgroup.

## What emulation costs

The guests took two thirds of the slots of a full run of the tests. Half of QEMU's time goes into finding and making translations, and a third into running them.

These are QEMU's processor seconds for a boot, the installing of Cairn, a reload of systemd, three commands of LVM and 53 short programs. Each was run once on a busy machine, and repeats differed by about a tenth.

| Setting | Boot | All | Kept |
|---|---|---|---|
| As before, with a thread for each of two processors | 64 | 95 | |
| Both processors on one thread | 63 | 86 | Yes, [against hangs](bugs/emulator-hangs-at-boot.md). On an idle machine a boot then takes longer |
| `norandmaps` alone, so that each run of a program finds the last one's translations | 51 | 71 | Yes |
| That with one processor | 47 | 65 | No. The record of writes must be tried with a trace from each of several |
| That on one thread, without AppArmor, audit and the zeroing of new memory | 43 to 53 | 56 to 67 | Yes, but for AppArmor, whose place SELinux took |
| Also without unused drivers and units, such as `systemd-logind` | 39 | 48 | Yes |
| Huge pages for QEMU's heap, another chipset, other copying loops in the kernel, or no watchdog | | | No. None gained more than the noise |

A test of the databases is still five boots and seven backups in a row. Halving each would repeat its making of the databases and its first backup, which are a quarter of it.
