//! What a snapshot records of one name in a directory.

use serde::{Deserialize, Serialize};

use super::Extent;
use crate::chunk::ChunkRef;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// One path component. Once decoded it is never empty, `.` or `..`, and holds no `/` or NUL.
    pub name: Vec<u8>,
    pub kind: Kind,
    /// The low twelve bits of the mode.
    pub permissions: u16,
    pub uid: u32,
    pub gid: u32,
    pub mtime: Time,
    /// Sorted by name. ACLs and capabilities are among them.
    pub xattrs: Vec<Xattr>,
    /// Set if this is no directory and had other names, inside the snapshot or not.
    pub hard_link: Option<HardLink>,
    /// `None` makes the next backup read this entry again.
    pub stamp: Option<Stamp>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    File(Content),
    /// Names the top [`DirectoryNode`](super::DirectoryNode).
    Directory(ChunkRef),
    Symlink(Vec<u8>),
    Special(Special),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// An empty or tiny file, for which a chunk would cost more than its bytes.
    Inline(Vec<u8>),
    Extent(Extent),
}

impl Kind {
    pub fn extent(&self) -> Option<Extent> {
        if let Self::File(content) = self { content.extent() } else { None }
    }
}

impl From<Option<Extent>> for Content {
    fn from(extent: Option<Extent>) -> Self {
        extent.map_or(Self::Inline(Vec::new()), Self::Extent)
    }
}

impl Content {
    pub fn extent(&self) -> Option<Extent> {
        if let Self::Extent(extent) = self { Some(*extent) } else { None }
    }

    pub fn size(&self) -> u64 {
        match self {
            Self::Inline(bytes) => bytes.len() as u64,
            Self::Extent(extent) => extent.len,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Special {
    Fifo,
    Socket,
    CharacterDevice { major: u32, minor: u32 },
    BlockDevice { major: u32, minor: u32 },
}

/// Since 1970. `nanoseconds` is below a billion, and counts forward also when `seconds` is negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time {
    pub seconds: i64,
    pub nanoseconds: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Xattr {
    pub name: Vec<u8>,
    pub value: Vec<u8>,
}

/// Entries of one snapshot with the same device, inode and content were one file. The inode alone proves too little,
/// because its number can be reused while a backup runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HardLink {
    pub device: u64,
    pub inode: u64,
    /// Equal for equal bytes, whichever chunks they became under each name. This needs level 3.
    pub digest: Option<[u8; 16]>,
}

/// What tells the next backup that an entry is unchanged. No program can set either field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    pub inode: u64,
    pub ctime: Time,
}

impl Entry {
    /// Sets [`HardLink::digest`], if the entry has other names.
    pub fn with_link_digest(self, digest: Option<[u8; 16]>) -> Self {
        Self { hard_link: self.hard_link.map(|link| HardLink { digest, ..link }), ..self }
    }

    /// The chunk that holds this entry's content or listing, or the top of their tree.
    pub fn chunk(&self) -> Option<ChunkRef> {
        match self.kind {
            Kind::File(Content::Extent(extent)) => extent.chunk,
            Kind::Directory(chunk) => Some(chunk),
            _ => None,
        }
    }

    /// The length of a file or of a symlink's target.
    pub fn size(&self) -> u64 {
        match &self.kind {
            Kind::File(content) => content.size(),
            Kind::Symlink(target) => target.len() as u64,
            _ => 0,
        }
    }

    /// About how many bytes the entry takes in a node.
    pub fn weight(&self) -> usize {
        let body = match &self.kind {
            Kind::File(Content::Inline(bytes)) | Kind::Symlink(bytes) => bytes.len(),
            _ => 0,
        };
        let xattrs = self.xattrs.iter().map(|xattr| xattr.name.len() + xattr.value.len());
        self.name.len() + body + xattrs.sum::<usize>()
    }
}
