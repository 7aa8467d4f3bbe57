//! Finds mount points without touching them, says what [`Role`] each has, and makes sure that one answers before the walk enters it.
//!
//! A system call on a file system whose server is silent blocks for ever, and can't be cancelled. So the first
//! calls are made by a [`probe`].
//!
//! # Rule 29: One place decides what a mount below a saved path is
//!
//! The kernel's file systems and Cairn's own are left out unless they are named. A second view of a saved folder is
//! recorded as a view. A mount that goes is a loss only if it held data, and a view holds data unless the saved tree
//! has its origin. Losses and missing paths are judged by that tree, and by the table of mounts after the walk.
//!
//! A lasting mount that appears after the walk has passed it is reported. A search for files that moved rechecks every
//! saved file, and goes on if a name may have escaped that check.

pub mod calls;
mod identity;
mod reach;
mod table;
mod watch;

use std::{
    ffi::{CString, OsStr},
    fs, io,
    os::{
        fd::{AsRawFd, BorrowedFd, OwnedFd},
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use cairn_sys::probe;
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::fs::{AtFlags, CWD, Statx, StatxFlags};

use self::calls::Calls;
pub use self::{
    reach::may_reach_fuse,
    table::{Role, Row, Table},
};

/// Enough for a server's disks to spin up, or for an automounter to do its work.
pub const PATIENCE: Duration = Duration::from_secs(15);
/// A mount that has answered before gets this many times as long, since the pass must start again without it.
const PATIENCE_ONCE_ENTERED: u32 = 4;
/// One call about a file of a mount that otherwise answers gets this many times as long.
const PATIENCE_FOR_A_FILE: u32 = 6;
/// Each pass finds only as many files that hang as it has threads, and passes are limited. After this many, their mounts
/// are left out too.
const PASSES_FOR_FILES: u32 = 3;
/// For more paths, one probe costs less than finding out that none of them needs it.
const MOST_PATHS_WITHOUT_PROBE: usize = 32;

/// One reading of the mount table.
struct Points {
    /// The last name of each mount point. It rules out nearly every name at no cost.
    names: FxHashSet<Vec<u8>>,
    table: Table,
    /// The mount points that have a server.
    served: FxHashSet<PathBuf>,
}

impl Points {
    fn of(table: Table) -> Self {
        let points = || table.rows().iter();
        let names = points().filter_map(|row| Some(row.point.file_name()?.as_bytes().to_vec())).collect();
        let served = points().filter(|row| row.has_server()).map(|row| row.point.clone()).collect();
        Self { names, table, served }
    }

    fn at(&self, directory: BorrowedFd, name: &[u8]) -> Option<Mount> {
        if !self.names.contains(name) {
            return None;
        }
        let descriptor = directory.as_raw_fd();
        let path =
            fs::read_link(format!("/proc/thread-self/fd/{descriptor}")).ok()?.join(OsStr::from_bytes(name));
        // The table also lists mounts that a later one, further up, has hidden.
        let id = id_of(directory)?;
        let is_left_out = matches!(self.table.on(id, &path)?.role(), Role::Kernel | Role::Cairn);
        Some(Mount { has_server: self.served.contains(&path), is_left_out, path })
    }
}

pub struct Mounts {
    /// As they were when the backup began.
    first: Points,
    /// From [`Self::look_again`], which may be hours later.
    latest: RwLock<Arc<Points>>,
    /// Whether that has had a name that `first` lacks. Until then the walk's threads needn't share its lock for each name.
    has_new_names: AtomicBool,
    pub patience: Duration,
    /// The paths that the walk was let into, or may have walked into unasked, and when each last answered.
    entered: Mutex<FxHashMap<PathBuf, Option<Instant>>>,
    /// The paths that have failed to answer, which aren't waited for again.
    silent: Mutex<FxHashSet<PathBuf>>,
    fallen: AtomicU32,
    pub calls: Calls,
}

#[derive(Clone)]
pub struct Mount {
    pub path: PathBuf,
    pub has_server: bool,
    /// Whether a backup keeps out of it unless it is named.
    pub is_left_out: bool,
}

impl Mounts {
    pub fn read(patience: Duration) -> Self {
        let (first, latest) = (Points::of(Table::read()), Arc::new(Points::of(Table::default())).into());
        let (has_new_names, entered, silent, fallen, calls) = Default::default();
        Self { first, latest, has_new_names, patience, entered, silent, fallen, calls }
    }

    /// Takes in the mounts that have come since, of which the walk `may_be_inside` some already.
    pub fn look_again(&self, may_be_inside: impl Fn(&Path) -> bool) {
        let now = Points::of(Table::read());
        let is_new = |point: &&PathBuf| {
            !self.first.served.contains(*point) && !self.latest.read().served.contains(*point)
        };
        for point in now.served.iter().filter(is_new).filter(|point| may_be_inside(point)) {
            self.entered.lock().entry(point.clone()).or_insert(None);
        }
        self.has_new_names.fetch_or(!now.names.is_subset(&self.first.names), Relaxed);
        *self.latest.write() = now.into();
    }

    pub fn has_servers(&self) -> bool {
        !self.first.served.is_empty() || !self.latest.read().served.is_empty()
    }

    /// The mounts at, above and below the `named` paths, in order.
    pub fn roles(&self, named: &[PathBuf]) -> Vec<(PathBuf, Role)> {
        self.first.table.roles(named)
    }

    pub fn table(&self) -> &Table {
        &self.first.table
    }

    pub fn is_on_a_server(&self, path: &Path) -> bool {
        path.ancestors().any(|above| self.first.served.contains(above))
    }

    /// The device of the file system that holds `path`. A silent one is waited for only once in a backup.
    pub fn device_of(&self, path: &Path) -> io::Result<u64> {
        let path = std::path::absolute(path)?;
        if self.has_servers() {
            let point = path.ancestors().find(|above| self.first.served.contains(*above)).unwrap_or(&path);
            self.ensure_answers(CWD, path.as_os_str().as_bytes(), point)?;
        }
        Ok(fs::metadata(path)?.dev())
    }

    /// Fails unless something is at `path`, and in time if its server is silent.
    pub fn find(&self, path: &Path) -> io::Result<()> {
        if self.is_on_a_server(path) {
            return self.device_of(path).map(drop);
        }
        // From the top, so that no symlink is followed unasked. Paths that share a silent one wait for it only once.
        let way = Vec::from_iter(path.ancestors().filter(|_| self.has_servers()));
        if let Some(link) = way.into_iter().rev().find(|above| above.is_symlink()) {
            self.ensure_answers(CWD, link.as_os_str().as_bytes(), link)?;
            return self.device_of(path).map(drop);
        }
        fs::metadata(path).map(drop)
    }

    /// What is mounted on `name`.
    pub fn at(&self, directory: BorrowedFd, name: &[u8]) -> Option<Mount> {
        if !self.has_new_names.load(Relaxed) && !self.first.names.contains(name) {
            return None;
        }
        // A server may hold up the call, and mustn't hold the lock with it.
        let latest = || {
            Some(self.latest.read()).filter(|latest| latest.names.contains(name)).map(|latest| latest.clone())
        };
        latest().and_then(|latest| latest.at(directory, name)).or_else(|| self.first.at(directory, name))
    }

    /// Whether the mount of `folder` may show other owners than its file system has.
    pub fn may_map_ids(&self, folder: BorrowedFd) -> bool {
        let latest = self.latest.read().clone();
        let mapping = || latest.table.rows().iter().chain(self.first.table.rows()).filter(|row| row.maps_ids);
        mapping().next().is_some() && id_of(folder).is_none_or(|id| mapping().any(|row| row.id == id))
    }

    /// Whether the table has the mounts below `folder`. `/proc/PID/root` may lead to another namespace, or out of a chroot.
    pub fn lists_all_below(&self, folder: BorrowedFd) -> bool {
        let latest = self.latest.read().clone();
        let identity = |found: rustix::fs::Stat| (found.st_dev, found.st_ino);
        let path = fs::read_link(format!("/proc/thread-self/fd/{}", folder.as_raw_fd()));
        // Only a path into this very mount is touched, since another may have a silent server.
        path.is_ok_and(|path| {
            id_of(folder) == Some(latest.table.id_holding(&path))
                && rustix::fs::lstat(&path)
                    .is_ok_and(|it| rustix::fs::fstat(folder).map(identity) == Ok(identity(it)))
        })
    }

    /// Whether `folder` was hidden by a mount when the backup began, so that this mount is away now.
    pub fn was_hidden(&self, folder: BorrowedFd) -> bool {
        let path = fs::read_link(format!("/proc/thread-self/fd/{}", folder.as_raw_fd()));
        path.ok().zip(id_of(folder)).is_some_and(|(path, id)| self.first.table.lies_beneath(&path, id))
    }

    /// Fails if the file system that `name` leads to doesn't answer. An answer that is an error will do.
    pub fn ensure_answers(&self, directory: BorrowedFd, name: &[u8], path: &Path) -> io::Result<()> {
        if !self.silent.lock().contains(path) {
            if self
                .entered
                .lock()
                .get(path)
                .copied()
                .flatten()
                .is_some_and(|answered| answered.elapsed() < self.patience)
            {
                return Ok(());
            }
            let answer = probe::answer(directory, &[CString::new(name)?], self.patience);
            // With no task to spare for a probe, its last answer must do.
            if answer.as_ref().is_err_and(lacks_task)
                && self.entered.lock().get(path).is_some_and(Option::is_some)
            {
                return Ok(());
            }
            if answer? {
                self.entered.lock().insert(path.into(), Some(Instant::now()));
                return Ok(());
            }
        }
        self.silent.lock().insert(path.into());
        Err(silence())
    }

    /// Asks the `wanted` mounts while there is a task to spare for that, before the walk's threads take them all.
    pub fn ask_ahead(&self, is_wanted: impl Fn(&Path) -> bool) {
        let latest = self.latest.read().clone();
        // Asking an automounter would start it.
        let is_share = |row: &&Row| row.has_server() && row.kind != "autofs" && row.role() != Role::Cairn;
        for point in
            latest.table.visible().filter(is_share).map(|row| &row.point).filter(|point| is_wanted(point))
        {
            if point.ancestors().any(|above| self.silent.lock().contains(above)) {
                continue;
            }
            // The last probe counts as a task until it is reaped.
            let (ask, began) =
                (|| self.ensure_answers(CWD, point.as_os_str().as_bytes(), point), Instant::now());
            while ask().is_err_and(|cause| lacks_task(&cause)) {
                if began.elapsed() >= self.patience {
                    return;
                }
                thread::sleep(Duration::from_millis(1));
            }
        }
    }

    /// Like [`Self::ensure_answers`], for paths that may lead anywhere.
    pub fn ensure_all_answer<'p>(&self, paths: impl Iterator<Item = &'p PathBuf>) -> io::Result<()> {
        let (paths, latest) =
            (Vec::from_iter(paths.filter(|_| self.has_servers())), self.latest.read().clone());
        let may_wait = |path: &&PathBuf| reach::may_ask_a_server(&[&self.first.table, &latest.table], path);
        if paths.len() <= MOST_PATHS_WITHOUT_PROBE && !paths.iter().any(may_wait) {
            return Ok(());
        }
        let paths: Vec<_> = paths.into_iter().filter_map(|path| c_string(path)).collect();
        if probe::answer(CWD, &paths, self.patience)? { Ok(()) } else { Err(silence()) }
    }

    /// How often mounts or files have fallen silent. A pass that sees this rise has been given up.
    pub fn fallen(&self) -> u32 {
        self.fallen.load(Relaxed)
    }

    /// For a pass that has stalled: a mount that it has entered, and that no longer answers. It won't be entered
    /// again.
    pub fn find_fallen_silent(&self) -> Option<PathBuf> {
        let entered: Vec<_> = self.entered.lock().keys().cloned().collect();
        let is_silent = |path: &PathBuf| {
            let paths = Vec::from_iter(c_string(path));
            probe::answer(CWD, &paths, self.patience * PATIENCE_ONCE_ENTERED).is_ok_and(|answers| !answers)
        };
        let path = entered.into_iter().find(is_silent)?;
        self.leave_out(&path);
        self.give_up_pass();
        Some(path)
    }

    /// For a pass that has stalled: one of the files that it has waited `limit` for. None of them is asked about again.
    pub fn find_hung(&self, limit: Duration) -> Option<PathBuf> {
        let mut paths = self.calls.take_hung(limit);
        for path in paths.iter().filter(|_| self.fallen() >= PASSES_FOR_FILES) {
            let mount = path.ancestors().find(|above| self.entered.lock().contains_key(*above));
            mount.inspect(|mount| self.leave_out(mount));
        }
        paths.pop().inspect(|_| self.give_up_pass())
    }

    fn leave_out(&self, mount: &Path) {
        self.entered.lock().remove(mount);
        self.silent.lock().insert(mount.into());
    }

    fn give_up_pass(&self) {
        self.calls.forget_threads();
        self.fallen.fetch_add(1, Relaxed);
    }

    /// What the kernel remembers of a mount's root. It asks no server.
    pub fn remembered(&self, directory: &Arc<OwnedFd>, name: &[u8]) -> Option<Statx> {
        let (directory, name, (send, answer)) = (directory.clone(), name.to_vec(), mpsc::channel());
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT | AtFlags::SYMLINK_NOFOLLOW;
        // FUSE and NFS heed those flags, but not every file system does.
        let ask =
            move || _ = send.send(rustix::fs::statx(directory, name, flags, StatxFlags::BASIC_STATS).ok());
        thread::Builder::new().spawn(ask).ok()?;
        answer.recv_timeout(self.patience).ok()?
    }
}

/// In doubt, they don't.
pub fn lie_in_one_mount(one: BorrowedFd, other: BorrowedFd) -> bool {
    id_of(one).is_some_and(|id| id_of(other) == Some(id))
}

/// Of the mount that `file` lies in.
fn id_of(file: BorrowedFd) -> Option<u64> {
    let about = fs::read_to_string(format!("/proc/thread-self/fdinfo/{}", file.as_raw_fd())).ok()?;
    about.lines().find_map(|line| line.strip_prefix("mnt_id:")?.trim().parse().ok())
}

fn lacks_task(cause: &io::Error) -> bool {
    cause.kind() == io::ErrorKind::WouldBlock
}

fn silence() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "its file system doesn't answer; mend it, or exclude it")
}

fn c_string(path: &Path) -> Option<CString> {
    CString::new(path.as_os_str().as_bytes()).ok()
}
