//! What the target has under a restored name. It is only ever read, as it may be a hard link to something outside.

use std::{
    cell::{OnceCell, RefCell},
    fs::File,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    ops::Range,
    os::{fd::AsFd, unix::fs::FileExt},
    sync::Arc,
};

use bytes::Bytes;
use cairn_format::{
    keys::HostKeys,
    tree::{Content, Entry, Kind, Region, Time},
};
use cairn_snapshot::read::SnapshotPath;
use cairn_source::{
    inspect::{self, Status},
    page_cache::Medium,
};
use rustix::{
    fs::{self, FileType, OFlags, SeekFrom},
    io::Errno,
};

use super::{attributes::Restorer, displace::differs, folder::Folder};

/// A file is compared this much at a time.
const READ_BYTES: u64 = 512 << 10;

/// It is asked just before whatever lies at a path is replaced or deleted. If it fails, that stays, and is named as a problem.
pub type Guard = Arc<dyn Fn(&SnapshotPath) -> cairn_core::Result<()> + Send + Sync>;

/// Which of the target's files a restore replaces.
#[derive(Clone, Copy, PartialEq)]
pub enum Overwrite {
    /// All, and it reads none of them.
    Always,
    /// Those whose bytes or attributes differ.
    IfChanged,
    /// Those that are older than the snapshot's.
    IfNewer,
    Never,
}

impl Overwrite {
    /// Whether an existing folder takes the snapshot's attributes, and a file makes way for a folder.
    pub fn changes_folders(self) -> bool {
        matches!(self, Self::Always | Self::IfChanged)
    }

    pub fn may_spare(self) -> bool {
        matches!(self, Self::IfNewer | Self::Never)
    }

    pub fn spares(self, old: &Status, saved_mtime: Time) -> bool {
        self == Self::Never || self == Self::IfNewer && old.mtime() >= saved_mtime
    }
}

/// Tells a restored file from one that has taken its name, and perhaps its inode's number too.
#[derive(Clone, Copy, PartialEq)]
pub struct Mark {
    identity: (u64, u64),
    /// A hash of its kind, size, time, owner and mode.
    pub outline: u64,
}

impl Mark {
    pub fn of(file: &Status) -> Self {
        let Time { seconds, nanoseconds } = file.mtime();
        let outline =
            (file.file_type.as_raw_mode(), file.size, seconds, nanoseconds, file.uid(), file.permissions());
        Self {
            identity: file.identity(),
            outline: BuildHasherDefault::<DefaultHasher>::new().hash_one(outline),
        }
    }
}

pub struct Old {
    pub status: Status,
    /// Set for a regular file that can be read.
    pub file: Option<File>,
    /// The same, opened for direct reads when the first is due, if its file system has them.
    direct: OnceCell<Option<Medium>>,
    ahead: RefCell<Ahead>,
}

/// The kernel doesn't read ahead of direct reads.
#[derive(Default)]
struct Ahead {
    start: u64,
    bytes: Vec<u8>,
    expected_end: u64,
}

impl Old {
    /// Opens no device and follows no symlink.
    pub fn find(folder: &Folder, name: &[u8]) -> Option<Self> {
        Some(Self::open(folder, name, Status::at(folder.as_fd(), name, false).ok()?))
    }

    /// What has the name of `entry`. With another size or time it will be replaced, and is only a source of pieces, for
    /// which the page cache will do.
    pub fn under(folder: &Folder, entry: &Entry) -> Option<Self> {
        let status = Status::at(folder.as_fd(), &entry.name, false).ok()?;
        if (status.size, status.mtime().seconds) == (entry.size(), entry.mtime.seconds) {
            return Some(Self::open(folder, &entry.name, status));
        }
        let old = match entry.kind.extent() {
            Some(_) => Self::open(folder, &entry.name, status),
            None => Self { status, file: None, direct: OnceCell::new(), ahead: RefCell::default() },
        };
        Some(Self { direct: None.into(), ..old })
    }

    fn open(folder: &Folder, name: &[u8], status: Status) -> Self {
        let open = || {
            let flags = OFlags::NOFOLLOW | OFlags::NOCTTY | OFlags::NONBLOCK;
            let file = inspect::open(folder.as_fd(), name, flags).ok()?;
            (Status::of(file.as_fd()).ok()? == status).then(|| File::from(file))
        };
        let file = (status.file_type == FileType::RegularFile).then(open).flatten();
        Self { status, file, direct: OnceCell::new(), ahead: RefCell::default() }
    }

    /// Whether two names have the same kind, content, owner, mode and time.
    pub fn are_alike(folder: &Folder, names: [&[u8]; 2]) -> bool {
        let [one, other] = names.map(|name| {
            let status = Status::at(folder.as_fd(), name, false).ok()?;
            let entry = status.entry(Vec::new(), Kind::Symlink(Vec::new()), Vec::new(), false);
            Some(Entry { hard_link: None, ..entry })
        });
        one == other && Self::have_same_body(folder, names)
    }

