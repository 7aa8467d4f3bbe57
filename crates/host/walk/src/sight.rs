//! The first sight of a name. What is excluded is ruled out before anything is asked about it, so a mount that
//! is left out is never touched.

use std::{
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::Path,
    sync::Arc,
};

use cairn_content::{access, folder::Folder, stages::Stages};
use cairn_format::tree::Entry;
use rustix::fs::{AtFlags, FileType, Mode, OFlags, Statx, StatxAttributes, StatxFlags, openat, statx};

use super::{
    guide::Guided,
    names::Hint,
    scope::{Scope, Standing},
};
use cairn_source::{
    filter::{is_cairns_own, is_part_of_mirror},
    guarded,
    inspect::{self, Status},
    mounts::calls::timed,
    patterns::Progress,
    selection::REFUSED_SYMLINK,
};

const BTRFS_MAGIC: u32 = 0x9123_683e;
/// The inode of a subvolume's root, and that of the empty folder which stands for one in a snapshot.
pub const SUBVOLUME_INODES: [u64; 2] = [256, 2];
/// The name and the inode of the folder in which ZFS shows a dataset's snapshots, also over NFS. Each is mounted only once
/// it is opened, so the table of mounts can't keep a backup out.
pub const ZFS_SNAPSHOTS: (&[u8], u64) = (b".zfs", (1 << 48) - 1);

/// The folder whose names are being examined.
pub struct Site<'s, 'a> {
    pub folder: &'s Arc<Folder>,
    pub descriptor: &'s Arc<OwnedFd>,
    pub directory: BorrowedFd<'s>,
    pub standing: Standing<'a>,
    pub progress: &'s Progress,
    /// Whether an earlier look of this pass saved the folder under this path.
    pub was_saved: bool,
    pub guided: Option<&'s Guided>,
}

pub enum Sight<'a> {
    Seen(Seen<'a>),
    /// It is excluded, or was reported as unreadable.
    LeftOut,
    /// It is a cache of Cairn's, or holds a node's shards, a mirror or the snapshots of ZFS.
    Own,
    /// It holds keys of Cairn's.
    Key,
    Gone,
    /// A mount that isn't entered.
    MountPoint,
}

pub struct Seen<'a> {
    pub standing: Standing<'a>,
    pub status: Status,
}

impl Seen<'_> {
    /// Whoever names a volume or a pipe means its content, but `find` names all that it meets. A volume that it has listed
    /// is read all the same unless its folder is named too, since its node would be a poor backup of it.
    pub fn is_stream(&self) -> bool {
        let is_exact = self.standing.selection.is_some_and(|selection| selection.is_exact);
        self.standing.is_named()
            && match self.status.file_type {
                FileType::Fifo => !is_exact,
                FileType::BlockDevice => !(is_exact && self.standing.is_in_named),
                _ => inspect::inherited_socket(&self.status).is_some(),
            }
    }
}

/// Whether `old`, the parent's entry for this name, still has its content and xattrs. A folder's never does.
pub fn is_unchanged(stages: &Stages, site: &Site, name: &[u8], seen: &Seen, old: Option<&Entry>) -> bool {
    let Seen { status, standing } = seen;
    // A new file's volume must be recorded too.
    let ground = (status.file_type != FileType::Directory && !seen.is_stream())
        .then(|| stages.trust.file(&site.folder.ground(), name, site.directory, status));
    old.zip(ground).is_some_and(|(old, ground)| {
        let access = || access::of_unchanged(site.folder, old, status, standing.follows_symlink);
        let (images, path) = (&stages.reader.thin_images, || site.folder.path_of(name));
        stages.trust.is_unchanged(&ground, status, old)
            && !stages.cutter.must_cut_again(old, access())
            && (status.file_type != FileType::RegularFile
                || ground.still_has_flags(site.directory, location(name, seen), old)
                    && !stages.reader.finds_credential(name, status, || open(site, name, seen))
                    && images.follow(stages.reader, (name, status, old), path, || open(site, name, seen)))
    })
}

fn location<'n>(name: &'n [u8], seen: &'n Seen) -> &'n [u8] {
    seen.standing.stand_in().map_or(name, |path| path.as_os_str().as_encoded_bytes())
}

fn open(site: &Site, name: &[u8], seen: &Seen) -> io::Result<OwnedFd> {
    Ok(inspect::open_file(site.directory, location(name, seen), seen.standing.follows_symlink)?)
}

