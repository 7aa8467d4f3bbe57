//! Asks whether a file is open for writing. The kernel tells that by refusing a lease to read.

use std::{
    io,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    sync::{OnceLock, mpsc},
    thread,
};

use rustix::{
    io::Errno,
    process::geteuid,
    thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities, set_keep_capabilities},
};

type Question = (OwnedFd, mpsc::Sender<io::Result<bool>>);

/// Leads to the thread of [`keep_right_to_lease`].
static DEPUTY: OnceLock<mpsc::Sender<Question>> = OnceLock::new();

/// Whether any descriptor or mapping can write to a file, which is open for reading. An error means that it can't be told, as
/// when the caller is neither root nor the file's owner.
pub fn has_writers(file: OwnedFd) -> io::Result<bool> {
    match (ask(file.as_fd()), DEPUTY.get()) {
        (Err(cause), Some(deputy)) if cause.kind() == io::ErrorKind::PermissionDenied => {
            let (tell, answer) = mpsc::channel();
            deputy.send((file, tell)).map_err(io::Error::other)?;
            answer.recv().map_err(io::Error::other)?
        }
        (Err(cause), None) if cause.kind() == io::ErrorKind::PermissionDenied && geteuid().is_root() => {
            ask_as_owner(file.as_fd())
        }
        (answer, _) => answer,
    }
}

fn ask(file: BorrowedFd) -> io::Result<bool> {
    const F_SETSIG: libc::c_int = 10;
    // SAFETY: the descriptor is open, and the arguments are integers.
    let control = |command, value: libc::c_int| match unsafe { libc::fcntl(file.as_raw_fd(), command, value) }
    {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    };
    // Whoever opens the file meanwhile has its lease's holder signalled, and the usual signal would end this process.
    control(F_SETSIG, libc::SIGURG)?;
    match control(libc::F_SETLEASE, libc::F_RDLCK) {
        Ok(()) => {
            // Closing the file gives the lease up too.
            let _ = control(libc::F_SETLEASE, libc::F_UNLCK);
            Ok(false)
        }
        Err(cause) if Errno::from_io_error(&cause) == Some(Errno::AGAIN) => Ok(true),
        Err(cause) => Err(cause),
    }
}

/// Root in a container usually lacks `CAP_LEASE`, which a file's owner doesn't need.
fn ask_as_owner(file: BorrowedFd) -> io::Result<bool> {
    let (owner, before) = (rustix::fs::fstat(file)?.st_uid, capabilities(None)?);
    // SAFETY: the argument is an integer. The call changes only this thread, and if it fails, the question is refused again.
    let own = unsafe { libc::setfsuid(owner) };
    let answer = ask(file);
    // SAFETY: as above. A thread may always go back to its effective id.
    unsafe { libc::setfsuid(own as libc::uid_t) };
    set_capabilities(None, before)?;
    answer
}

/// Lets [`has_writers`] answer for any file that the process can open, after `leave_root` has given it another user's ids.
///
/// Linux keeps capabilities for each thread. So one thread keeps `CAP_LEASE` and no other, and does nothing but ask.
pub fn keep_right_to_lease(leave_root: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let ((deputy, questions), (tell, told), (go_on, has_left)) =
        (mpsc::channel::<Question>(), mpsc::channel(), mpsc::channel());
    thread::Builder::new().name("leases".into()).spawn(move || {
        let _ = tell.send(set_keep_capabilities(true));
        let Ok(()) = has_left.recv() else { return };
        let narrowed = capabilities(None).and_then(|all| {
            let lease = all.permitted & CapabilitySet::LEASE;
            let inheritable = CapabilitySet::empty();
            set_capabilities(None, CapabilitySets { effective: lease, permitted: lease, inheritable })
        });
        if tell.send(narrowed).is_ok() && narrowed.is_ok() {
            for (file, tell) in questions {
                let answer = ask(file.as_fd());
                drop(file);
                let _ = tell.send(answer);
            }
        }
    })?;
    told.recv().map_err(io::Error::other)??;
    leave_root()?;
    go_on.send(()).map_err(io::Error::other)?;
    told.recv().map_err(io::Error::other)??;
    DEPUTY.get_or_init(|| deputy);
    Ok(())
}

#[test]
fn a_refused_question_is_not_a_no() -> io::Result<()> {
    let path = std::env::temp_dir().join(format!("cairn-writers-{}", std::process::id()));
    let writer = std::fs::File::create(&path)?;
    let reader = std::fs::File::open(&path)?;
    std::fs::remove_file(path)?;
    if std::os::unix::fs::fchown(&writer, Some(33), None).is_err() {
        eprintln!("skipped: only root can make another user's files");
        return Ok(());
    }
    let ask_without = |dropped| {
        let sets = capabilities(None)?;
        set_capabilities(None, CapabilitySets { effective: sets.effective - dropped, ..sets })?;
        has_writers(reader.try_clone()?.into())
    };
    assert!(ask_without(CapabilitySet::LEASE)?);
    drop(writer);
    assert!(!ask_without(CapabilitySet::LEASE)?);
    assert!(ask_without(CapabilitySet::LEASE | CapabilitySet::SETUID).is_err());
    Ok(())
}
