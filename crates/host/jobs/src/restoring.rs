//! Keeps a job from saving a half-restored tree as a good one. Its runs wait while an order restores its files. If that restore
//! doesn't end well, a note of the paths stays, and flaws every snapshot until they are restored or the loss is accepted.

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    fs::{DirBuilder, File, TryLockError},
    io::{self, ErrorKind},
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::{Context, Result, SnapshotId, WriterId, escape_path};
use cairn_env::{Disk, OsDisk};
use cairn_format::series::FlawedFile;
use cairn_sys::Lockable;

use crate::{Listener, Notice};

const POLL: Duration = Duration::from_millis(100);
const LOCKS: &str = "restore-locks";
const NOTES: &str = "half-restored";
const SAVED: &str = "saved-first";
const RESTORED: &str = "restored-after";
const FLAW: &str = "may be half restored";
/// Retention spares what so many of a job's restores saved first, for this long. It may have the only copy of a file.
const MOST_SAVED: usize = 8;
const SAVED_SECONDS: i64 = 30 * 86_400;

/// While this lives, no run of its jobs begins, unless that [is its own](crate::Options::precedes_restore).
pub struct Restoring {
    state_dir: PathBuf,
    jobs: Vec<String>,
    _locks: Vec<Lockable>,
}

async fn lock(state_dir: &Path, job: &str, is_shared: bool, waits: impl FnOnce()) -> io::Result<Lockable> {
    DirBuilder::new().recursive(true).mode(0o700).create(state_dir.join(LOCKS))?;
    let file = File::options().append(true).create(true).mode(0o600).open(state_dir.join(LOCKS).join(job))?;
    let (file, mut waits) = (Lockable::from(file), Some(waits));
    loop {
        match if is_shared { file.try_lock_shared() } else { file.try_lock() } {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(cause)) => return Err(cause),
            Err(TryLockError::WouldBlock) => waits.take().into_iter().for_each(|waits| waits()),
        }
        tokio::time::sleep(POLL).await;
    }
}

fn half_restored(state_dir: &Path, job: &str) -> io::Result<BTreeSet<PathBuf>> {
    match std::fs::read(state_dir.join(NOTES).join(job)) {
        Ok(note) => Ok(note.split(|&byte| byte == 0).map(|path| OsStr::from_bytes(path).into()).collect()),
        // A user who may not enter the folder can have taken no order with it.
        Err(cause)
            if matches!(
                cause.kind(),
                ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::PermissionDenied
            ) =>
        {
            Ok(BTreeSet::new())
        }
        Err(cause) => Err(cause),
    }
}

fn change_note(state_dir: &Path, job: &str, change: impl Fn(&mut BTreeSet<PathBuf>)) -> Result<()> {
    let write = || {
        let earlier = half_restored(state_dir, job)?;
        let mut paths = earlier.clone();
        change(&mut paths);
        if paths == earlier {
            return Ok(());
        }
        let notes: std::sync::Arc<dyn Disk> = OsDisk::at(state_dir.to_owned())?.folder(NOTES)?;
        match Vec::from_iter(paths.iter().map(|path| path.as_os_str().as_bytes())) {
            none if none.is_empty() => notes.remove(job).and_then(|()| notes.sync_dir()),
            paths => notes.replace(job, &paths.join(&0)),
        }
    };
    write().context(|| format!("can't note a restore in {}", escape_path(&state_dir.join(NOTES))))
}

/// Ends the flaw that unfinished restores at or below `paths` have put on the job's snapshots.
pub fn accept_half_restored(state_dir: &Path, job: &str, paths: &[PathBuf]) -> Result<()> {
    change_note(state_dir, job, |noted| {
        noted.retain(|noted| !paths.iter().any(|path| noted.starts_with(path)))
    })
}

/// Waits for any restore of the job's files, and keeps the next from beginning. A full disk is no reason not to back up.
pub(crate) async fn keep_out(state_dir: &Path, job: &str, listener: &dyn Listener) -> Option<Lockable> {
    lock(state_dir, job, true, || listener.hear(Notice::WaitsForRestore { job: job.into() })).await.ok()
}

