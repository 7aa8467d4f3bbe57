//! Where every stage of a pass reports its progress and its trouble.
//!
//! Trouble with the source is a [`Flaw`], and the pass goes on. Trouble with the store goes to [`Report::fail`]
//! and ends it. The two never share a type, so one can't be taken for the other.

use std::{
    collections::{BTreeSet, HashSet},
    fmt, io,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use cairn_client::passes::interrupted;
use cairn_core::{Error, Result};
use cairn_format::series::{FlawedFile, Loss};
use parking_lot::Mutex;

use crate::profile::Gauges;

/// Their hashes take 9 MB.
const MOST_FLAWS: usize = 900_000;
/// For the flawed paths themselves. It is enough for about 150,000.
const FLAWED_PATHS_BYTES: usize = 16 << 20;

/// Snapshots' records keep it, so it never changes.
pub fn path_hash(path: &Path) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for name in path {
        hasher.update(name.as_bytes()).update(b"/");
    }
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Why a file is missing from a snapshot, or can't be relied on.
#[derive(Debug)]
pub enum Flaw {
    /// It is left out.
    Unreadable(io::Error),
    /// It is saved, in a state that it may never have had.
    ChangedWhileRead,
    /// It is saved, but another of its hard links may have another version.
    NamesDiffer,
    /// It is saved without them.
    XattrsUnreadable(io::Error),
    /// It, or something in it, may be left out.
    KeptMoving,
    /// It is saved as it was first found. A later look couldn't make sure that nothing in it was missed.
    WentAway,
    /// It is saved whole, but the record of changed ranges was wrong about it. That isn't used while this file exists.
    ChangeMissed(PathBuf),
    /// It is saved as it is now, but it had other bytes under the same stamp.
    ChangedUnseen,
    /// The disk is saved whole, but it had changed where its bitmap marked nothing.
    BitmapMissedChange,
    /// It is a guest whose agent failed to freeze its file systems.
    NotFrozen(Error),
    /// It is a disk image, and is saved without this file that it needs.
    BackingFileLeftOut(PathBuf),
    /// It is left out, and may have been on another of the backup's disks when the backup began.
    CameAfterSnapshot,
    /// The snapshot of its volume couldn't be made, or broke while it was read.
    VolumeSnapshot(Error),
    /// It is saved, and holds what an unfinished restore has taken from the folder above.
    SetAside,
    /// It is saved, and is the symlink that an unfinished restore has put in a database's place.
    Placeholder,
    /// It is an SQLite database, and is saved without this log.
    LogLeftOut(PathBuf),
}

impl<E: Into<io::Error>> From<E> for Flaw {
    fn from(cause: E) -> Self {
        Self::Unreadable(cause.into())
    }
}

impl fmt::Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unreadable(cause) => write!(f, "can't be read: {cause}"),
            Self::KeptMoving => f.write_str("it or its files kept being renamed, so some may be missing"),
            Self::WentAway => f.write_str(
                "it was renamed, removed or unmounted while files were moving, so some may be missing",
            ),
            Self::ChangeMissed(note) => write!(
                f,
                "part of it changed without the file system showing that, so recent snapshots of large files may hold old \
                 bytes; back up with --force, and check the disk. Large files are read whole until you remove {note:?}"
            ),
            Self::ChangedUnseen => f.write_str(
                "its content changed though its timestamps didn't, as after a write to the raw disk or a fault of it. \
                 It is saved as it is now; check it and the disk, and back up with --force to find any others",
            ),
            Self::BitmapMissedChange => f.write_str(
                "part of it changed without its bitmap showing that, so its earlier snapshots may hold old bytes. This one \
                 was read whole, and is right; find out what wrote to the image",
            ),
            Self::NotFrozen(cause) => write!(
                f,
                "it is saved as after a power cut, since it wasn't frozen: {cause}; mend its agent, or use --no-freeze"
            ),
            Self::BackingFileLeftOut(file) => write!(
                f,
                "its backing file {file:?} isn't in the snapshot, and the image is useless without it; add that to the \
                 backup, or save the guest with `cairn vm backup`"
            ),
            Self::CameAfterSnapshot => f.write_str(
                "it isn't saved: it came after its volume's snapshot was made, and may have been moved from a disk that \
                 was read later; run the job again",
            ),
            Self::NamesDiffer => f.write_str(
                "it changed between the turns of its hard links, so they may be restored as separate files; back up again",
            ),
            Self::SetAside => f.write_str(
                "a restore is under way here, or was killed, and keeps the files that it has replaced or deleted in this \
                 folder; run it again, which first puts them back, or rename the folder to keep them there",
            ),
            Self::Placeholder => f.write_str(
                "this database isn't saved: a restore or an undo is replacing it, or was killed while it did; run that again",
            ),
            Self::LogLeftOut(log) => write!(
                f,
                "this SQLite database may lack rows or be corrupt, as it is saved without {log:?}; back up the folder \
                 that holds both instead, or exclude the log"
            ),
            Self::VolumeSnapshot(cause) => cause.fmt(f),
            Self::ChangedWhileRead => f.write_str("changed while it was read"),
            Self::XattrsUnreadable(cause) => write!(f, "its extended attributes can't be read: {cause}"),
        }
    }
}

