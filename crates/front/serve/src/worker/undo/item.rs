//! What lies at one path of the home, and how it gets its attributes back.

use std::{
    io,
    ops::Range,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
};

use cairn_core::{Context, Result};
use cairn_format::tree::{Entry, Kind, Time, Xattr};
use cairn_restore::for_another_group;
use cairn_snapshot::read::SnapshotPath;
use cairn_source::inspect::{Status, link_target, open_file, xattrs_at};
use rustix::{
    fs::{self, AtFlags, FileType, Gid, Mode, Timespec, Timestamps, XattrFlags},
    io::Errno,
    process::geteuid,
};
use serde::{Deserialize, Serialize};

use crate::worker::{
    groups::GroupGiver,
    home::{Home, handle_at},
};

/// Enough to tell whether a file is still the one that a task put there.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Likeness {
    pub is_folder: bool,
    /// Of a plain file.
    pub size: u64,
    pub mtime: (i64, u32),
    pub mode: u16,
    gid: u32,
    /// A hash of the ACLs and the user's xattrs.
    xattrs: u32,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Item {
    pub likeness: Likeness,
    /// The bits of a mode that give the type.
    pub kind: u32,
    pub owner: [u32; 2],
    /// The device and the inode.
    pub identity: (u64, u64),
    pub has_other_names: bool,
    pub ctime: (i64, u32),
    pub xattrs: Vec<Xattr>,
    pub link_target: Vec<u8>,
    /// The parts of a plain file that aren't holes. They follow each other in the point's data, from `start`.
    pub extents: Vec<Range<u64>>,
    pub start: u64,
}

/// The others are labels that the system gives.
pub fn is_the_owners(xattr: &Xattr) -> bool {
    xattr.name.starts_with(b"user.") || is_acl(xattr)
}

fn is_acl(xattr: &Xattr) -> bool {
    xattr.name.starts_with(b"system.posix_acl_") || xattr.name == NFS4_ACL
}

/// Every file on such a share has one, so it can only be replaced.
const NFS4_ACL: &[u8] = cairn_format::nfs4_acl::NFS4_ACL.as_bytes();

fn hash_of(xattrs: &[impl Serialize]) -> u32 {
    cairn_core::envelope::checksum(&cairn_core::envelope::encode(xattrs))
}

fn pair(time: Time) -> (i64, u32) {
    (time.seconds, time.nanoseconds)
}

impl Likeness {
    pub fn of(entry: &Entry) -> Self {
        let xattrs = Vec::from_iter(entry.real_xattrs().filter(|xattr| is_the_owners(xattr)));
        Self {
            is_folder: matches!(entry.kind, Kind::Directory(_)),
            size: if let Kind::File(content) = &entry.kind { content.size() } else { 0 },
            gid: entry.gid,
            mtime: pair(entry.mtime),
            mode: entry.permissions,
            xattrs: hash_of(&xattrs),
        }
    }

    /// Whether it is a file that was given the size, time and mode of `wanted`. A file system may cut times short.
    pub fn is_file_like(self, wanted: Self) -> bool {
        let (seconds, nanoseconds) = wanted.mtime;
        let mut times = (0..=9).map(|digits| (seconds, nanoseconds - nanoseconds % 10u32.pow(digits)));
        !self.is_folder
            && !wanted.is_folder
            && (self.size, self.mode & 0o777) == (wanted.size, wanted.mode & 0o777)
            && times.any(|time| time == self.mtime)
    }

    /// A restore that can't give the group leaves the actual one only the rights of others.
    pub fn as_restored_to(self, now: Self) -> Self {
        let mode = self.mode & (!0o070 | self.mode << 3);
        if now.gid != self.gid && now.mode & 0o070 == mode & 0o070 { Self { mode, ..self } } else { self }
    }

    /// What a folder lets others do. A task that was killed may have left the rest of its mode wrong.
    pub fn rights(self) -> (u16, u32) {
        (self.mode & 0o077, self.xattrs)
    }
}

