//! The supervisor's whole life: one thread, in one loop.

use std::{
    collections::BTreeMap,
    fs,
    os::fd::{AsFd, AsRawFd, OwnedFd},
    time::{Duration, Instant},
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{FlockOperation, Mode, OFlags, fcntl_getfl, flock, open},
    io::{Errno, read},
    process::{Pid, Signal, WaitOptions, getpid, kill_process, waitpid},
};

use super::{Request, relay::Relay};
use crate::passing;

/// A worker that can end does so within moments. It is reaped then, so that its use of resources counts as ours.
const PATIENCE: Duration = Duration::from_secs(2);
/// No signal tells of a worker that is killed while one of its threads is stuck, so its state is read this often.
const GLANCE: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

pub struct Supervisor {
    worker: Pid,
    /// `None` once the worker has closed it.
    line: Option<OwnedFd>,
    signals: OwnedFd,
    relays: Vec<Relay>,
    on_call: fn(),
    /// By the worker's descriptors.
    locks: BTreeMap<i32, OwnedFd>,
    /// How the worker has ended, or is about to, and since when that is known.
    ending: Option<(Ending, Instant)>,
}

#[derive(Clone, Copy)]
enum Ending {
    Exited(i32),
    Killed(i32),
}

impl Supervisor {
    pub fn new(worker: Pid, line: OwnedFd, signals: OwnedFd, relays: Vec<Relay>, on_call: fn()) -> Self {
        Self { worker, line: Some(line), signals, relays, on_call, locks: BTreeMap::new(), ending: None }
    }

    pub fn serve(mut self) -> ! {
        let ending = loop {
            self.attend();
            if let Ok(Some((_, status))) = waitpid(Some(self.worker), WaitOptions::NOHANG) {
                let killed = status.terminating_signal().map(Ending::Killed);
                break killed.unwrap_or(Ending::Exited(status.exit_status().unwrap_or(1)));
            }
            match self.ending {
                Some((ending, since)) if since.elapsed() >= PATIENCE => break ending,
                _ => {}
            }
        };
        self.relays.iter_mut().for_each(|relay| relay.pass_on(false));
        let is_output_lost = self.relays.iter().any(|relay| relay.carries_output && relay.has_failed);
        match ending {
            Ending::Exited(0) if is_output_lost => std::process::exit(1),
            Ending::Exited(status) => std::process::exit(status),
            Ending::Killed(signal) => die_of(signal),
        }
    }

    /// Waits for something to do, and does it.
    fn attend(&mut self) {
        let own = [Some(self.signals.as_fd()), self.line.as_ref().map(AsFd::as_fd)];
        let sources = Vec::from_iter(own.into_iter().chain(self.relays.iter().map(Relay::source)));
        let mut polled =
            Vec::from_iter(sources.iter().flatten().map(|source| PollFd::new(source, PollFlags::IN)));
        let is_quiet = poll(&mut polled, Some(&GLANCE)) == Ok(0);
        let mut events = polled.iter().map(|polled| !polled.revents().is_empty());
        let ready =
            Vec::from_iter(sources.iter().map(|source| source.is_some() && events.next() == Some(true)));
        if ready[0] {
            self.pass_signal_on();
        }
        if ready[1] {
            self.answer();
        }
        for (relay, _) in self.relays.iter_mut().zip(&ready[2..]).filter(|(_, is_ready)| **is_ready) {
            relay.pass_on(true);
        }
        if is_quiet && self.ending.is_none() && self.is_worker_dead() {
            self.ending = Some((Ending::Killed(libc::SIGKILL), Instant::now()));
        }
    }

    fn pass_signal_on(&self) {
        // A `signalfd_siginfo` begins with the signal's number.
        let mut info = [0; size_of::<libc::signalfd_siginfo>()];
        if read(&self.signals, &mut info).is_ok()
            && let Some(signal) =
                Signal::from_named_raw(i32::from_ne_bytes([info[0], info[1], info[2], info[3]]))
            && signal != Signal::CHILD
        {
            let _ = kill_process(self.worker, signal);
        }
    }

    fn answer(&mut self) {
        let Some(line) = self.line.take() else { return };
        let Ok(([kind, number @ ..], file)) = passing::receive::<5>(&line) else { return };
        let (number, mut errno) = (i32::from_ne_bytes(number), 0);
        match [Request::Lock, Request::Unlock, Request::Call, Request::Exit][usize::from(kind)] {
            Request::Lock => errno = self.lock(number, file).err().map_or(0, Errno::raw_os_error),
            Request::Unlock => _ = self.locks.remove(&number),
            Request::Call => (self.on_call)(),
            Request::Exit => self.ending = Some((Ending::Exited(number), Instant::now())),
        }
        let _ = passing::send(&line, &errno.to_ne_bytes(), None);
        self.line = Some(line);
    }

    /// A lock belongs to all copies of a descriptor, so the file is opened anew.
    fn lock(&mut self, number: i32, file: Option<OwnedFd>) -> Result<(), Errno> {
        let file = file.ok_or(Errno::MFILE)?;
        let access = fcntl_getfl(&file)? & OFlags::RWMODE;
        let own =
            open(format!("/proc/self/fd/{}", file.as_raw_fd()), access | OFlags::CLOEXEC, Mode::empty())?;
        flock(&own, FlockOperation::NonBlockingLockExclusive)?;
        self.locks.insert(number, own);
        Ok(())
    }

    /// Its first thread then shows as a zombie, and can't be reaped until the others have ended.
    fn is_worker_dead(&self) -> bool {
        let status =
            fs::read_to_string(format!("/proc/{}/status", self.worker.as_raw_nonzero())).unwrap_or_default();
        status.contains("\nState:\tZ")
            && status.contains(&format!("\nPPid:\t{}\n", getpid().as_raw_nonzero()))
    }
}

/// Our caller then sees what it would have seen without a supervisor.
fn die_of(signal: i32) -> ! {
    // SAFETY: zeros are an empty `sigset_t`, and the calls take no other pointer.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::pthread_sigmask(libc::SIG_SETMASK, &std::mem::zeroed(), std::ptr::null_mut());
        libc::raise(signal);
    }
    std::process::exit(128 + signal)
}
