# Sealing kept a volume from being unmounted

**How it showed.** An independent test, by a model, mounted an ext4 image that lay on a data volume. The shutdown logged "target is busy" for that volume, which got no seal.

**Cause.** `cairn seal close-each` kept every volume's device open until it was sealed, or for 2 s if it couldn't be. An open loop device keeps its image open, and systemd tries each unmount once.

**Fix.** Only devices of device-mapper and RAID are kept open. A shutdown removes no others that can keep a seal.

**Test.** The first restart in `only_volumes_that_were_unmounted_cleanly_and_left_alone_keep_their_stamps`, in the guest.
