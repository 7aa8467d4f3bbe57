# A backup crashed a guest whose disk had an I/O thread

**How it showed.** Under QEMU 7.2.22, each backup of such a guest ended its QEMU. An independent test, by a model, found it.

**Cause.** That QEMU's NBD server isn't safe beside an I/O thread. A bare client, without Cairn, brought about the last two of these crashes, and neither without the thread.

| Event | Outcome |
|---|---|
| The client hangs up | An assertion in `nbd_blockdev_client_closed` fails |
| The server is stopped with two exports and a client | A corrupt heap, in round 29 |
| The guest is paused while the client reads | An abort, in round 6 |

**Fix.** Under a QEMU before 10.0, no export touches such a disk. QEMU copies the wanted blocks to a file, and that is exported ([io-threads.md](../io-threads.md)).

A first attempt never hung up, and even handed QEMU the client's end of the connection, so that it survived any kill of Cairn. The guest still crashed in one of 15 backups.
Deleting each export first avoids the second crash, but no client can avoid the third.

**Test.** `a_backup_never_crashes_a_guest_with_an_io_thread`, in `crates/cairn/tests/vm/faults.rs`.
