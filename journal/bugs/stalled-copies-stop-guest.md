# Paused copies of an export stopped its guest

An independent test, by a model, paused two runs of `nbdcopy` on one export. Another client's read of 4 KiB then waited until they were dropped, a minute later.

**Cause.** All connections share 64 MiB for replies, and a reply keeps its part until its client has read it.

**Fix.** Each connection also has 2 MiB that no other can take. That is 128 MiB more if all 64 are busy. A longer read still waits for the shared room.
Dropping a stalled client sooner would instead fail the reads of a guest whose QEMU had paused briefly.

**Test.** `clients_that_have_stopped_reading_hold_up_no_other`, in `cairn-nbd`.
