//! Keeps two runs of one job apart. One's `after` would undo the other's `before`, while that is still reading.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_sys::Lockable;
use rustix::{
    io::Errno,
    process::{Pid, test_kill_process},
};

use crate::{Listener, Notice};

const POLL: Duration = Duration::from_millis(100);

/// A job's lock. Its file names the process that holds it.
pub struct Turn(Lockable);

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.set_len(0).ok();
    }
}

/// Waits until no other run has the job. Its lock lies in the first of the folders that can be written, and a full
/// disk is no reason not to back up.
pub async fn wait(job: &str, folders: [PathBuf; 2], listener: &dyn Listener) -> Option<Turn> {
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

/// `None` while another run has it. A run that was killed may have left a process that waits for a FUSE server, and has the
/// file open for as long. Then another file takes its place.
fn try_for(job: &str, locks: &Path) -> io::Result<Option<Turn>> {
    DirBuilder::new().recursive(true).mode(0o700).create(locks)?;
    let path = locks.join(job);
    let open = || File::options().append(true).create(true).mode(0o600).open(&path).map(Lockable::from);
    let is_taken = |file: &File| matches!(file.try_lock(), Err(TryLockError::WouldBlock));
    // While this is held, no other run is between locking a file and naming itself there, or replaces one.
    let guard = File::open(locks).map(Lockable::from).and_then(|folder| folder.lock().map(|()| folder));
    let mut file = open()?;
    if is_taken(&file) {
        // A file that can't be emptied may still name an earlier holder.
        if !(guard.is_ok()
            && names_ended_process(&path)
            && file.set_len(0).is_ok()
            && fs::remove_file(&path).is_ok())
        {
            return Ok(None);
        }
        file = open()?;
        if is_taken(&file) {
            return Ok(None);
        }
    }
    if let (Ok(()), Some(space)) = (file.set_len(0), space_of_ids()) {
        (&*file).write_all(format!("{space} {}\n", std::process::id()).as_bytes()).ok();
    }
    Ok(Some(Turn(file)))
}

/// A process's id means something only in this boot of this machine, and in this namespace.
fn space_of_ids() -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(format!("{} {}", boot.trim(), fs::read_link("/proc/self/ns/pid").ok()?.display()))
}

fn names_ended_process(path: &Path) -> bool {
    let holder = || {
        let text = fs::read_to_string(path).ok()?;
        let id: u32 = text.strip_prefix(&space_of_ids()?)?.strip_suffix('\n')?.trim().parse().ok()?;
        Pid::from_raw(id.try_into().ok()?)
    };
    holder().is_some_and(|id| test_kill_process(id) == Err(Errno::SRCH))
}

#[test]
fn a_lock_that_outlives_its_run_is_taken_over_by_one_other_run() {
    let locks = tempfile::tempdir().unwrap();
    let take = || try_for("job", locks.path()).unwrap();
    let name = |text: String| fs::write(locks.path().join("job"), text).unwrap();
    let left = take().unwrap();
    assert!(take().is_none());
    // No process has this id.
    let (space, id) = (space_of_ids().unwrap(), i32::MAX);
    for doubtful in [String::new(), format!("{space} {id}"), format!("elsewhere {id}\n")] {
        name(doubtful);
        assert!(take().is_none());
    }
    name(format!("{space} {id}\n"));
    let next = take().unwrap();
    drop(left);
    assert!(take().is_none());
    drop(next);
    assert!(take().is_some());
}