/// Why a file, or a folder's content, is left out by rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LeftOut {
    Tagged,
    Mounted,
    Own,
    Mirror,
    Key,
}

impl fmt::Display for LeftOut {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Tagged => "it holds a CACHEDIR.TAG, or a name given to --exclude-if-present",
            Self::Mounted => "the backup keeps out of what is mounted there",
            Self::Own => {
                "it holds a cache or a snapshot of Cairn's, a node's shards, or the snapshots of ZFS"
            }
            Self::Mirror => "it holds a mirror, which is saved only if this folder itself is named",
            Self::Key => {
                "it holds keys of Cairn's, which any reader of the snapshot could use; keep a copy elsewhere if you need one"
            }
        })
    }
}

/// Why patches are larger than they could be.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shortage {
    /// What this job's signatures may take.
    pub room_bytes: u64,
    /// The limit that would let them have the finest blocks, beside the signatures of other jobs.
    pub wanted_bytes: u64,
    pub block_bytes: usize,
    /// Whether some files have no signatures at all.
    pub is_full: bool,
}

/// Follows a backup, from any of its threads.
pub trait Observer: Send + Sync + 'static {
    fn counters(&self) -> &Counters;
    /// The flaws of earlier passes say nothing of the snapshot that this one makes.
    fn begin_pass(&self) {}
    fn flaw(&self, _path: &Path, _flaw: &Flaw) {}
    /// A folder's content is left out from this snapshot on. That is no flaw.
    fn left_out(&self, _path: &Path, _reason: LeftOut) {}
    /// A new or changed file is about to be read. Its path is built only on demand, as it may be very long.
    fn reading(&self, _path: &dyn Fn() -> PathBuf) {}
    /// A large compressed archive is new or has changed.
    fn new_archive(&self, _path: &Path, _bytes: u64) {}
    /// The cache has too little room for the signatures of large files. That costs bytes, and is no flaw.
    fn short_of_cache(&self, _shortage: &Shortage) {}
    /// After the commit, a scan has shown that the journal of changes lacks one. The snapshot may then lack it too.
    fn journal_missed(&self, _miss: &dyn fmt::Display) {}
    /// Why the backup was interrupted.
    fn interruption(&self) -> cairn_core::Error {
        cairn_client::passes::interrupted()
    }
    /// The first of this pass's flaws, for the snapshot's record.
    fn first_flaws(&self) -> Vec<FlawedFile> {
        Vec::new()
    }
    /// What a pass has found lost, in place of what an earlier pass found.
    fn losses(&self, _losses: &[Loss]) {}
    /// Whether the user wants the backup to stop.
    fn is_interrupted(&self) -> bool {
        false
    }
}