    /// Whether they have the same kind and content, and the first wasn't written to while it was read.
    fn have_same_body(folder: &Folder, names: [&[u8]; 2]) -> bool {
        let [Some(one), Some(other)] = names.map(|name| Self::find(folder, name)) else { return false };
        let outline = |Self { status, .. }: &Self| (status.file_type, status.size, status.represented_device);
        let is_same_at = |start: u64| {
            let range = start..one.status.size.min(start + READ_BYTES);
            one.read(range.clone()).is_some_and(|bytes| Some(bytes) == other.read(range))
        };
        let [target, other_target] = names.map(|name| move || inspect::link_target(folder.as_fd(), name));
        outline(&one) == outline(&other)
            && match one.status.file_type {
                FileType::RegularFile => (0..one.status.size).step_by(READ_BYTES as usize).all(is_same_at),
                FileType::Symlink => target().is_ok_and(|target| Ok(target) == other_target()),
                _ => true,
            }
            && Status::at(folder.as_fd(), names[0], false).is_ok_and(|now| !differs(Some(one.status), &now))
    }

    pub fn is_of_kind(&self, entry: &Entry) -> bool {
        match entry.kind {
            Kind::File(_) => self.status.file_type == FileType::RegularFile,
            Kind::Directory(_) => self.status.file_type == FileType::Directory,
            Kind::Symlink(_) => self.status.file_type == FileType::Symlink,
            Kind::Special(special) => self.status.special() == Some(special),
        }
    }

    /// Whether it is what `entry` describes, as far as the entry itself tells. A file's pieces are checked apart.
    pub fn has_body(&self, folder: &Folder, entry: &Entry) -> bool {
        self.is_of_kind(entry)
            && match &entry.kind {
                Kind::File(content) if content.size() != self.status.size => false,
                Kind::File(Content::Inline(bytes)) => self.read(0..self.status.size).as_ref() == Some(bytes),
                Kind::Symlink(to) => inspect::link_target(folder.as_fd(), &entry.name).as_ref() == Ok(to),
                _ => true,
            }
    }

    /// Whether it has the attributes that a restore would give it, and no more names than that.
    pub fn has_attributes(&self, folder: &Folder, entry: &Entry, restorer: &Restorer) -> bool {
        let file = self.file.as_ref().map(AsFd::as_fd);
        let xattrs = || match file {
            Some(file) => inspect::xattrs_of(file),
            None => inspect::xattrs_at(folder.as_fd(), &entry.name, Vec::new),
        };
        (entry.hard_link.is_some() || !self.status.has_other_names)
            && restorer.would_give(entry, &self.status, xattrs, file)
    }

    /// All up to `end` is about to be compared, so a disk can read several pieces in one go.
    pub fn expect(&self, end: u64) {
        self.ahead.borrow_mut().expected_end = end.min(self.status.size);
    }

    /// Whether the disk has the region's bytes at `offset`.
    pub fn has(&self, keys: &HostKeys, offset: u64, region: &Region) -> bool {
        self.read(offset..offset + region.len).is_some_and(|bytes| region.holds(keys, &bytes))
    }

    /// The bytes at `offset`, if they are the region's. They are for a new file, so the page cache will do.
    pub fn bytes_of(&self, keys: &HostKeys, offset: u64, region: &Region) -> Option<Bytes> {
        self.read_cached(offset..offset + region.len)
            .filter(|bytes| region.holds(keys, bytes))
            .map(Bytes::from)
    }

    pub fn has_zeros(&self, Range { mut start, end }: Range<u64>) -> bool {
        let Some(file) = &self.file else { return false };
        loop {
            start = match fs::seek(file, SeekFrom::Data(start)) {
                Err(Errno::NXIO) => end,
                found => found.unwrap_or(start),
            };
            if start >= end {
                return true;
            }
            if self
                .read(start..end.min(start + READ_BYTES))
                .is_none_or(|bytes| bytes.iter().any(|&byte| byte != 0))
            {
                return false;
            }
            start += READ_BYTES;
        }
    }

    /// Reads past the page cache, which keeps the pages of a failed write and calls them clean.
    fn read(&self, Range { start, end }: Range<u64>) -> Option<Vec<u8>> {
        let open = || Medium::new(self.file.as_ref()?.try_clone().ok()?, &self.status).ok()?.past_cache();
        let is_within = start < end && end <= self.status.size;
        let Some(direct) = is_within.then(|| self.direct.get_or_init(open).as_ref()).flatten() else {
            return self.read_cached(start..end);
        };
        let mut ahead = self.ahead.borrow_mut();
        if start < ahead.start || end > ahead.start + ahead.bytes.len() as u64 {
            let mut bytes = vec![0; (ahead.expected_end.min(start + READ_BYTES).max(end) - start) as usize];
            match direct.read_at(&mut bytes, start) {
                // Some file systems refuse a direct read only now.
                Err(cause) if cause.kind() == std::io::ErrorKind::InvalidInput => {
                    return self.read_cached(start..end);
                }
                read => bytes.truncate(read.ok()?),
            }
            (ahead.start, ahead.bytes) = (start, bytes);
        }
        ahead.bytes.get((start - ahead.start) as usize..(end - ahead.start) as usize).map(<[u8]>::to_vec)
    }

    fn read_cached(&self, Range { start, end }: Range<u64>) -> Option<Vec<u8>> {
        let file = self.file.as_ref().filter(|_| end <= self.status.size)?;
        let mut bytes = vec![0; (end - start) as usize];
        file.read_exact_at(&mut bytes, start).ok().map(|()| bytes)
    }
}