/// The flaw of the job's next snapshot, if it has one.
pub(crate) fn doubt(state_dir: &Path, job: &str) -> Option<String> {
    let what = match half_restored(state_dir, job) {
        Ok(paths) => format!("the ordered restore of {} didn't end well", escape_path(paths.first()?)),
        Err(cause) => format!("the note of unfinished restores can't be read ({cause})"),
    };
    Some(format!("{FLAW}, since {what}; order it again, or accept the loss"))
}

/// Whether a snapshot with these flaws was made after a restore that didn't end well.
pub fn may_be_half_restored(flaws: &[FlawedFile]) -> bool {
    flaws.iter().any(|flaw| flaw.problem.starts_with(FLAW))
}

/// Each has its order, and the second until which it is spared. The oldest comes first.
fn saved_first(state_dir: &Path, job: &str) -> Vec<(u32, SnapshotId, i64)> {
    let all: Option<Vec<(u32, SnapshotId, i64)>> =
        std::fs::read(state_dir.join(SAVED).join(job)).ok().and_then(|it| serde_json::from_slice(&it).ok());
    all.into_iter().flatten().filter(|(.., until)| *until > jiff::Timestamp::now().as_second()).collect()
}

pub(crate) fn spared(state_dir: &Path, job: &str) -> Vec<SnapshotId> {
    saved_first(state_dir, job).into_iter().map(|(_, snapshot, _)| snapshot).collect()
}

/// Notes durably what an order has saved before its restore. It returns the first such, as a later try saves what that has left.
pub fn note_saved_first(state_dir: &Path, job: &str, order: u32, snapshot: SnapshotId) -> Result<SnapshotId> {
    let mut all = saved_first(state_dir, job);
    let first = all.iter().find(|(its, ..)| *its == order).map_or(snapshot, |(_, first, _)| *first);
    all.push((order, snapshot, jiff::Timestamp::now().as_second() + SAVED_SECONDS));
    if all.len() > MOST_SAVED {
        all.remove(usize::from(all[0].1 == first));
    }
    let write = || OsDisk::at(state_dir.to_owned())?.folder(SAVED)?.replace(job, &serde_json::to_vec(&all)?);
    write().context(|| format!("can't note the snapshot in {}", escape_path(&state_dir.join(SAVED))))?;
    Ok(first)
}

/// Whether an order has begun to restore the job's files since the backup of this `writer`. A note that is damaged says that it has.
pub fn was_restored_after(state_dir: &Path, job: &str, writer: WriterId) -> Result<bool> {
    let note = state_dir.join(RESTORED).join(job);
    match std::fs::read(&note) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(false),
        read => {
            let bytes = read.context(|| format!("can't read {}", escape_path(&note)))?;
            Ok(serde_json::from_slice(&bytes).map_or(true, |last: u64| last >= writer.0))
        }
    }
}

impl Restoring {
    /// Waits until none of these jobs runs.
    pub async fn begin(state_dir: &Path, jobs: Vec<String>, listener: &dyn Listener) -> Result<Self> {
        let mut locks = Vec::new();
        for job in &jobs {
            let locked =
                lock(state_dir, job, false, || listener.hear(Notice::WaitsForOtherRun { job: job.clone() }));
            locks.push(
                locked.await.context(|| format!("can't lock job {job} in {}", escape_path(state_dir)))?,
            );
        }
        Ok(Self { state_dir: state_dir.into(), jobs, _locks: locks })
    }

    /// Call it before the first file is changed. The notes outlive a power cut. `newest` is of the host's last backup.
    pub fn note_start(&self, paths: &[PathBuf], newest: WriterId) -> Result<()> {
        self.jobs.iter().try_for_each(|job| {
            let write = || {
                OsDisk::at(self.state_dir.clone())?
                    .folder(RESTORED)?
                    .replace(job, newest.0.to_string().as_bytes())
            };
            write().context(|| {
                format!("can't note a restore in {}", escape_path(&self.state_dir.join(RESTORED)))
            })?;
            change_note(&self.state_dir, job, |noted| noted.extend(paths.iter().cloned()))
        })
    }

    pub fn note_success(self, paths: &[PathBuf]) -> Result<()> {
        self.jobs.iter().try_for_each(|job| accept_half_restored(&self.state_dir, job, paths))
    }
}
