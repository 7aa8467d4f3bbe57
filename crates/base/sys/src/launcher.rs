//! Starts programs from a thread that has descriptors of its own.
//!
//! A new process gets a copy of each descriptor, and closes it before its program runs. Closing a file of a FUSE mount waits
//! for the server. So once a backup has been left stuck in such a file, no thread that shares its descriptors can start anything.

use std::{
    io,
    os::fd::{BorrowedFd, OwnedFd},
    process::{Child, Command, Output, Stdio},
    sync::{Mutex, OnceLock, PoisonError, mpsc},
    thread,
};

use rustix::io::Errno;

use crate::passing;

type Work = Box<dyn FnOnce() + Send>;

struct Launcher {
    queue: mpsc::Sender<Work>,
    /// Both ends have the same numbers for all threads. Its lock keeps each program's streams together.
    sending: Mutex<OwnedFd>,
    receiving: OwnedFd,
}

static LAUNCHER: OnceLock<Launcher> = OnceLock::new();

/// The thread keeps a copy of each descriptor that is open now. So call this early, but after any pipe has been made that a
/// signal handler writes to. Until it has succeeded, each thread starts its own programs.
pub fn start() -> io::Result<()> {
    let ((queue, waiting), (tell, started)) = (mpsc::channel::<Work>(), mpsc::channel());
    let (sending, receiving) = passing::pair()?;
    thread::Builder::new().name("launcher".into()).spawn(move || {
        // SAFETY: apart from the sockets, which are never closed, no descriptor is used by both this thread and another.
        let unshared = unsafe { libc::unshare(libc::CLONE_FILES) };
        let _ = tell.send(if unshared == 0 { Ok(()) } else { Err(io::Error::last_os_error()) });
        waiting.into_iter().for_each(|work| work());
    })?;
    started.recv().map_err(io::Error::other)??;
    LAUNCHER.get_or_init(|| Launcher { queue, sending: sending.into(), receiving });
    Ok(())
}

/// Gives the program these as its standard input, output and error. `command` itself may only inherit a stream, or have
/// `/dev/null` for it.
pub fn spawn(mut command: Command, streams: [Option<BorrowedFd>; 3]) -> io::Result<Child> {
    let setters: [fn(&mut Command, Stdio) -> &mut Command; 3] =
        [Command::stdin, Command::stdout, Command::stderr];
    let Some(launcher) = LAUNCHER.get() else {
        for (set, stream) in setters.into_iter().zip(streams).filter_map(|(set, stream)| Some((set, stream?)))
        {
            set(&mut command, stream.try_clone_to_owned()?.into());
        }
        return command.spawn();
    };
    let sending = launcher.sending.lock().unwrap_or_else(PoisonError::into_inner);
    let sent = streams.map(|stream| stream.map(|stream| passing::send(&*sending, &[0], Some(stream))));
    on_launcher(move || {
        // All that was sent is taken, whatever fails, so that none is left for the next program.
        let receive = |()| passing::receive::<1>(&launcher.receiving)?.1.ok_or(Errno::MFILE);
        for (set, stream) in setters.into_iter().zip(sent.map(|sent| sent.map(|sent| sent.and_then(receive))))
        {
            if let Some(stream) = stream {
                set(&mut command, stream?.into());
            }
        }
        command.spawn()
    })
}

/// As [`Command::output`], for a program that ends soon. `command` has no streams of its own.
pub fn output(mut command: Command) -> io::Result<Output> {
    on_launcher(move || command.output())
}

fn on_launcher<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    let Some(launcher) = LAUNCHER.get() else { return work() };
    let (tell, done) = mpsc::channel();
    let _ = launcher.queue.send(Box::new(move || _ = tell.send(work())));
    done.recv().map_err(io::Error::other)?
}
