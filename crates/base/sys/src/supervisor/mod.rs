//! Splits a process into a supervisor and a worker, so that the worker can be abandoned.
//!
//! # Rule 48: A stuck backup blocks no other process
//!
//! Once a FUSE server has taken a request, not even SIGKILL ends the wait for its answer. A process with such a thread never
//! exits, and keeps all its descriptors. So whatever others may wait for belongs to the supervisor, which touches no file
//! of a backup: the process id, the exit status, the pipes of the output, and the locks.

mod relay;
mod serving;

use std::{
    fs::{self, TryLockError},
    io,
    os::fd::{BorrowedFd, FromRawFd, OwnedFd, RawFd},
    ptr,
    sync::{Mutex, OnceLock, PoisonError},
};

use rustix::{
    io::Errno,
    process::{Pid, Signal, getpid, getppid, set_parent_process_death_signal},
};

use self::{relay::Relay, serving::Supervisor};
use crate::passing;

/// The worker's line to its supervisor.
static LINE: OnceLock<Mutex<OwnedFd>> = OnceLock::new();

/// A request is one of these and a number. Its answer is an `errno`, or zero.
#[derive(Clone, Copy)]
enum Request {
    /// Locks the file that is passed along. The number is the worker's descriptor of it.
    Lock,
    Unlock,
    /// Has the supervisor call the function that it was given.
    Call,
    /// The number is the exit status.
    Exit,
}

/// Returns only in the worker, and fails if there can't be one. Call it before any other thread is started.
///
/// The supervisor passes SIGINT, SIGTERM and SIGHUP on, and any other signal that ends it kills the worker. It runs `on_call` for
/// each [`call_supervisor`].
pub fn supervise(on_call: fn()) -> io::Result<()> {
    let (line, workers_line) = passing::pair()?;
    let (relays, locks, supervisor) = (Relay::of_output()?, inherited_locks(), getpid());
    // SAFETY: zeros are a valid `sigset_t`, the calls write only to these two, and nothing else owns the new descriptor.
    let (signals, mask_before) = unsafe {
        let (mut set, mut before) = (std::mem::zeroed(), std::mem::zeroed());
        libc::sigemptyset(&mut set);
        for signal in [libc::SIGINT, libc::SIGTERM, libc::SIGHUP, libc::SIGCHLD] {
            libc::sigaddset(&mut set, signal);
        }
        let signals = libc::signalfd(-1, &set, libc::SFD_CLOEXEC);
        if signals < 0 {
            return Err(io::Error::last_os_error());
        }
        // A caller that ignores its children's ends would pass that on, and the worker's status would be lost.
        libc::signal(libc::SIGCHLD, libc::SIG_DFL);
        libc::pthread_sigmask(libc::SIG_BLOCK, &set, &mut before);
        (OwnedFd::from_raw_fd(signals), before)
    };
    // SAFETY: there is no other thread, whose locks the child could find taken.
    let forked = match unsafe { libc::fork() } {
        0 => Ok(()),
        -1 => Err(io::Error::last_os_error()),
        worker => {
            drop(workers_line);
            let worker = Pid::from_raw(worker).expect("it is positive");
            let relays = relays.into_iter().map(|(relay, _)| relay).collect();
            Supervisor::new(worker, line, signals, relays, on_call).serve()
        }
    };
    // SAFETY: the call only reads the mask.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &mask_before, ptr::null_mut()) };
    forked?;
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if getppid() != Some(supervisor) {
        std::process::exit(1);
    }
    relays.iter().try_for_each(|(relay, inlet)| relay.redirect_into(inlet))?;
    for descriptor in locks {
        // SAFETY: nothing in this process owns an inherited descriptor.
        unsafe { libc::close(descriptor) };
    }
    LINE.get_or_init(|| Mutex::new(workers_line));
    Ok(())
}

/// The descriptors that came with a lock, as under `flock(1)`.
pub fn inherited_locks() -> Vec<RawFd> {
    let holds_lock = |entry: fs::DirEntry| {
        let descriptor = entry.file_name().to_str()?.parse().ok().filter(|&descriptor| descriptor > 2)?;
        fs::read_to_string(entry.path()).ok()?.contains("\nlock:").then_some(descriptor)
    };
    fs::read_dir("/proc/self/fdinfo").into_iter().flatten().flatten().filter_map(holds_lock).collect()
}

/// For what only the original process may do. `false` if this process has no supervisor.
pub fn call_supervisor() -> bool {
    ask(Request::Call, 0, None).is_some()
}

/// The process must exit straight afterwards. Its supervisor exits with `status`, even if this process can't.
pub fn dismiss_supervisor(status: u8) {
    if LINE.get().is_some() {
        // Whoever writes to our input mustn't wait for a worker that is stuck.
        crate::probe::close_inherited();
        ask(Request::Exit, status.into(), None);
    }
}

/// `None` if this process has no supervisor.
pub(crate) fn try_lock(file: BorrowedFd, number: RawFd) -> Option<Result<(), TryLockError>> {
    Some(ask(Request::Lock, number, Some(file))?.map_err(|cause| match cause {
        Errno::WOULDBLOCK => TryLockError::WouldBlock,
        cause => TryLockError::Error(cause.into()),
    }))
}

pub(crate) fn unlock(number: RawFd) {
    ask(Request::Unlock, number, None);
}

fn ask(request: Request, number: i32, file: Option<BorrowedFd>) -> Option<Result<(), Errno>> {
    let line = LINE.get()?.lock().unwrap_or_else(PoisonError::into_inner);
    let sent = passing::send(&*line, &[&[request as u8][..], &number.to_ne_bytes()].concat(), file);
    Some(sent.and_then(|()| passing::receive(&line)).and_then(|(answer, _)| {
        match i32::from_ne_bytes(answer) {
            0 => Ok(()),
            errno => Err(Errno::from_raw_os_error(errno)),
        }
    }))
}
