# A command died of SIGSEGV after printing its result

**How it showed.** `cairn check` once printed "no problems found", and then died. An independent test, by a model, traced it, and with a pause planted in glibc made it die in 5 of 30 runs.

**Cause.** glibc's `pthread_detach` marks a thread as detached, and reads its state two instructions later (glibc's bug 19951). If the thread ends in between, and enough others do, its stack is unmapped.
Rust detaches a thread whenever its handle is dropped, and tokio's `shutdown_background` drops all of its handles just as their threads end.

**Fix.** `cairn-sys` defines `pthread_detach` itself. Threads stay joinable, and each call joins those that have ended. With the planted pause the command died in none of 30 runs.

A plainer fix was to leave the process without shutting the runtime down. It would cover only that one place: scoped threads, and every dropped handle in nodes and libraries, detach too.

**Cost.** A thread that has ended keeps its stack until the next detach.

**Test.** `a_thread_whose_handle_is_dropped_is_joined_after_its_end`.
