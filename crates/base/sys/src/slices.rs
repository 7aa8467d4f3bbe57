//! How long a thread keeps its core at a time.

use std::io;

/// Longer than it takes to pass a few requests on, and a fraction of the usual slice.
const SHORT_NANOSECONDS: u64 = 200_000;

/// Asks for short time slices for this thread, and those that it starts. It gets no larger share of the cores, but when it
/// wakes it needn't wait until a thread that computes has used up its own slice.
///
/// Only speed depends on it. Linux before 6.12 ignores it, and a thread under another policy than the usual one is left alone.
pub fn ask_for_short_slices() {
    let Ok(mut attributes) = attributes() else { return };
    if attributes.sched_policy == libc::SCHED_OTHER as u32 {
        attributes.sched_runtime = SHORT_NANOSECONDS;
        // SAFETY: the kernel only reads the structure, which has its own size in it.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}

fn attributes() -> io::Result<libc::sched_attr> {
    // SAFETY: zeros are a valid `sched_attr`, and the kernel writes no more than the size that it is given.
    unsafe {
        let mut found: libc::sched_attr = std::mem::zeroed();
        match libc::syscall(libc::SYS_sched_getattr, 0, &raw mut found, size_of_val(&found), 0) {
            0 => Ok(found),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

#[test]
fn a_thread_with_short_slices_stays_as_nice_as_it_was() {
    let check = || {
        // SAFETY: it takes integers, and on Linux affects only this thread.
        assert_eq!(unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, 19) }, 0);
        let before = attributes().unwrap();
        ask_for_short_slices();
        let after = attributes().unwrap();
        assert_eq!((after.sched_nice, after.sched_policy), (19, before.sched_policy));
        // An older kernel reports no slice.
        if before.sched_runtime > 0 && before.sched_policy == libc::SCHED_OTHER as u32 {
            assert_eq!(after.sched_runtime, SHORT_NANOSECONDS);
        }
    };
    std::thread::spawn(check).join().unwrap();
}
