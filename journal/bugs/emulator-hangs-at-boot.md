# The tests' emulated machine can hang as it boots

**How it showed.** In one full run, one of some 30 boots never answered. Both emulated processors spun for ten minutes, the console was empty, and no disk had been written.

**Cause.** A profile showed QEMU 7.2 delivering exceptions without end. That fits a stale translation of a breakpoint, which the kernel plants while it patches its own code, but that wasn't proved.
Cairn hadn't been installed in that guest yet.

**Fix.** A guest that hasn't written to its root after two minutes is started once more (`dev/guest/src/qemu.rs`). Nothing under test runs that early, so this hides no fault of Cairn's.
Emulating both processors on one thread should remove the race, but would slow the longest tests. A hang later in a guest's life would still fail its test. There is no test, since the hang can't be brought about. It recurred in the next full run, and the second start worked.
