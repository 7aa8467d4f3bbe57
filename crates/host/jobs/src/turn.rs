//! Keeps two runs of one job apart. One's `after` would undo the other's `before`, while that is still reading.

use std::{
    fs::{DirBuilder, File, TryLockError},
    io,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_sys::Lockable;

use crate::{Listener, Notice};

const POLL: Duration = Duration::from_millis(100);

/// Waits until no other run has the job. Its lock lies in the first of the folders that can be written, and a full
/// disk is no reason not to back up.
pub async fn wait(job: &str, folders: [PathBuf; 2], listener: &dyn Listener) -> Option<Lockable> {
    let mut has_waited = false;
    loop {
        let Some(turn) = folders.iter().find_map(|folder| try_for(job, &folder.join("locks")).ok()) else {
            listener.hear(Notice::Unlocked { job: job.into(), folder: folders[0].clone() });
            return None;
        };
        if turn.is_some() {
            return turn;
        }
        if !std::mem::replace(&mut has_waited, true) {
            listener.hear(Notice::WaitsForOtherRun { job: job.into() });
        }
        tokio::time::sleep(POLL).await;
    }
}

/// For work of which only one may run on a host. `None` while another process has the lock.
pub fn lock_alone(work: &str, state_dir: &Path) -> io::Result<Option<Lockable>> {
    // No job's name begins with a dot.
    try_for(&format!(".{work}"), &state_dir.join("locks"))
}

/// `None` while another run has it.
pub fn try_for(job: &str, locks: &Path) -> io::Result<Option<Lockable>> {
    DirBuilder::new().recursive(true).mode(0o700).create(locks)?;
    let file = Lockable::from(File::options().append(true).create(true).mode(0o600).open(locks.join(job))?);
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(cause)) => Err(cause),
    }
}
