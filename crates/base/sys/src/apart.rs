//! Makes a call in a task that can be left behind.
//!
//! Once a FUSE server has taken a request, not even SIGKILL ends the wait for its answer, and a process with such a thread
//! never exits. So a thread hands such calls to a *deputy*: a process of its own that shares our memory and descriptors, so
//! that nothing is copied. It also shares that thread's thread-locals, so the two take turns and never work at once.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    ffi::{c_int, c_void},
    mem::ManuallyDrop,
    panic::{self, AssertUnwindSafe},
    ptr,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicPtr, AtomicU32, Ordering::SeqCst},
    },
};

use rustix::{
    process::{Pid, Signal, getpid, getppid, kill_process, set_parent_process_death_signal},
    thread::futex,
};

use crate::{lock, probe};

/// Only the pages that are used take memory. It is enough for a panic.
const STACK_BYTES: usize = 256 << 10;

/// A deputy's states. The kernel writes zero when it ends, however that comes.
const IDLE: u32 = 1;
const BUSY: u32 = 2;
const DISMISSED: u32 = 3;

/// Those that haven't been reaped, by their ids.
type Deputies = BTreeMap<libc::pid_t, Arc<Desk>>;

/// No deputy takes this lock. Once the process is about to exit, it is never given back.
fn deputies() -> MutexGuard<'static, Deputies> {
    static DEPUTIES: Mutex<Deputies> = Mutex::new(BTreeMap::new());
    DEPUTIES.lock().unwrap_or_else(PoisonError::into_inner)
}

thread_local!(static DEPUTY: RefCell<Option<Deputy>> = const { RefCell::new(None) });

struct Deputy {
    pid: libc::pid_t,
    desk: Arc<Desk>,
    _stack: Vec<u8>,
}

struct Desk {
    owner: Pid,
    state: AtomicU32,
    /// While it is busy, a pointer to a `&mut dyn FnMut()`.
    work: AtomicPtr<c_void>,
}

/// `call` should do little but make a system call. If no deputy can be had, this thread makes it.
pub fn call_apart<T>(call: impl FnOnce() -> T) -> T {
    let (mut call, mut outcome) = (Some(call), None);
    let _ = DEPUTY.try_with(|deputy| {
        // Otherwise this is the deputy.
        let Ok(mut deputy) = deputy.try_borrow_mut() else { return };
        let mut work = || outcome = call.take().map(|call| panic::catch_unwind(AssertUnwindSafe(call)));
        without_signals(|| {
            *deputy = deputy.take().or_else(Deputy::start);
            deputy.iter().for_each(|deputy| deputy.run(&mut work));
        });
        if call.is_some() {
            // If the deputy was dismissed for the exit, this thread must not hold that up by making the call.
            drop(deputies());
        }
    });
    match (outcome, call) {
        (Some(outcome), _) => outcome.unwrap_or_else(|cause| panic::resume_unwind(cause)),
        (None, Some(call)) => call(),
        // It was killed at work, and what it left in our memory can't be trusted. Whoever did that meant this process.
        (None, None) => {
            let _ = kill_process(getpid(), Signal::KILL);
            std::process::abort()
        }
    }
}

/// A handler would use the thread's thread-locals out of turn. A deputy keeps the mask that it starts with.
fn without_signals(work: impl FnOnce()) {
    // SAFETY: zeros are a valid `sigset_t`, and the calls write only to these two.
    unsafe {
        let (mut all, mut before) = (std::mem::zeroed(), std::mem::zeroed());
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_SETMASK, &all, &mut before);
        work();
        libc::pthread_sigmask(libc::SIG_SETMASK, &before, ptr::null_mut());
    }
}

impl Deputy {
    fn start() -> Option<Self> {
        let desk = Arc::new(Desk { owner: getpid(), state: IDLE.into(), work: AtomicPtr::default() });
        let mut stack = Vec::<u8>::with_capacity(STACK_BYTES);
        let top = stack.spare_capacity_mut().as_mut_ptr_range().end.map_addr(|address| address & !15);
        let flags = libc::CLONE_VM | libc::CLONE_FILES | libc::CLONE_CHILD_CLEARTID;
        let (argument, none) = (Arc::as_ptr(&desk).cast_mut().cast(), ptr::null_mut::<c_void>());
        let mut deputies = deputies();
        // SAFETY: its stack and its desk are freed only after it has ended.
        let pid = unsafe { libc::clone(serve, top.cast(), flags, argument, none, none, desk.state.as_ptr()) };
        (pid > 0).then(|| {
            deputies.insert(pid, desk.clone());
            Self { pid, desk, _stack: stack }
        })
    }

    /// Returns once the work is done, or the deputy has ended.
    fn run(&self, mut work: &mut dyn FnMut()) {
        self.desk.work.store((&raw mut work).cast(), SeqCst);
        self.desk.pass(IDLE, BUSY);
        self.desk.wait_while(BUSY);
    }
}

