//! Asks the kernel about one file.

use std::{
    os::fd::{AsRawFd, BorrowedFd, OwnedFd},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use cairn_format::{
    flags,
    tree::{DirectoryBuilder, Entry, HardLink, Kind, Special, Stamp, Time, Xattr},
};
use rustix::{
    buffer::spare_capacity,
    fs::{self, AtFlags, FileType, Mode, OFlags, Stat},
    io::{Errno, Result, retry_on_intr},
};

use crate::{mounts::calls::timed, trust::first_sight};

mod leases;

/// The kernel's limit both on a list of xattr names and on a value.
const XATTR_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq)]
pub struct Status {
    pub file_type: FileType,
    pub size: u64,
    pub device: u64,
    pub stamp: Stamp,
    pub allocated_bytes: u64,
    permissions: u16,
    uid: u32,
    gid: u32,
    mtime: Time,
    pub has_other_names: bool,
    pub represented_device: u64,
}

impl Status {
    pub fn of(file: BorrowedFd) -> Result<Self> {
        timed(|| fs::fstat(file)).map(Self::from)
    }

    /// Like [`Self::of`], but a file server is asked, whatever the mount has cached. One that answers for the path has no
    /// answer for a file that was removed.
    pub fn fresh_of(file: BorrowedFd) -> Result<Self> {
        match extended(file, b"", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC) {
            Err(Errno::NOENT | Errno::STALE) => Self::of(file),
            found => found.map(|(status, _)| status),
        }
    }

    /// A symlink that leads nowhere is never followed.
    pub fn at(directory: BorrowedFd, name: &[u8], follow: bool) -> Result<Self> {
        let flags = if follow { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW };
        match ask(|| fs::statat(directory, name, flags)) {
            Err(Errno::NOENT) if follow => Self::at(directory, name, false),
            stat => stat.map(Self::from),
        }
    }

    /// Like [`Self::at`], but a file server is asked, whatever the mount has cached.
    pub fn fresh_at(directory: BorrowedFd, name: &[u8], follow: bool) -> Result<Self> {
        let flags = if follow { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW };
        match extended(directory, name, flags | AtFlags::STATX_FORCE_SYNC) {
            Err(Errno::NOENT) if follow => Self::fresh_at(directory, name, false),
            found => found.map(|(status, _)| status),
        }
    }

    /// Also returns whether it is the root of a mount, which kernels before 5.8 don't tell.
    pub fn of_folder(folder: BorrowedFd) -> Result<(Self, bool)> {
        extended(folder, b"", AtFlags::EMPTY_PATH)
    }

    pub fn mtime(&self) -> Time {
        self.mtime
    }

    pub fn permissions(&self) -> u16 {
        self.permissions
    }

    pub fn uid(&self) -> u32 {
        self.uid
    }

    pub fn identity(&self) -> (u64, u64) {
        (self.device, self.stamp.inode)
    }

    /// Whether fewer bytes are allocated than the size needs, so that it pays to look for holes.
    pub fn may_have_holes(&self) -> bool {
        self.allocated_bytes < self.size
    }

    pub fn is_readable_by_all(&self) -> bool {
        self.permissions & 0o004 != 0
    }

    /// Whether nothing was written, and no attribute set, between `earlier` and this.
    pub fn is_unchanged_since(&self, earlier: &Self) -> bool {
        (self.stamp, self.mtime, self.size) == (earlier.stamp, earlier.mtime, earlier.size)
    }

    /// Whether `old` records this kind, size, mtime and stamp. What that proves depends on the file system.
    pub fn matches(&self, old: &Entry) -> bool {
        let same_kind = match &old.kind {
            Kind::File(content) => self.file_type == FileType::RegularFile && content.size() == self.size,
            Kind::Directory(_) => self.file_type == FileType::Directory,
            Kind::Symlink(_) => self.file_type == FileType::Symlink,
            Kind::Special(special) => self.special() == Some(*special),
        };
        same_kind && old.stamp == Some(self.stamp) && old.mtime == self.mtime
    }

    /// Whether `old` has what [`Self::entry`] would give it, beyond what [`Self::matches`] compares.
    pub fn has_owner_mode_and_links_of(&self, old: &Entry) -> bool {
        (self.permissions, self.uid, self.gid) == (old.permissions, old.uid, old.gid)
            && old.hard_link.map(|link| (link.device, link.inode))
                == self.has_other_names.then(|| self.identity())
    }

    /// Whether nothing shows that a file has changed. That is no proof, and is only for reports.
    pub fn resembles(&self, old: &Entry) -> bool {
        (old.size(), old.mtime) == (self.size, self.mtime)
            && old.stamp.is_none_or(|was| first_sight::unmarked(was) == self.stamp)
    }