/// Whether a file that seems unchanged is found to have other bytes than `old`, which is then named as a flaw.
pub fn fails_spot_check(stages: &Stages, site: &Site, name: &[u8], seen: &Seen, old: Option<&Entry>) -> bool {
    let (status, open) = (&seen.status, || open(site, name, seen));
    let fails =
        !stages.only_counts() && old.is_some_and(|old| stages.reader.finds_unseen_change(status, old, open));
    if fails {
        stages.report.flaw(&site.folder.path_of(name), cairn_content::report::Flaw::ChangedUnseen);
    }
    fails
}

impl<'a> Scope<'a> {
    pub(super) fn see(&self, site: &Site<'_, 'a>, name: &[u8], hint: Hint) -> io::Result<Sight<'a>> {
        let (filter, mounts, mut standing) = (self.filter, self.mounts, site.standing.child(name));
        // No pattern, such as one for hidden files, may hide that a restore has taken files from this folder.
        let patterns = filter.patterns.as_ref().filter(|_| !cairn_source::aside::is_closed_folder(name));
        let rules = patterns.map(|patterns| patterns.rules(site.progress, name)).unwrap_or_default();
        let is_optional = standing.selection.is_none();
        let hidden_mount = standing.hidden_mount();
        let shows_mount = hidden_mount.is_some() || standing.stand_in().is_none();
        let mount = hidden_mount.or_else(|| mounts.at(site.directory, name));
        let is_folder = match hint.file_type {
            FileType::Unknown => mount.as_ref().map(|_| true),
            known => Some(known == FileType::Directory),
        };
        let is_excluded =
            is_folder.map_or(rules.exclude(true) && rules.exclude(false), |is| rules.exclude(is));
        let path = || site.folder.path_of(name);
        if is_optional && is_excluded {
            // A restore learns from the saved marker that the rest of its folder was left out.
            if filter.is_marker(name) {
                self.met.note_gap(path);
            }
            return Ok(Sight::LeftOut);
        }
        let is_kept_out = mount.as_ref().is_some_and(|mount| mount.is_left_out);
        if is_optional && is_kept_out {
            self.met.note_gap(path);
            return Ok(if is_folder == Some(true) { Sight::MountPoint } else { Sight::LeftOut });
        }
        mounts.calls.ensure_not_hung(path)?;
        if standing.selection.is_some_and(|selection| selection.is_refused) {
            return Err(io::Error::other(REFUSED_SYMLINK));
        }
        if let Some(folder) = standing.stand_in().filter(|_| !shows_mount) {
            if mounts.is_on_a_server(folder) {
                mounts.ensure_answers(site.directory, standing.location(name), folder)?;
            }
        } else if let Some(mount) = mount.as_ref().filter(|mount| mount.has_server) {
            if is_optional && filter.one_file_system && is_folder == Some(true) {
                self.met.note_gap(path);
                return Ok(Sight::MountPoint);
            }
            // In a snapshot, the name leads only to the folder beneath.
            let location = standing.stand_in().map_or(name, |_| mount.path.as_os_str().as_encoded_bytes());
            mounts.ensure_answers(site.directory, location, &mount.path)?;
        } else if standing.follows_symlink
            && mounts.has_servers()
            && Status::at(site.directory, name, false)?.file_type == FileType::Symlink
        {
            mounts.ensure_answers(site.directory, name, &site.folder.path_of(name))?;
        }
        if standing.follows_symlink && standing.stand_in().is_none() {
            let is_last = standing.selection.is_some_and(|selection| selection.children.is_empty());
            // What is no symlink now isn't followed if it becomes one.
            standing.follows_symlink = Status::at(site.directory, name, false)?.file_type
                == FileType::Symlink
                && !(is_last && filter.exact.contains(&path()));
            standing.follows_symlink.then(|| guarded::check_links(&path())).transpose()?;
        }
        // What a mount has cached may be what the last look saw.
        let status_at = if site.was_saved { Status::fresh_at } else { Status::at };
        let status = status_at(site.directory, standing.location(name), standing.follows_symlink)?;
        let place = (site.directory, standing.location(name), standing.follows_symlink);
        if filter.own_keys.include((name, path), place, &status) {
            self.met.note_key(path());
            return Ok(Sight::Key);
        }
        let is_folder = status.file_type == FileType::Directory;
        // A server may give many files one number.
        let is_own_cache = |(identity, own_name): &((u64, u64), Vec<u8>)| {
            is_folder
                && *identity == status.identity()
                && (own_name == name || !site.folder.ground().has_foreign_clock())
        };
        let is_own = self.own_cache.as_ref().is_some_and(is_own_cache)
            || is_cairns_own(site.directory, name, status.file_type)
            || (name, status.stamp.inode) == ZFS_SNAPSHOTS
            || is_folder && !site.standing.is_named() && is_part_of_mirror(site.directory, name);
        // Of a marked folder, only the marker and the ways to named paths are looked at.
        let is_marked_out = !is_optional
            && !filter.is_marker(name)
            && self.marker_in(site.directory, site.standing).is_some();
        if rules.exclude(is_folder) || filter.is_too_large(&status) || is_own || is_kept_out || is_marked_out
        {
            if is_optional {
                if !rules.exclude(is_folder) || filter.is_marker(name) {
                    self.met.note_gap(path);
                }
                return Ok(if is_own { Sight::Own } else { Sight::LeftOut });
            }
            standing = standing.excluded();
        }
        let is_on_other_device = status.device != site.folder.status.device;
        // The device tells of mounts that the table doesn't: those made since, or all if `/proc` is missing.
        if filter.one_file_system
            && is_folder
            && (mount.is_some() || is_on_other_device && !is_subvolume(site.directory, &status))
        {
            standing = standing.excluded();
        }
        if standing.is_wanted && hides_subvolume(site, name, standing, &status) {
            if !is_optional || !self.keeps_out_of_live(&path()) {
                return Err(io::Error::other(
                    "it is a subvolume that got no snapshot of its own, as when it has just been made or renamed",
                ));
            }
            standing = standing.excluded();
        }
        if site.standing.is_wanted && !standing.is_wanted {
            self.met.note_gap(path);
        }
        // A stand-in has a device of its own, whatever it stands for.
        let is_border = || match standing.stand_in() {
            Some(_) if standing.may_be_detour() && mounts.ensure_all_answer([path()].iter()).is_err() => {
                false
            }
            Some(_) => leads_to_border(&path()),
            // A symlink may cross any mount on its way.
            None => is_on_other_device || standing.follows_symlink,
        };
        if is_folder && (standing.is_wanted || !is_optional) && (mount.is_some() || is_border()) {
            let live = standing.stand_in().map(|_| path());
            let way = live.as_ref().map_or(name, |live| live.as_os_str().as_encoded_bytes());
            let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
            let top = timed(|| openat(site.directory, way, flags, Mode::empty()));
            self.met.note_mount(path, top.ok().and_then(|top| mounts.table().identity_of(top.as_fd())));
        }
        Ok(Sight::Seen(Seen { standing, status }))
    }

    /// Whether a marker or `-x` leaves out what this machine has in the folder at `path`.
    fn keeps_out_of_live(&self, path: &Path) -> bool {
        let (path, flags) =
            (path.as_os_str().as_encoded_bytes(), OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW);
        self.filter.one_file_system && inspect::is_mount_point(rustix::fs::CWD, path)
            || inspect::open(rustix::fs::CWD, path, flags)
                .is_ok_and(|live| self.filter.marker_in(live.as_fd()).is_some())
    }
}

