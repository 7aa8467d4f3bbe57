# The audit crashed as it detached a thread

**Found by** the release check's load on 51 nodes, once, on a machine with twenty times as many runnable threads as cores.

**How it showed.** `cairn-audit` died of SIGSEGV while all nodes were being restarted.

**Cause.** The relays started two threads for each connection, and dropped their handles. The kernel's report shows the faulting read just after the exchange in glibc's `pthread_detach`.
A thread that ends between those two instructions frees the stack which holds its own descriptor.

**Fix.** The relays keep the handles, and join the threads that have ended. The race is too narrow for a test.
