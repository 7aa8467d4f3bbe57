//! Finds mount points without touching them, and makes sure that one answers before the walk enters it.
//!
//! A system call on a file system whose server is silent blocks for ever, and can't be cancelled. So the first
//! calls are made by a [`probe`].

mod watch;

use std::{
    ffi::{CString, OsStr},
    fs, io,
    os::{
        fd::{AsRawFd, BorrowedFd, OwnedFd},
        unix::ffi::OsStrExt,
    },
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use cairn_sys::probe;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::fs::{AtFlags, CWD, Statx, StatxFlags};

/// Enough for a server's disks to spin up, or for an automounter to do its work.
pub const PATIENCE: Duration = Duration::from_secs(15);
/// A mount that has answered before gets this many times as long, since the pass must start again without it.
const PATIENCE_ONCE_ENTERED: u32 = 4;
/// File systems that wait for no server. Any other is asked first.
#[rustfmt::skip]
const LOCAL_TYPES: &[&str] = &[
    "bcachefs", "binfmt_misc", "bpf", "btrfs", "cgroup", "cgroup2", "configfs", "debugfs", "devpts", "devtmpfs",
    "efivarfs", "erofs", "exfat", "ext2", "ext3", "ext4", "f2fs", "fusectl", "hugetlbfs", "mqueue", "nsfs",
    "overlay", "proc", "pstore", "ramfs", "securityfs", "selinuxfs", "squashfs", "sysfs", "tmpfs", "tracefs",
    "vfat", "xfs", "zfs",
];

/// The mount table as it was when the backup began. It is empty where `/proc` isn't mounted.
pub struct Mounts {
    /// The last name of each mount point. It rules out nearly every name at no cost.
    names: FxHashSet<Vec<u8>>,
    points: FxHashMap<PathBuf, Point>,
    /// Whether any of them has a server.
    pub has_servers: bool,
    pub patience: Duration,
    /// The paths that the walk was let into, and when each last answered.
    entered: Mutex<FxHashMap<PathBuf, Instant>>,
    /// The paths that have failed to answer, which aren't waited for again.
    silent: Mutex<FxHashSet<PathBuf>>,
    fallen: AtomicU32,
}

/// All the mounts at one path.
#[derive(Default)]
struct Point {
    /// The ids of the mounts that they lie on.
    parents: Vec<u64>,
    has_server: bool,
}

pub struct Mount {
    pub path: PathBuf,
    pub has_server: bool,
}

impl Mounts {
    pub fn read(patience: Duration) -> Self {
        Self::parse(&fs::read("/proc/thread-self/mountinfo").unwrap_or_default(), patience)
    }

    /// The format is that of proc_pid_mountinfo(5).
    fn parse(table: &[u8], patience: Duration) -> Self {
        let (names, points, entered, silent, fallen) = Default::default();
        let mut mounts = Self { names, points, has_servers: false, patience, entered, silent, fallen };
        for line in table.split(|&byte| byte == b'\n') {
            let mut fields = line.split(|&byte| byte == b' ');
            let (Some(parent), Some(path)) = (fields.nth(1).and_then(number), fields.nth(2)) else {
                continue;
            };
            let kind = fields.skip_while(|field| field != b"-").nth(1).unwrap_or_default();
            let path = PathBuf::from(OsStr::from_bytes(&unescape(path)));
            mounts.names.extend(path.file_name().map(|name| name.as_bytes().to_vec()));
            let point = mounts.points.entry(path).or_default();
            point.parents.push(parent);
            point.has_server |= !LOCAL_TYPES.iter().any(|local| local.as_bytes() == kind);
            mounts.has_servers |= point.has_server;
        }
        mounts
    }

    pub fn is_on_a_server(&self, path: &Path) -> bool {
        path.ancestors().any(|above| self.points.get(above).is_some_and(|point| point.has_server))
    }

    /// What is mounted on `name`.
    pub fn at(&self, directory: BorrowedFd, name: &[u8]) -> Option<Mount> {
        if !self.names.contains(name) {
            return None;
        }
        let descriptor = directory.as_raw_fd();
        let path =
            fs::read_link(format!("/proc/thread-self/fd/{descriptor}")).ok()?.join(OsStr::from_bytes(name));
        let point = self.points.get(&path)?;
        // The table also lists mounts that a later one, further up, has hidden.
        let about = fs::read_to_string(format!("/proc/thread-self/fdinfo/{descriptor}")).ok()?;
        let id = about.lines().find_map(|line| number(line.strip_prefix("mnt_id:")?.trim().as_bytes()))?;
        point.parents.contains(&id).then_some(Mount { path, has_server: point.has_server })
    }

    /// Fails if the file system that `name` leads to doesn't answer. An answer that is an error will do.
    pub fn ensure_answers(&self, directory: BorrowedFd, name: &[u8], path: &Path) -> io::Result<()> {
        if !self.silent.lock().contains(path) {
            if self.entered.lock().get(path).is_some_and(|answered| answered.elapsed() < self.patience) {
                return Ok(());
            }
            if probe::answer(directory, &[CString::new(name)?], self.patience)? {
                self.entered.lock().insert(path.into(), Instant::now());
                return Ok(());
            }
        }
        self.silent.lock().insert(path.into());
        Err(silence())
    }

    /// The same for paths that may lead anywhere.
    pub fn ensure_all_answer<'p>(&self, paths: impl Iterator<Item = &'p PathBuf>) -> io::Result<()> {
        let paths: Vec<_> = paths.filter(|_| self.has_servers).filter_map(|path| c_string(path)).collect();
        if paths.is_empty() || probe::answer(CWD, &paths, self.patience)? { Ok(()) } else { Err(silence()) }
    }

    /// How many mounts have fallen silent. A pass that sees this rise has been given up.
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
        self.entered.lock().remove(&path);
        self.silent.lock().insert(path.clone());
        self.fallen.fetch_add(1, Relaxed);
        Some(path)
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

fn silence() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, "its file system doesn't answer; mend it, or exclude it")
}

fn c_string(path: &Path) -> Option<CString> {
    CString::new(path.as_os_str().as_bytes()).ok()
}

fn number(text: &[u8]) -> Option<u64> {
    str::from_utf8(text).ok()?.parse().ok()
}

/// The kernel writes a space, a tab, a newline and a backslash in octal, as in `\040`.
fn unescape(mut text: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    while let [first, rest @ ..] = text {
        let octal = rest.get(..3).filter(|_| *first == b'\\');
        let escaped = octal.and_then(|digits| u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok());
        bytes.push(escaped.unwrap_or(*first));
        text = &rest[if escaped.is_some() { 3 } else { 0 }..];
    }
    bytes
}

#[test]
fn the_table_is_read_with_its_escapes_and_optional_fields() {
    let table = b"21 1 8:1 / / rw - ext4 /dev/sda1 rw\n\
        30 21 0:40 / /mnt/a\\040b\\134 rw shared:5 master:1 - autofs systemd-1 rw\n\
        31 30 8:2 /sub /mnt/a\\040b\\134 rw - xfs /dev/sdb rw\nnonsense\n";
    let mounts = Mounts::parse(table, PATIENCE);
    let point = &mounts.points[Path::new("/mnt/a b\\")];
    assert!(point.has_server && point.parents == [21, 30] && mounts.names.contains(&b"a b\\"[..]));
    assert!(!mounts.points[Path::new("/")].has_server && mounts.points.len() == 2);
}
