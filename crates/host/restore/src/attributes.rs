//! Owners, xattrs, modes and times, in the order in which none undoes another.

use std::{
    io,
    os::fd::{AsFd, BorrowedFd},
};

use cairn_format::{
    acl::{ACCESS_ACL, is_acl_twin, permissions_without_acl},
    flags::LOCKING,
    nfs4_acl::{Acl, NFS4_ACL},
    tree::{Entry, Kind, Special, Time, Xattr},
};
use cairn_snapshot::approach::path_of;
use cairn_source::inspect::{Status, flags_of, xattrs_of};
use rustix::{
    fs::{self, AtFlags, CWD, Gid, Mode, Stat, Timespec, Timestamps, Uid, XattrFlags},
    io::Errno,
    process::{getegid, geteuid, getgroups},
};

use super::{flags, folder::Folder};

/// The kernel's limit on the names of one file's xattrs.
const XATTR_LIST_BYTES: usize = 64 << 10;
/// FAT, the coarsest file system, keeps times to two seconds.
const TIME_ROUNDING_SECONDS: u64 = 2;

/// Something that a restore has made.
#[derive(Clone, Copy)]
pub enum Made<'a> {
    /// A file or folder.
    Open(BorrowedFd<'a>),
    /// A symlink or special file, which can't safely be opened. See [`Folder::handle`].
    Handle(BorrowedFd<'a>),
}

/// Who is restoring, which decides what can be restored.
pub struct Restorer {
    is_root: bool,
    uid: u32,
    groups: Vec<u32>,
}

impl Restorer {
    pub fn current() -> Self {
        let groups =
            getgroups().unwrap_or_default().into_iter().chain([getegid()]).map(Gid::as_raw).collect();
        Self { is_root: geteuid().is_root(), uid: geteuid().as_raw(), groups }
    }

    /// The mode to create a file with. It is the final one only if that shows the file to nobody who shouldn't
    /// see it while its group and ACL are still to come.
    pub fn first_mode(&self, entry: &Entry, folder: &Folder) -> Mode {
        let is_alike_for_all_groups = (entry.permissions >> 3) & 7 == entry.permissions & 7;
        if is_alike_for_all_groups && entry.xattrs.is_empty() && !folder.has_default_acl {
            Mode::from_raw_mode(u32::from(entry.permissions) & 0o777)
        } else {
            Mode::RUSR | Mode::WUSR
        }
    }

    /// Whether something has the attributes that restoring `entry` would give it. `file` is needed for flags.
    pub fn would_give(
        &self,
        entry: &Entry,
        status: &Status,
        xattrs: impl FnOnce() -> rustix::io::Result<Vec<Xattr>>,
        file: Option<BorrowedFd>,
    ) -> bool {
        let found = status.entry(Vec::new(), Kind::Symlink(Vec::new()), Vec::new(), false);
        let may_set_group = self.is_root || self.groups.contains(&entry.gid);
        let mut permissions = Mode::from_raw_mode(entry.permissions.into());
        if !matches!(entry.kind, Kind::Directory(_)) {
            permissions.set(Mode::SUID, permissions.contains(Mode::SUID) && found.uid == entry.uid);
            permissions.set(Mode::SGID, permissions.contains(Mode::SGID) && found.gid == entry.gid);
        }
        if found.gid != entry.gid {
            permissions = for_another_group(permissions);
        }
        let flags = entry.flags() & flags::COMMON & if self.is_root { !0 } else { !LOCKING };
        // The system labels every new file by itself.
        let is_label =
            |xattr: &Xattr| xattr.name.starts_with(b"security.") && xattr.name != b"security.capability";
        let may_set = |xattr: &&Xattr| self.must_set(xattr);
        // A new one would cut off the programs that use it, and its time tells only of their last start or message.
        let is_channel = matches!(entry.kind, Kind::Special(Special::Fifo | Special::Socket));
        (found.uid == entry.uid || !self.is_root && found.uid == self.uid)
            && (is_channel || has_time(status, entry.mtime))
            && (found.gid == entry.gid || !may_set_group)
            && (u32::from(found.permissions) == permissions.bits() || matches!(entry.kind, Kind::Symlink(_)))
            && (flags == 0 || file.is_some_and(|file| flags_of(file) & flags == flags))
            && xattrs().is_ok_and(|found| {
                entry.real_xattrs().filter(may_set).all(|wanted| found.contains(wanted))
                    && found.iter().all(|found| {
                        is_label(found)
                            || is_acl_twin(found)
                            || repeats_mode(found)
                            || entry.xattrs.contains(found)
                    })
            })
    }

    /// Whether it is a failure if something lacks this xattr.
    fn must_set(&self, xattr: &Xattr) -> bool {
        (self.is_root || needs_no_privilege(&xattr.name) || is_access_acl(xattr)) && !repeats_mode(xattr)
    }

    /// The flags that lock `entry`, if we may set them. They come after all else.
    pub fn locks(&self, entry: &Entry) -> u32 {
        if self.is_root { entry.flags() & LOCKING } else { 0 }
    }

    /// Whether [`Self::adorn_folder`] would leave the folder as it is.
    pub fn is_adorned(&self, folder: &Folder, entry: &Entry) -> bool {
        let fd = folder.as_fd();
        Status::of(fd).is_ok_and(|status| {
            !self.is_root && status.uid() != self.uid
                || self.would_give(entry, &status, || xattrs_of(fd), Some(fd))
        })
    }

    /// Gives something new in `folder` the attributes of `entry`.
    pub fn adorn_new(&self, made: Made, entry: &Entry, folder: &Folder) -> io::Result<()> {
        let may_have_inherited = folder.has_default_acl && !matches!(entry.kind, Kind::Symlink(_));
        let cleared = match may_have_inherited.then(|| made.remove_xattr(ACCESS_ACL.as_bytes())) {
            Some(_) if nfs4_acl_of(folder.as_fd()).is_some() => made.reset_nfs4_acl(),
            removed => removed.unwrap_or(Ok(())),
        };
        explain("remove its inherited ACL", cleared).and(self.adorn(made, entry, &[]))
    }

    /// Gives a full folder the attributes of `entry`, in place of the ACLs and xattrs that it had or
    /// inherited. One that is right isn't touched, as there may be no room to set it again. Labels that the system gave it stay, and so does all of a folder that isn't ours to change.
    pub fn adorn_folder(&self, folder: &Folder, entry: &Entry) -> io::Result<()> {
        if !self.is_root && fs::fstat(folder)?.st_uid != self.uid {
            return Ok(());
        }
        let made = Made::Open(folder.as_fd());
        let mut names = Vec::with_capacity(XATTR_LIST_BYTES);
        let cleared = match fs::flistxattr(folder, rustix::buffer::spare_capacity(&mut names)) {
            Err(Errno::NOTSUP) => Ok(()),
            listed => listed.and_then(|_| {
                let is_ours = |name: &&[u8]| needs_no_privilege(name) || name.starts_with(b"trusted.");
                let is_unwanted = |name: &&[u8]| entry.real_xattrs().all(|wanted| wanted.name != *name);
                let mut stale = names.split(|&byte| byte == 0).filter(is_ours).filter(is_unwanted);
                stale.try_for_each(|name| made.remove_xattr(name))
            }),
        };
        let has_rules = nfs4_acl_of(folder.as_fd()).is_some_and(|acl| !acl.is_plain());
        let cleared = cleared.and(if has_rules && Acl::of(entry).is_none_or(|acl| acl.is_plain()) {
            made.reset_nfs4_acl()
        } else {
            Ok(())
        });
        let mut present = xattrs_of(folder.as_fd()).unwrap_or_default();
        present.retain(|xattr| needs_no_privilege(&xattr.name));
        explain("remove its old xattrs", cleared).and(self.adorn(made, entry, &present))
    }

    /// Carries on past a failure, and returns the first. A change of owner clears capabilities and set-id bits,
    /// so it comes first; a mode may forbid setting xattrs, so it comes after them. It has the xattrs that are `present`.
    fn adorn(&self, made: Made, entry: &Entry, present: &[Xattr]) -> io::Result<()> {
        let stat = fs::fstat(made.fd())?;
        let mut permissions = Mode::from_raw_mode(entry.permissions.into());
        let mut outcome = Ok(());
        if (stat.st_uid, stat.st_gid) != (entry.uid, entry.gid) {
            // A file system may accept an owner and keep another.
            let has_owner = |now: Stat| now.st_gid == entry.gid && (now.st_uid == entry.uid || !self.is_root);
            let changed = (made.set_owner(self.is_root.then_some(entry.uid), entry.gid))
                .and_then(|()| fs::fstat(made.fd()))
                .and_then(|now| if has_owner(now) { Ok(()) } else { Err(Errno::NOTSUP) });
            // Under another owner, a set-id program would grant rights that it never had.
            if !matches!(entry.kind, Kind::Directory(_)) {
                if stat.st_uid != entry.uid && !(self.is_root && changed.is_ok()) {
                    permissions -= Mode::SUID;
                }
                if stat.st_gid != entry.gid && changed.is_err() {
                    permissions -= Mode::SGID;
                }
            }
            if stat.st_gid != entry.gid && changed.is_err() {
                permissions = for_another_group(permissions);
            }
            if self.is_root {
                outcome = explain("set its owner", changed);
            }
        }
        // An ACL changes the mode too, and may take away our own right to write.
        let (acl, others): (Vec<_>, Vec<_>) = entry.real_xattrs().partition(|xattr| is_access_acl(xattr));
        // A default ACL may have made it without our right to write, which a user's xattr takes.
        let first_mode = Mode::from_raw_mode(stat.st_mode);
        let is_opened = !self.is_root
            && !first_mode.contains(Mode::WUSR)
            && others.iter().any(|xattr| xattr.name.starts_with(b"user.") && !present.contains(xattr))
            && made.set_mode(first_mode | Mode::WUSR).is_ok();
        for xattr in others.iter().chain(&acl).filter(|xattr| !present.contains(xattr)) {
            let set = made.set_xattr(&xattr.name, &xattr.value);
            if set.is_err() && is_access_acl(xattr) {
                permissions &= Mode::from_raw_mode(permissions_without_acl(entry).into());
            }
            if self.must_set(xattr) {
                outcome = outcome.and(explain(&format!("set its xattr {}", xattr.name.escape_ascii()), set));
            }
        }
        // Some NFS servers drop an ACL when the mode is set.
        let differs = match acl.iter().any(|acl| acl.name == NFS4_ACL.as_bytes()) {
            true => Mode::from_raw_mode(fs::fstat(made.fd())?.st_mode) != permissions,
            false => !acl.is_empty() || is_opened || first_mode != permissions,
        };
        // A folder keeps those bits under a new owner. Setting its mode would clear set-gid, if we aren't in its group.
        let may_have_lost_bits = permissions.intersects(Mode::SUID | Mode::SGID)
            && (self.is_root || !matches!(entry.kind, Kind::Directory(_)));
        if (differs || may_have_lost_bits) && !matches!(entry.kind, Kind::Symlink(_)) {
            outcome = outcome.and(explain("set its mode", made.set_mode(permissions)));
        }
        if let Made::Open(file) = made {
            flags::offer(file, entry.flags() & !LOCKING);
        }
        let mtime = Timespec { tv_sec: entry.mtime.seconds, tv_nsec: entry.mtime.nanoseconds.into() };
        let times = Timestamps { last_access: mtime, last_modification: mtime };
        outcome.and(explain("set its time", made.set_times(&times)))?;
        ensure_kept(&fs::fstat(made.fd())?, entry, permissions)
    }
}

/// The rights of the group that something should have aren't meant for the one that it has.
pub fn for_another_group(permissions: Mode) -> Mode {
    permissions - Mode::from_raw_mode((!permissions.bits() & 7) << 3)
}

/// Whether it has the time, as finely as its file system keeps times. The kernel's own stamp on it shows how fine that is.
fn has_time(status: &Status, wanted: Time) -> bool {
    [1, 100, 1_000_000_000].into_iter().any(|nanoseconds| {
        status.stamp.ctime.nanoseconds.is_multiple_of(nanoseconds)
            && status.mtime()
                == Time { nanoseconds: wanted.nanoseconds / nanoseconds * nanoseconds, ..wanted }
    })
}

/// A file system may accept a time or a mode and keep another: the nearest time that fits, or one mode for all.
fn ensure_kept(kept: &Stat, entry: &Entry, permissions: Mode) -> io::Result<()> {
    let mode = Mode::from_raw_mode(kept.st_mode);
    let opened = (mode - permissions) & (Mode::RWXG | Mode::RWXO);
    let flaw = if !opened.is_empty() && !matches!(entry.kind, Kind::Symlink(_)) {
        format!("gave it the mode {:o}, which is more open than {:o}", mode.bits(), permissions.bits())
    } else if kept.st_mtime.abs_diff(entry.mtime.seconds) > TIME_ROUNDING_SECONDS {
        format!("can't hold its time, and has {} s since 1970 for {}", kept.st_mtime, entry.mtime.seconds)
    } else {
        return Ok(());
    };
    Err(io::Error::other(format!("restored, but the target {flaw}")))
}

fn is_access_acl(xattr: &Xattr) -> bool {
    [ACCESS_ACL, NFS4_ACL].iter().any(|name| xattr.name == name.as_bytes())
}

fn repeats_mode(xattr: &Xattr) -> bool {
    xattr.name == NFS4_ACL.as_bytes() && Acl::decode(&xattr.value).is_some_and(|acl| acl.is_plain())
}

pub fn nfs4_acl_of(file: BorrowedFd) -> Option<Acl> {
    let mut stored = vec![0; fs::fgetxattr_query(file, NFS4_ACL).ok()?];
    let len = fs::fgetxattr(file, NFS4_ACL, &mut stored[..]).ok()?;
    Acl::decode(stored.get(..len)?)
}

fn needs_no_privilege(xattr: &[u8]) -> bool {
    xattr.starts_with(b"user.") || xattr.starts_with(b"system.posix_acl_")
}

/// It keeps only a quota's kind of error: `ENOSPC` may only mean that a file's xattrs outgrow their block, and mustn't stop the restore.
fn explain(doing: &str, result: rustix::io::Result<()>) -> io::Result<()> {
    let kind =
        |errno| if errno == Errno::DQUOT { io::ErrorKind::QuotaExceeded } else { io::ErrorKind::Other };
    result.map_err(|errno| io::Error::new(kind(errno), format!("restored, but couldn't {doing}: {errno}")))
}

impl<'a> Made<'a> {
    fn fd(self) -> BorrowedFd<'a> {
        let (Self::Open(fd) | Self::Handle(fd)) = self;
        fd
    }

    fn set_owner(self, uid: Option<u32>, gid: u32) -> rustix::io::Result<()> {
        // The kernel reads this value as "leave it as it is".
        if uid == Some(u32::MAX) || gid == u32::MAX {
            return Err(Errno::INVAL);
        }
        fs::chownat(self.fd(), "", uid.map(Uid::from_raw), Some(Gid::from_raw(gid)), AtFlags::EMPTY_PATH)
    }

    fn set_xattr(self, name: &[u8], value: &[u8]) -> rustix::io::Result<()> {
        match self {
            Self::Open(fd) => fs::fsetxattr(fd, name, value, XattrFlags::empty()),
            Self::Handle(fd) => fs::setxattr(path_of(fd), name, value, XattrFlags::empty()),
        }
    }

    fn remove_xattr(self, name: &[u8]) -> rustix::io::Result<()> {
        let removed = match self {
            Self::Open(fd) => fs::fremovexattr(fd, name),
            Self::Handle(fd) => fs::removexattr(path_of(fd), name),
        };
        if removed == Err(Errno::NODATA) { Ok(()) } else { removed }
    }

    /// Such an ACL can't be removed. The mode, which is set later, gives the others their rights.
    fn reset_nfs4_acl(self) -> rustix::io::Result<()> {
        self.set_xattr(NFS4_ACL.as_bytes(), &Acl::for_owner_alone().encode())
    }

    fn set_mode(self, mode: Mode) -> rustix::io::Result<()> {
        match self {
            Self::Open(fd) => fs::fchmod(fd, mode),
            Self::Handle(fd) => fs::chmod(path_of(fd), mode),
        }
    }

    fn set_times(self, times: &Timestamps) -> rustix::io::Result<()> {
        match self {
            Self::Open(fd) => fs::futimens(fd, times),
            Self::Handle(fd) => fs::utimensat(CWD, path_of(fd), times, AtFlags::empty()),
        }
    }
}