impl Drop for Deputy {
    fn drop(&mut self) {
        let mut deputies = deputies();
        dismiss(self.pid, &self.desk);
        deputies.remove(&self.pid);
    }
}

/// Ends and reaps a deputy, unless it is at work. Hold [`deputies`] meanwhile, so that its id is reaped only once.
fn dismiss(pid: libc::pid_t, desk: &Desk) {
    if desk.state.compare_exchange(IDLE, DISMISSED, SeqCst, SeqCst) != Err(BUSY) {
        // SAFETY: they are given no pointer, and the id is that of our child. The signal also ends one that is stopped.
        without_signals(|| unsafe {
            libc::kill(pid, libc::SIGKILL);
            libc::waitpid(pid, ptr::null_mut(), libc::__WCLONE);
        });
    }
}

/// These run out of turn. `rustix` makes its calls without the C library, and so leaves `errno` alone.
impl Desk {
    fn pass(&self, from: u32, to: u32) {
        if self.state.compare_exchange(from, to, SeqCst, SeqCst).is_ok() {
            // The kernel's own waking doesn't reach a private futex.
            let _ = futex::wake(&self.state, futex::Flags::empty(), 2);
        }
    }

    /// Returns the next state.
    fn wait_while(&self, state: u32) -> u32 {
        loop {
            match self.state.load(SeqCst) {
                now if now != state => return now,
                _ => _ = futex::wait(&self.state, futex::Flags::empty(), state, None),
            }
        }
    }
}

extern "C" fn serve(desk: *mut c_void) -> c_int {
    // SAFETY: see `Deputy::start`.
    let desk = unsafe { &*desk.cast::<Desk>() };
    if set_parent_process_death_signal(Some(Signal::KILL)).is_ok() && getppid() == Some(desk.owner) {
        while desk.wait_while(IDLE) == BUSY {
            // SAFETY: `Deputy::run` has stored it, and waits for as long as the state is `BUSY`.
            unsafe { (*desk.work.load(SeqCst).cast::<&mut dyn FnMut()>())() };
            desk.pass(BUSY, IDLE);
        }
    }
    0
}

/// The process must exit straight afterwards. This reaps the idle deputies. One that outlives the process keeps all its descriptors
/// open, so it lets go of those that others may be waiting for: its locks, its output, and whatever else it inherited.
pub fn leave_calls_behind() {
    // The exit would drop this one, and wait for the lock.
    drop(DEPUTY.take());
    let deputies = ManuallyDrop::new(deputies());
    deputies.iter().for_each(|(&pid, desk)| dismiss(pid, desk));
    if !deputies.is_empty() {
        for &descriptor in lock::descriptors().iter() {
            // SAFETY: it is open for as long as it is listed.
            unsafe { libc::flock(descriptor, libc::LOCK_UN) };
        }
        probe::close_inherited();
    }
}

#[test]
fn a_call_is_made_by_another_process_with_our_memory_and_descriptors() {
    use std::io::{Read, Write};

    let (pid, inner, pipe) =
        call_apart(|| (std::process::id(), call_apart(std::process::id), std::io::pipe()));
    assert!(pid != std::process::id() && inner == pid);
    let ((mut reader, mut writer), mut read) = (pipe.unwrap(), [0; 4]);
    writer.write_all(b"mail").unwrap();
    call_apart(|| reader.read_exact(&mut read)).unwrap();
    assert_eq!(read, *b"mail");
    assert!(panic::catch_unwind(|| call_apart(|| panic::resume_unwind(Box::new(())))).is_err());
}

#[test]
fn a_deputy_ends_with_its_thread_and_one_that_is_killed_while_idle_is_done_without() {
    let is_there = |pid: Pid| rustix::process::test_kill_process(pid).is_ok();
    assert!(!is_there(std::thread::spawn(|| call_apart(getpid)).join().unwrap()));
    let deputy = call_apart(getpid);
    assert!(deputy != getpid() && is_there(deputy));
    kill_process(deputy, Signal::KILL).unwrap();
    DEPUTY.with_borrow(|deputy| deputy.as_ref().unwrap().desk.wait_while(IDLE));
    assert_eq!(call_apart(getpid), getpid());
}

#[test]
fn a_process_that_exits_leaves_no_idle_deputy() {
    const NAME: &str = "apart::a_process_that_exits_leaves_no_idle_deputy";
    const IS_CHILD: &str = "CAIRN_TEST_EXITS";
    if std::env::var_os(IS_CHILD).is_some() {
        let (send, deputy) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            send.send(call_apart(getpid)).unwrap();
            loop {
                std::thread::park();
            }
        });
        let deputies = [deputy.recv().unwrap(), call_apart(getpid)];
        leave_calls_behind();
        let left = deputies.iter().filter(|&&pid| rustix::process::test_kill_process(pid).is_ok());
        std::process::exit(10 + left.count() as i32);
    }
    let mut child = std::process::Command::new(std::env::current_exe().unwrap());
    assert_eq!(child.args(["--exact", NAME]).env(IS_CHILD, "").output().unwrap().status.code(), Some(10));
}
