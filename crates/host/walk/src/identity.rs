//! When two sights are of the same file. An inode number alone doesn't say: numbers are used again, each subvolume and
//! each disk has its own, a bind mount shows them twice, and a file server may make them up.

use std::os::fd::BorrowedFd;

use cairn_content::folder::Folder;
use cairn_format::tree::{Entry, Kind, Stamp, Time};
use cairn_source::inspect::{Status, link_target, magic_number};
use rustix::fs::FileType;

use super::moment::{Birth, Moment};

/// If two names have the same, the tree needs only one of them.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Identity {
    /// See [`Folder::view`].
    view: u64,
    device: u64,
    inode: u64,
    /// The size and the mtime. A file that has been written to, or that only got the other's number, is another.
    version: (u64, i64, u32),
}

impl Identity {
    fn new(above: &Folder, device: u64, inode: u64, file_type: FileType, size: u64, mtime: Time) -> Self {
        let size = if file_type == FileType::RegularFile { size } else { 0 };
        let is_local_folder = file_type == FileType::Directory && !above.ground().has_foreign_clock();
        let version = if is_local_folder { (0, 0, 0) } else { (size, mtime.seconds, mtime.nanoseconds) };
        Self { view: above.view(), device, inode, version }
    }

    /// Of a name in `above`. A file with several names has none, since each of them must be saved.
    pub fn of(above: &Folder, status: &Status) -> Option<Self> {
        let Status { device, stamp, file_type, size, has_other_names, .. } = *status;
        (!has_other_names).then(|| Self::new(above, device, stamp.inode, file_type, size, status.mtime()))
    }
}

/// Whether a server's inode numbers are known to follow the files. Others may belong to the paths.
pub fn numbers_by_file(folder: BorrowedFd) -> bool {
    const NFS_MAGIC: u32 = 0x6969;
    magic_number(folder) == Some(NFS_MAGIC)
}

/// A folder at which another device or mount begins.
#[derive(Clone, Copy)]
pub struct Border {
    pub device: u64,
    pub is_mount: bool,
    pub has_server: bool,
}

/// What the last look has under a name.
pub struct Saved {
    pub entry: Entry,
    /// Also if the entry has none, as far as there was room to remember it.
    pub stamp: Option<Stamp>,
    pub border: Option<Border>,
}

impl Saved {
    pub fn is_folder(&self) -> bool {
        matches!(self.entry.kind, Kind::Directory(_))
    }

    pub fn is_mount(&self) -> bool {
        self.border.is_some_and(|border| border.is_mount)
    }

    fn device(&self, above: &Folder) -> u64 {
        self.border.map_or(above.status.device, |border| border.device)
    }

    fn file_type(&self) -> FileType {
        match self.entry.kind {
            Kind::File(_) => FileType::RegularFile,
            Kind::Directory(_) => FileType::Directory,
            Kind::Symlink(_) => FileType::Symlink,
            Kind::Special(_) => FileType::Unknown,
        }
    }

    fn has_type_of(&self, status: &Status) -> bool {
        match self.entry.kind {
            Kind::Special(special) => status.special() == Some(special),
            _ => status.file_type == self.file_type(),
        }
    }

    /// See [`Identity::of`].
    pub fn identity(&self, above: &Folder) -> Option<Identity> {
        let (entry, inode) = (&self.entry, self.stamp?.inode);
        let file_type = self.file_type();
        (entry.hard_link.is_none() && file_type != FileType::Unknown)
            .then(|| Identity::new(above, self.device(above), inode, file_type, entry.size(), entry.mtime))
    }

    /// Whether its name in `above`, which is open as `directory`, still leads to it. `status` is the name's now.
    pub fn is(&self, above: &Folder, directory: BorrowedFd, status: &Status, pass_start: Moment) -> bool {
        if !self.has_type_of(status) || self.is_folder() && self.device(above) != status.device {
            return false;
        }
        if let Kind::Symlink(target) = &self.entry.kind
            && link_target(directory, &self.entry.name).is_ok_and(|now| now != *target)
        {
            return false;
        }
        let looks_alike = self.entry.mtime == status.mtime()
            && (status.file_type != FileType::RegularFile || self.entry.size() == status.size);
        let Some(stamp) = self.stamp else {
            return self.is_folder() || looks_alike && !pass_start.may_precede(status.stamp.ctime);
        };
        let (ground, is_untouched) = (above.ground(), looks_alike && stamp.ctime == status.stamp.ctime);
        if stamp.inode != status.stamp.inode {
            // Some file systems make up a new number for a file that they forgot.
            return is_untouched && !ground.shows_all_changes();
        }
        // All that is in a folder is compared in its turn. A server's number may belong to the path, whatever is there.
        let is_new = || Moment::at(stamp.ctime).birth_of(directory, &self.entry.name) == Birth::After;
        is_untouched || self.is_folder() || !ground.has_foreign_clock() && !is_new()
    }

    /// Whether a server's file that [`Self::is`] no longer this one may only have been written to.
    pub fn may_have_become(&self, above: &Folder, status: &Status) -> bool {
        above.ground().has_foreign_clock()
            && self.has_type_of(status)
            && self.stamp.is_none_or(|stamp| stamp.inode == status.stamp.inode)
    }

    /// Whether the regular file that has its name now has another size or mtime.
    pub fn differs_from(&self, status: &Status) -> bool {
        (self.entry.size(), self.entry.mtime) != (status.size, status.mtime())
    }
}