    pub fn special(&self) -> Option<Special> {
        let (major, minor) = (fs::major(self.represented_device), fs::minor(self.represented_device));
        match self.file_type {
            FileType::Fifo => Some(Special::Fifo),
            FileType::Socket => Some(Special::Socket),
            FileType::CharacterDevice => Some(Special::CharacterDevice { major, minor }),
            FileType::BlockDevice => Some(Special::BlockDevice { major, minor }),
            _ => None,
        }
    }

    /// `stamped` lets the next backup take `kind` and `xattrs` from this entry while it [`Self::matches`].
    pub fn entry(&self, name: Vec<u8>, kind: Kind, xattrs: Vec<Xattr>, stamped: bool) -> Entry {
        let Self { permissions, uid, gid, mtime, device, stamp, .. } = *self;
        let hard_link = self.has_other_names.then_some(HardLink { device, inode: stamp.inode, digest: None });
        Entry { name, kind, permissions, uid, gid, mtime, xattrs, hard_link, stamp: stamped.then_some(stamp) }
    }
}

impl From<Stat> for Status {
    fn from(stat: Stat) -> Self {
        let file_type = FileType::from_raw_mode(stat.st_mode);
        // A FUSE server can report any number of nanoseconds.
        let time =
            |seconds, nanoseconds: u64| Time { seconds, nanoseconds: nanoseconds.min(999_999_999) as u32 };
        Self {
            file_type,
            size: stat.st_size as u64,
            device: stat.st_dev,
            stamp: Stamp { inode: stat.st_ino, ctime: time(stat.st_ctime, stat.st_ctime_nsec as _) },
            allocated_bytes: (stat.st_blocks as u64).saturating_mul(512),
            permissions: (stat.st_mode & 0o7777) as u16,
            uid: stat.st_uid,
            gid: stat.st_gid,
            mtime: time(stat.st_mtime, stat.st_mtime_nsec as _),
            has_other_names: stat.st_nlink > 1 && file_type != FileType::Directory,
            represented_device: stat.st_rdev,
        }
    }
}

fn ask<T>(call: impl FnMut() -> Result<T>) -> Result<T> {
    timed(|| retry_on_intr(call))
}

/// A status, and whether it is that of a mount's root.
fn extended(directory: BorrowedFd, name: &[u8], flags: AtFlags) -> Result<(Status, bool)> {
    let flags = flags | AtFlags::NO_AUTOMOUNT;
    let found = match ask(|| fs::statx(directory, name, flags, fs::StatxFlags::BASIC_STATS)) {
        // Linux before 4.11, or a container that forbids the call.
        Err(Errno::NOSYS) => {
            let stat = retry_on_intr(|| fs::statat(directory, name, flags - AtFlags::STATX_FORCE_SYNC))?;
            return Ok((stat.into(), false));
        }
        found => found?,
    };
    let file_type = FileType::from_raw_mode(found.stx_mode.into());
    let time =
        |time: fs::StatxTimestamp| Time { seconds: time.tv_sec, nanoseconds: time.tv_nsec.min(999_999_999) };
    let status = Status {
        file_type,
        size: found.stx_size,
        device: fs::makedev(found.stx_dev_major, found.stx_dev_minor),
        stamp: Stamp { inode: found.stx_ino, ctime: time(found.stx_ctime) },
        allocated_bytes: found.stx_blocks.saturating_mul(512),
        permissions: found.stx_mode & 0o7777,
        uid: found.stx_uid,
        gid: found.stx_gid,
        mtime: time(found.stx_mtime),
        has_other_names: found.stx_nlink > 1 && file_type != FileType::Directory,
        represented_device: fs::makedev(found.stx_rdev_major, found.stx_rdev_minor),
    };
    Ok((status, found.stx_attributes.contains(fs::StatxAttributes::MOUNT_ROOT)))
}

/// The kind of file system, as a number of `linux/magic.h`. A file server is asked for its free space by this.
pub fn magic_number(file: BorrowedFd) -> Option<u32> {
    timed(|| fs::fstatfs(file)).ok().map(|found| found.f_type as u32)
}

/// When `name` was created, if its file system says, and its mtime. An empty name stands for the open file.
pub fn birth_and_mtime(directory: BorrowedFd, name: &[u8]) -> Result<(Option<Time>, Time)> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::EMPTY_PATH;
    let found = ask(|| fs::statx(directory, name, flags, fs::StatxFlags::BTIME | fs::StatxFlags::MTIME))?;
    let [born, mtime] = [found.stx_btime, found.stx_mtime]
        .map(|time| Time { seconds: time.tv_sec, nanoseconds: time.tv_nsec });
    Ok(((found.stx_mask & fs::StatxFlags::BTIME.bits() != 0).then_some(born), mtime))
}