/// Whether `path` leads, on this machine, to a mount point or to another device than its folder has.
fn leads_to_border(path: &Path) -> bool {
    let status = |path| statx(rustix::fs::CWD, path, AtFlags::NO_AUTOMOUNT, StatxFlags::empty()).ok();
    let device = |found: &Statx| (found.stx_dev_major, found.stx_dev_minor);
    status(path).zip(path.parent().and_then(status)).is_some_and(|(own, above)| {
        own.stx_attributes.contains(StatxAttributes::MOUNT_ROOT) || device(&own) != device(&above)
    })
}

/// A snapshot shows each subvolume in it as an empty folder. That is the truth only if the live folder is such a one too.
fn hides_subvolume(site: &Site, name: &[u8], standing: Standing, status: &Status) -> bool {
    let is_stub = |status: &Status| status.stamp.inode == SUBVOLUME_INODES[1];
    let is_on_btrfs = || {
        inspect::open(site.directory, standing.location(name), OFlags::PATH)
            .is_ok_and(|itself| is_subvolume(itself.as_fd(), status))
    };
    let live = || {
        let path = site.folder.path_of(name);
        Status::at(rustix::fs::CWD, path.as_os_str().as_encoded_bytes(), standing.follows_symlink)
    };
    is_stub(status) && is_on_btrfs() && !live().is_ok_and(|live| is_stub(&live))
}

/// Whether this is the folder that stands for a subvolume in a snapshot. It can never hold a name.
pub fn is_subvolume_stub(folder: BorrowedFd, inode: u64) -> bool {
    inode == SUBVOLUME_INODES[1] && inspect::magic_number(folder) == Some(BTRFS_MAGIC)
}

/// Each subvolume has a device number of its own, though it is part of its parent's file system.
fn is_subvolume(above: BorrowedFd, status: &Status) -> bool {
    SUBVOLUME_INODES.contains(&status.stamp.inode) && inspect::magic_number(above) == Some(BTRFS_MAGIC)
}