/// All but `bytes_read`, `bytes_checked`, `names_visited`, `leaves_read`, `rounds`, `sweeps` and `gauges` start again with each pass.
#[derive(Default)]
pub struct Counters {
    /// Regular files.
    pub files: AtomicU64,
    /// Their size, as far as it is dealt with.
    pub bytes: AtomicU64,
    pub bytes_read: AtomicU64,
    /// What the spot check read of unchanged data. It is no part of `bytes_read`.
    pub bytes_checked: AtomicU64,
    /// How often the walk has asked a file system about a name.
    pub names_visited: AtomicU64,
    /// The leaves of stored listings that it has read.
    pub leaves_read: AtomicU64,
    /// How often it has looked again in each way, because folders had changed.
    pub rounds: AtomicU64,
    pub sweeps: AtomicU64,
    pub flawed_files: AtomicU64,
    /// The files that the spot check found to differ, or couldn't compare.
    pub failed_checks: AtomicU64,
    pub gauges: Gauges,
}

impl Observer for Counters {
    fn counters(&self) -> &Counters {
        self
    }
}

pub struct Report<'a> {
    pub observer: &'a dyn Observer,
    failure: OnceLock<Error>,
    /// Hashes of the flawed paths, since the observer lists only the first.
    flawed: Mutex<HashSet<u64>>,
    /// The paths too, while they fit, and the bytes that they would take.
    paths: Mutex<(BTreeSet<PathBuf>, usize)>,
}

/// What expiry needs to know of a pass's flaws.
pub struct FlawedPaths {
    pub paths: BTreeSet<PathBuf>,
    /// The sum of all their hashes, if some are left out.
    pub digest_if_cut: Option<u64>,
}

impl<'a> Report<'a> {
    /// Starts the observer's counters again.
    pub fn new(observer: &'a dyn Observer) -> Self {
        let Counters { files, bytes, flawed_files, .. } = observer.counters();
        [files, bytes, flawed_files].iter().for_each(|counter| counter.store(0, Relaxed));
        observer.begin_pass();
        Self { observer, failure: OnceLock::new(), flawed: Mutex::default(), paths: Mutex::default() }
    }

    pub fn count(&self, files: u64, bytes: u64) {
        let counters = self.observer.counters();
        counters.files.fetch_add(files, Relaxed);
        counters.bytes.fetch_add(bytes, Relaxed);
    }

    pub fn flaw(&self, path: &Path, flaw: Flaw) {
        if !self.is_stopped() {
            self.observer.flaw(path, &flaw);
            let (mut flawed, (paths, bytes)) = (self.flawed.lock(), &mut *self.paths.lock());
            // Readers take a count above that of the named files to mean that some are unnamed.
            let is_new = !flawed.contains(&path_hash(path));
            self.observer.counters().flawed_files.fetch_add(is_new.into(), Relaxed);
            if flawed.len() < MOST_FLAWS && flawed.insert(path_hash(path)) {
                *bytes += path.as_os_str().len() + 2 * size_of::<PathBuf>();
                paths.extend((*bytes <= FLAWED_PATHS_BYTES).then(|| path.into()));
            }
        }
    }

    pub fn may_be_flawed(&self, path: &Path) -> bool {
        let flawed = self.flawed.lock();
        flawed.len() == MOST_FLAWS || flawed.contains(&path_hash(path))
    }

    pub fn flawed_paths(&self) -> FlawedPaths {
        let (flawed, (paths, bytes)) = (self.flawed.lock(), &*self.paths.lock());
        let digest = || flawed.iter().copied().fold(0, u64::wrapping_add);
        FlawedPaths { paths: paths.clone(), digest_if_cut: (*bytes > FLAWED_PATHS_BYTES).then(digest) }
    }

    pub fn fail(&self, error: Error) {
        self.failure.get_or_init(|| error);
    }

    /// Once this is true, work may be skipped: [`Report::verdict`] discards the result.
    pub fn is_stopped(&self) -> bool {
        self.failure.get().is_some() || self.observer.is_interrupted()
    }

    pub fn verdict(&self) -> Result<()> {
        let interruption = || self.observer.is_interrupted().then(interrupted);
        interruption().or_else(|| self.failure.get().cloned()).map_or(Ok(()), Err)
    }
}
