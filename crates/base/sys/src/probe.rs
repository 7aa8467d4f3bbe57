//! Finds out whether file systems answer, from a process that can be left behind.
//!
//! A thread wouldn't do. Once a FUSE server has taken a request, not even SIGKILL ends the wait for its answer,
//! and a process with such a thread never exits.

use std::{
    ffi::CString,
    io,
    os::fd::{AsFd, BorrowedFd, RawFd},
    thread,
    time::{Duration, Instant},
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{Mode, OFlags, fstat, fstatfs, openat},
    io::{Errno, retry_on_intr},
    process::{Pid, Signal, WaitOptions, kill_process, waitpid},
};

/// Descriptors that a shell or `flock` hands down have low numbers.
const INHERITED_BELOW: i32 = 1024;

/// Whether all the paths, taken from `directory`, answer in time. An error is an answer too.
pub fn answer(directory: BorrowedFd, paths: &[CString], patience: Duration) -> io::Result<bool> {
    ends_in_time(patience, || {
        for path in paths {
            // This starts an automounter, and `statfs` goes to the server even when all else is cached.
            let open = |flags| openat(directory, path.as_c_str(), flags | OFlags::PATH, Mode::empty());
            if let Ok(opened) = open(OFlags::DIRECTORY).or_else(|_| open(OFlags::empty())) {
                let _ = (fstatfs(&opened), fstat(&opened));
            }
        }
    })
}

/// `calls` must make only system calls.
fn ends_in_time(patience: Duration, calls: impl FnOnce()) -> io::Result<bool> {
    let (reader, writer) = io::pipe()?;
    let locks = crate::lock::descriptors();
    // SAFETY: the child only makes system calls. It takes no lock, allocates nothing and never returns.
    let child = match unsafe { libc::fork() } {
        0 => ask(calls, writer.as_fd(), &locks),
        -1 => return Err(io::Error::last_os_error()),
        child => Pid::from_raw(child).expect("it is positive"),
    };
    drop(locks);
    let deadline = Instant::now() + patience;
    let ready = retry_on_intr(|| {
        let left = Timespec::try_from(deadline.saturating_duration_since(Instant::now()));
        poll(&mut [PollFd::new(&reader, PollFlags::IN)], Some(&left.map_err(|_| Errno::INVAL)?))
    });
    let _ = kill_process(child, Signal::KILL);
    let reap = move || retry_on_intr(|| waitpid(Some(child), WaitOptions::empty()));
    if thread::Builder::new().spawn(reap).is_err() {
        // Tasks are short, and the child counts as one until it is reaped. A server may hold it up for ever, though.
        while matches!(waitpid(Some(child), WaitOptions::NOHANG), Ok(None)) && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
    }
    Ok(ready? > 0)
}

/// For a process that is about to end.
pub(crate) fn close_inherited() {
    for descriptor in 0..INHERITED_BELOW {
        // SAFETY: nothing in this process uses an inherited descriptor again.
        unsafe {
            if libc::fcntl(descriptor, libc::F_GETFD) == 0 {
                libc::close(descriptor);
            }
        }
    }
}

fn ask(calls: impl FnOnce(), done: BorrowedFd, locks: &[RawFd]) -> ! {
    // Whoever reads our output, or waits for a lock that we inherited, must not wait for this process too. Our
    // own descriptors stay, since closing a file waits for its server.
    close_inherited();
    // Nor must the next run of a backup that is killed.
    for &lock in locks {
        // SAFETY: this process never uses or drops their owners.
        unsafe { libc::close(lock) };
    }
    calls();
    let _ = rustix::io::write(done, b"!");
    // SAFETY: it ends the process without running the parent's handlers.
    unsafe { libc::_exit(0) }
}