/// Fails with `ENOKEY` for an encrypted folder whose key is away. It can be listed and emptied, but under scrambled names.
pub fn check_has_true_names(folder: BorrowedFd) -> Result<()> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let is_encrypted = ask(|| fs::statx(folder, c"", flags, fs::StatxFlags::empty()))
        .is_ok_and(|found| found.stx_attributes.contains(fs::StatxAttributes::ENCRYPTED));
    let is_locked =
        || cairn_sys::fscrypt::is_locked(folder).unwrap_or_else(|| has_only_scrambled_names(folder));
    if is_encrypted && is_locked() { Err(Errno::NOKEY) } else { Ok(()) }
}

/// Without the key, each name is at least 16 bytes in Base64, and no regular file can be opened.
fn has_only_scrambled_names(folder: BorrowedFd) -> bool {
    let mut has_both_cases = false;
    for entry in fs::Dir::read_from(folder).into_iter().flatten().map_while(Result::ok) {
        let name = entry.file_name().to_bytes();
        if matches!(name, b"." | b"..") {
            continue;
        }
        let is_base64 = name.iter().all(|byte| byte.is_ascii_alphanumeric() || b"+,-_".contains(byte));
        let opens = || entry.file_type() == FileType::RegularFile && open_file(folder, name, false).is_ok();
        if name.len() < 22 || !is_base64 || opens() {
            return false;
        }
        // Programs name folders by hashes and UUIDs, which keep to one case.
        has_both_cases |= name.iter().any(u8::is_ascii_uppercase) && name.iter().any(u8::is_ascii_lowercase);
    }
    has_both_cases
}

/// Whether something is mounted on `name`. Kernels before 5.8 don't tell.
pub fn is_mount_point(directory: BorrowedFd, name: &[u8]) -> bool {
    extended(directory, name, AtFlags::SYMLINK_NOFOLLOW).is_ok_and(|(_, is_root)| is_root)
}

/// The device and inode that a link in `/proc/self/fd` leads to, without asking any server.
fn remembered_identity(path: &std::path::Path) -> Option<(u64, u64)> {
    let found = fs::statx(fs::CWD, path, AtFlags::STATX_DONT_SYNC, fs::StatxFlags::INO).ok()?;
    Some((fs::makedev(found.stx_dev_major, found.stx_dev_minor), found.stx_ino))
}

/// A socket that this process was started with, as `/dev/stdin` may name one. It can't be opened by any path.
pub fn inherited_socket(status: &Status) -> Option<OwnedFd> {
    let links = (status.file_type == FileType::Socket).then(|| std::fs::read_dir("/proc/self/fd"))?.ok()?;
    links
        .flatten()
        .filter(|link| remembered_identity(&link.path()) == Some(status.identity()))
        .find_map(|link| cairn_sys::inherited(link.file_name().to_str()?.parse().ok()?))
}

/// Opens for reading, without touching the access time where that is allowed.
pub fn open(directory: BorrowedFd, name: &[u8], flags: OFlags) -> Result<OwnedFd> {
    // Only root and a file's owner may ask for that, so one refusal ends the asking.
    static REFUSED: AtomicBool = AtomicBool::new(false);
    let open = |flags| ask(|| fs::openat(directory, name, flags | OFlags::CLOEXEC, Mode::empty()));
    if !REFUSED.load(Relaxed) {
        match open(flags | OFlags::NOATIME) {
            Err(Errno::PERM) => REFUSED.store(true, Relaxed),
            opened => return opened,
        }
    }
    open(flags)
}

pub fn open_file(directory: BorrowedFd, name: &[u8], follow: bool) -> Result<OwnedFd> {
    let flags = OFlags::NOCTTY | if follow { OFlags::empty() } else { OFlags::NOFOLLOW };
    // The name may have become a FIFO's at any time, so no attempt may block. A lease is worth a wait.
    let attempt = || open(directory, name, flags | OFlags::NONBLOCK);
    match attempt() {
        Err(Errno::WOULDBLOCK) => leases::wait(Status::at(directory, name, follow)?.uid, attempt),
        opened => opened,
    }
}

pub fn link_target(directory: BorrowedFd, name: &[u8]) -> Result<Vec<u8>> {
    let target = ask(|| fs::readlinkat(directory, name, Vec::new()))?.into_bytes();
    // Only a damaged file system has an empty one, and it could not be restored.
    if target.is_empty() { Err(Errno::UCLEAN) } else { Ok(target) }
}

