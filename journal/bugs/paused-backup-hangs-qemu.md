# A paused backup hung its guest

**How it showed.** While a backup was stopped by a signal, `virsh suspend` hung until the backup went on. An independent test, by a model, found it.

**Cause.** Before a pause, QEMU's main loop waits for all requests to end. An NBD request ends only once its client has taken the reply.

**Fix.** The backup reads through its keeper, which takes every reply at once. It holds no more than the backup has asked for. The cost is a second passage through a socket.

**Test.** `a_paused_backup_holds_up_no_pause_of_its_guest`, in `crates/cairn/tests/vm/faults.rs`.