impl Item {
    /// It asks a file server, whatever the mount has cached. Nothing lies behind a symlink.
    pub fn find(home: &Home, path: &SnapshotPath) -> Result<Option<Self>> {
        match home.place_of(path).and_then(|(folder, name)| Self::at(folder.as_fd(), name)) {
            Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => Ok(None),
            found => {
                let mut item = found.map_err(io::Error::from).context(|| path)?;
                item.likeness.mode = home.unlocked.lock().get(path).copied().unwrap_or(item.likeness.mode);
                Ok(Some(item))
            }
        }
    }

    pub fn at(folder: BorrowedFd, name: &[u8]) -> rustix::io::Result<Self> {
        let status = Status::fresh_at(folder, name, false)?;
        let mut xattrs = match xattrs_at(folder, name, Vec::new) {
            // Another user's folder may be one that can only be passed through.
            Err(Errno::ACCESS) => Vec::new(),
            found => found?,
        };
        xattrs.retain(is_the_owners);
        let (entry, kind) =
            (status.entry(Vec::new(), Kind::Symlink(Vec::new()), xattrs, false), status.file_type);
        let size = if kind.is_file() { status.size } else { 0 };
        Ok(Self {
            likeness: Likeness { is_folder: kind.is_dir(), size, ..Likeness::of(&entry) },
            kind: kind.as_raw_mode(),
            owner: [entry.uid, entry.gid],
            identity: status.identity(),
            has_other_names: status.has_other_names && !kind.is_dir(),
            ctime: pair(status.stamp.ctime),
            link_target: if kind.is_symlink() { link_target(folder, name)? } else { Vec::new() },
            xattrs: entry.xattrs,
            ..Self::default()
        })
    }

    pub fn set_xattrs(&mut self, mut xattrs: Vec<Xattr>) {
        xattrs.sort();
        (self.likeness.xattrs, self.xattrs) = (hash_of(&xattrs), xattrs);
    }

    pub fn file_type(&self) -> FileType {
        FileType::from_raw_mode(self.kind)
    }

    pub fn is_folder(&self) -> bool {
        self.likeness.is_folder
    }

    pub fn is_own(&self) -> bool {
        self.owner[0] == geteuid().as_raw()
    }

    /// Changes with each write. The change time would also move when another of the file's names is replaced.
    pub fn version(&self) -> (u64, u64, (i64, u32)) {
        (self.identity.1, self.likeness.size, self.likeness.mtime)
    }

    /// Whether a file has this kind, size and time.
    pub fn is_as(&self, file: &Status) -> bool {
        (file.file_type, pair(file.mtime())) == (self.file_type(), self.likeness.mtime)
            && (!file.file_type.is_file() || file.size == self.likeness.size)
    }

    /// Opens a plain file. One that its owner can't read is readable for a moment, in which this also learns its xattrs.
    pub fn open(&mut self, home: &Home, path: &SnapshotPath, giver: &GroupGiver) -> io::Result<OwnedFd> {
        let ((folder, name), mode) = (home.place_of(path)?, self.likeness.mode);
        let open = || open_file(folder.as_fd(), name, false);
        match open() {
            Err(Errno::ACCESS) if self.is_own() && mode & 0o400 == 0 => {}
            opened => return Ok(opened?),
        }
        self.set_mode(home, path, mode | 0o400, giver)?;
        let (opened, readable) = (open(), Self::at(folder.as_fd(), name));
        self.set_mode(home, path, mode, giver)?;
        self.set_xattrs(readable?.xattrs);
        self.ctime = Self::at(folder.as_fd(), name)?.ctime;
        Ok(opened?)
    }

