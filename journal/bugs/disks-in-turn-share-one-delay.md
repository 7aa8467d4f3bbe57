# Disks that took turns at one address got each other's delay

**Found** by an independent test of the mirror, by a model.

**How it showed.** A disk with a delay of seconds got the ten years of the archive that had been mounted before it, and dropped nothing. No release had this.

**Cause.** A push read and wrote the delay under the address, which was the other disk's name until just before the commit.

**Fix.** A push that finds another id reads the delay under that id, and records it only once the address is its own. A new mirror still starts with the address's delay. [That came too late](push-to-swapped-disk-misses-longer-delay.md), and the disk now takes the address first.

**Cost.** Under a schedule all disks at the address get the longest delay, since the ledger can't tell the schedule's from a disk's.

**Test.** `disks_that_take_turns_at_one_address_keep_their_own_delays`.