pub fn xattrs_of(file: BorrowedFd) -> Result<Vec<Xattr>> {
    xattrs(
        || fs::flistxattr_query(file),
        |names| fs::flistxattr(file, spare_capacity(names)),
        |name, value| fs::fgetxattr(file, name, spare_capacity(value)),
    )
}

/// The xattrs of a file or folder, and among them its `chattr` flags.
pub fn xattrs_and_flags_of(file: BorrowedFd) -> Result<Vec<Xattr>> {
    let mut found = xattrs_of(file)?;
    found.extend(flags::to_xattr(flags_of(file)));
    found.sort();
    Ok(found)
}

/// Many file systems have no flags, and they say so in many ways.
pub fn flags_of(file: BorrowedFd) -> u32 {
    timed(|| fs::ioctl_getflags(file)).map_or(0, |found| found.bits())
}

/// Those of `i`, `a` and `d`, for which the file needn't be opened. `None` if its file system doesn't tell them so.
pub(crate) fn main_flags_at(directory: BorrowedFd, name: &[u8]) -> Option<u32> {
    let wanted = fs::StatxAttributes::IMMUTABLE | fs::StatxAttributes::APPEND | fs::StatxAttributes::NODUMP;
    let found = ask(|| fs::statx(directory, name, AtFlags::NO_AUTOMOUNT, fs::StatxFlags::empty())).ok()?;
    // They have the same bits there.
    found.stx_attributes_mask.contains(wanted).then(|| (found.stx_attributes & wanted).bits() as u32)
}

/// For what can't be opened, such as a symlink. `full_path` serves where `/proc` isn't mounted.
pub fn xattrs_at(
    directory: BorrowedFd,
    name: &[u8],
    full_path: impl FnOnce() -> Vec<u8>,
) -> Result<Vec<Xattr>> {
    let at = |path: &[u8]| {
        xattrs(
            || fs::llistxattr_query(path),
            |names| fs::llistxattr(path, spare_capacity(names)),
            |name, value| fs::lgetxattr(path, name, spare_capacity(value)),
        )
    };
    match at(&[format!("/proc/self/fd/{}/", directory.as_raw_fd()).as_bytes(), name].concat()) {
        Err(Errno::NOENT) => at(&full_path()),
        found => found,
    }
}

fn xattrs(
    list_len: impl Fn() -> Result<usize>,
    list: impl Fn(&mut Vec<u8>) -> Result<usize>,
    get: impl Fn(&[u8], &mut Vec<u8>) -> Result<usize>,
) -> Result<Vec<Xattr>> {
    match timed(list_len) {
        Ok(0) | Err(Errno::NOTSUP | Errno::NOSYS) => return Ok(Vec::new()),
        other => other?,
    };
    let (mut names, mut value) = (Vec::with_capacity(XATTR_BYTES), Vec::with_capacity(XATTR_BYTES));
    let mut total_bytes = timed(|| list(&mut names))?;
    let mut found = Vec::new();
    for name in names.split(|&byte| byte == 0).filter(|name| !name.is_empty()) {
        value.clear();
        total_bytes += match timed(|| get(name, &mut value)) {
            Err(Errno::NODATA) => continue,
            len => len?,
        };
        if total_bytes > DirectoryBuilder::MAX_XATTR_BYTES {
            return Err(Errno::TOOBIG);
        }
        found.push(Xattr { name: name.to_vec(), value: value.clone() });
    }
    found.sort();
    Ok(found)
}

#[test]
fn only_a_folder_whose_names_all_look_scrambled_is_taken_for_locked() {
    let is_taken = |folders: &[&str], files: &[&str]| {
        let top = tempfile::tempdir().unwrap();
        folders.iter().for_each(|name| std::fs::create_dir(top.path().join(name)).unwrap());
        files.iter().for_each(|name| std::fs::write(top.path().join(name), "").unwrap());
        has_only_scrambled_names(std::os::fd::AsFd::as_fd(&std::fs::File::open(top.path()).unwrap()))
    };
    let (scrambled, other) = ("AAAAAAAAAAB0x-4Qk_2nVd9eLr7TzWmc", "q3Zr,8LmP0aYt+vB2cXeKD");
    assert!(is_taken(&[scrambled, other], &[]));
    assert!(!is_taken(&[], &[]) && !is_taken(&[scrambled, "docs"], &[]) && !is_taken(&[scrambled], &[other]));
    assert!(!is_taken(&["d41d8cd98f00b204e9800998ecf8427e"], &[]));
}