    /// Gives `name`, which this user owns, the xattrs, group, mode and ACLs of this item, and the mode's `extra` bits.
    pub fn give_rights(
        &self,
        folder: BorrowedFd,
        name: &[u8],
        extra: u16,
        giver: &GroupGiver,
    ) -> io::Result<()> {
        let (handle, [_, gid]) = (handle_at(folder, name)?, self.owner);
        let has_group = fs::chownat(&handle, "", None, Some(Gid::from_raw(gid)), AtFlags::EMPTY_PATH).is_ok();
        let mut mode = Mode::from_raw_mode((self.likeness.mode | extra).into());
        if !(self.is_folder() || has_group && self.is_own()) {
            mode -= Mode::SUID | Mode::SGID;
        }
        let lacks_group = !has_group && !giver.can_give(self.owner);
        if lacks_group {
            mode = for_another_group(mode);
        }
        if !self.file_type().is_symlink() {
            let path = format!("/proc/self/fd/{}", handle.as_raw_fd());
            fs::chmod(&path, Mode::from_raw_mode(fs::fstat(&handle)?.st_mode) | Mode::RUSR | Mode::WUSR)?;
            // One that is wanted is never taken away, as there may be no room to set it again.
            let is_stale =
                |xattr: &&Xattr| xattr.name != NFS4_ACL && self.xattrs.iter().all(|it| it.name != xattr.name);
            for stale in Self::at(folder, name)?.xattrs.iter().filter(is_stale) {
                fs::removexattr(&path, &stale.name[..])?;
            }
            let set = |xattr: &Xattr| fs::setxattr(&path, &xattr.name[..], &xattr.value, XattrFlags::empty());
            // The user's xattrs need a writable file, and a new mode would change the ACL.
            self.xattrs.iter().filter(|xattr| !is_acl(xattr)).try_for_each(set)?;
            fs::chmod(&path, mode)?;
            self.xattrs.iter().filter(|xattr| is_acl(xattr)).try_for_each(set)?;
            // An ACL brings its own mode.
            if lacks_group || extra & !self.likeness.mode != 0 {
                fs::chmod(&path, mode)?;
            }
        }
        if giver.can_give(self.owner) { giver.give(handle, gid, mode.as_raw_mode()) } else { Ok(()) }
    }

    /// For a file or folder of this user's that is this item still. It changes nothing else.
    pub fn set_mode(
        &self,
        home: &Home,
        path: &SnapshotPath,
        mode: u16,
        giver: &GroupGiver,
    ) -> io::Result<()> {
        let handle = home.handle(path)?;
        match giver.can_give(self.owner) {
            true => giver.give(handle, self.owner[1], mode.into()),
            false => Ok(fs::chmod(format!("/proc/self/fd/{}", handle.as_raw_fd()), u32::from(mode).into())?),
        }
    }

    /// Takes from the folder as it is `now` the group, and each bit of the mode, that isn't as a task has `left` it.
    pub fn keep_later_changes(
        &mut self,
        left: Likeness,
        now: &Self,
        giver: &GroupGiver,
        follows_failure: bool,
    ) {
        let mut later = now.likeness.mode ^ left.mode;
        // A task that was killed may have left it open to its owner, and without a set-gid bit that only the giver can set.
        if follows_failure && now.likeness.mode & 0o700 == 0o700 {
            later &= !0o700;
        }
        if giver.can_give(now.owner) {
            later &= !0o2000;
        }
        // Those are judged together with the ACL.
        later &= !0o077;
        self.likeness.mode = self.likeness.mode & !later | now.likeness.mode & later;
        if now.owner[1] != left.gid {
            (self.owner[1], self.likeness.gid) = (now.owner[1], now.owner[1]);
        }
    }

    pub fn give_time(&self, folder: BorrowedFd, name: &[u8]) -> io::Result<()> {
        let (tv_sec, nanoseconds) = self.likeness.mtime;
        let times = Timestamps {
            // Some FUSE programs ignore a call that sets only one of the two.
            last_access: Timespec { tv_sec: 0, tv_nsec: fs::UTIME_NOW },
            last_modification: Timespec { tv_sec, tv_nsec: nanoseconds.into() },
        };
        Ok(fs::utimensat(folder, name, &times, AtFlags::SYMLINK_NOFOLLOW)?)
    }
}
