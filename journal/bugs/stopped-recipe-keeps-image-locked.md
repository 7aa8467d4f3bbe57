# The manual's recipe left an image locked after Ctrl-C

**Found by** an independent test of the clients, by a model.

**How it showed.** `qemu-nbd` kept running, so the guest couldn't start.

**Cause.** Debian's `sh` runs no trap for `EXIT` when a signal ends it.

**Fix.** The recipe turns those signals into an exit.

**Test.** None, as only the manual has changed.
