# `--marked-only` aborted on a disk of 4 GiB

**Found by** an independent test of virtual machines, by a model.

**How it showed.** The backup panicked before it read anything.

**Cause.** It asked for the whole disk's map in one request, whose length has 32 bits.

**Fix.** The client asks for 1 GiB at a time.

**Test.** `images::only_the_marked_blocks_of_a_disk_of_over_4_gib_are_read`.
