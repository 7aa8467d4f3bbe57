# A block that the guest zeroed during its backup was saved as zeros

**How it showed.** The backup exited 0, and its snapshot had 64 KiB of zeros where the disk had data at the moment. The disk lay on an NBD server that took 300 ms to tell its map of zeros, under QEMU 7.2.
An independent test, by a model, found it. It wasn't seen on local files.

**Cause.** To map a held disk, QEMU looks at the scratch image and then at the live disk. A write can pass between the two looks, though it can't pass a read. Cairn looked twice at the map for that reason. But QEMU also uses the map by itself, once:

| Where | Fix |
|---|---|
| Its NBD server finds the holes of a read's reply | Reads have `NBD_CMD_FLAG_DF` if the server offers that. QEMU then reads without the map |
| The job that fills a [stage](../io-threads.md) skips zeros | A bitmap on the scratch image marks what the guest overwrites during the job, and a second job copies that. Those bytes are in the scratch image by then, so the live disk has no say |

Asking again for the stage's holes would have missed the zeros on a scratch file system that reports no holes.

**Tests.** `a_read_doesnt_rest_on_qemus_map_of_zeros`, in `crates/base/nbd/src/client/tests.rs`, and `a_block_that_is_zeroed_while_qemu_maps_it_is_saved_as_it_was`, in `crates/cairn/tests/vm/faults.rs`.
