//! An entry as a leaf stores it: as its difference from the entry before. Neighbours mostly share an owner
//! and a mode and lie close in time, and a leaf is too short for a compressor to find that out.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::{Content, Entry, Extent, HardLink, Kind, Special, Stamp, Time, Xattr};
use crate::chunk::{ChunkKind, ChunkRef};

#[derive(Serialize, Deserialize)]
pub(super) struct Row<'a> {
    /// How many bytes of the previous name come before `suffix`.
    shared: u8,
    suffix: &'a [u8],
    #[serde(borrow)]
    body: Body<'a>,
    /// `None` repeats the previous entry's.
    access: Option<Access>,
    mtime: TimeStep,
    stamp: Option<(i64, TimeStep)>,
    rare: Option<(Cow<'a, [Xattr]>, Link)>,
}

/// The first two are stored as the optional device and inode of level 2 were.
#[derive(Default, Serialize, Deserialize)]
enum Link {
    #[default]
    None,
    Plain(u64, u64),
    WithDigest(u64, u64, [u8; 16]),
}

impl Link {
    fn of(entry: &Entry) -> Self {
        match entry.hard_link {
            None => Self::None,
            Some(HardLink { device, inode, digest: None }) => Self::Plain(device, inode),
            Some(HardLink { device, inode, digest: Some(digest) }) => Self::WithDigest(device, inode, digest),
        }
    }

    fn hard_link(self) -> Option<HardLink> {
        match self {
            Self::None => None,
            Self::Plain(device, inode) => Some(HardLink { device, inode, digest: None }),
            Self::WithDigest(device, inode, digest) => Some(HardLink { device, inode, digest: Some(digest) }),
        }
    }
}

/// `Chunk` and `Directory` each take the node's next child.
#[derive(Serialize, Deserialize)]
enum Body<'a> {
    Chunk { len: u64 },
    Directory,
    Inline(&'a [u8]),
    Hole { len: u64 },
    Symlink(&'a [u8]),
    Special(Special),
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Access {
    permissions: u16,
    uid: u32,
    gid: u32,
}

#[derive(Serialize, Deserialize)]
struct TimeStep(i64, i32);

impl TimeStep {
    fn between(from: Time, to: Time) -> Self {
        Self(to.seconds.wrapping_sub(from.seconds), to.nanoseconds.wrapping_sub(from.nanoseconds) as i32)
    }

    fn after(&self, from: Time) -> Option<Time> {
        let nanoseconds = from.nanoseconds.wrapping_add_signed(self.1);
        (nanoseconds < 1_000_000_000)
            .then_some(Time { seconds: from.seconds.wrapping_add(self.0), nanoseconds })
    }
}

/// What the rows so far have established.
#[derive(Default)]
pub(super) struct Previous {
    access: Access,
    mtime: Time,
    stamp: Stamp,
}

impl Previous {
    pub fn then(self, entry: &Entry) -> Self {
        Self { access: Access::of(entry), mtime: entry.mtime, stamp: entry.stamp.unwrap_or(self.stamp) }
    }
}

impl Access {
    fn of(entry: &Entry) -> Self {
        Self { permissions: entry.permissions, uid: entry.uid, gid: entry.gid }
    }
}

impl<'a> Row<'a> {
    pub fn of(entry: &'a Entry, previous_name: &[u8], previous: &Previous) -> Self {
        let common = previous_name.iter().zip(&entry.name).take_while(|(a, b)| a == b).count();
        let shared = u8::try_from(common).unwrap_or(u8::MAX);
        Self {
            shared,
            suffix: &entry.name[shared.into()..],
            body: match &entry.kind {
                Kind::File(Content::Inline(bytes)) => Body::Inline(bytes),
                &Kind::File(Content::Extent(Extent { len, chunk: Some(_) })) => Body::Chunk { len },
                &Kind::File(Content::Extent(Extent { len, chunk: None })) => Body::Hole { len },
                Kind::Directory(_) => Body::Directory,
                Kind::Symlink(target) => Body::Symlink(target),
                Kind::Special(special) => Body::Special(*special),
            },
            access: Some(Access::of(entry)).filter(|access| *access != previous.access),
            mtime: TimeStep::between(previous.mtime, entry.mtime),
            stamp: entry.stamp.map(|Stamp { inode, ctime }| {
                (
                    inode.wrapping_sub(previous.stamp.inode) as i64,
                    TimeStep::between(previous.stamp.ctime, ctime),
                )
            }),
            rare: (!entry.xattrs.is_empty() || entry.hard_link.is_some())
                .then_some((Cow::Borrowed(&entry.xattrs), Link::of(entry))),
        }
    }

    /// `child` is asked only if the row has a chunk. `None` if the row breaks any rule of the format.
    pub fn entry(
        self,
        previous_name: &[u8],
        previous: &Previous,
        child: impl FnOnce() -> Option<ChunkRef>,
    ) -> Option<Entry> {
        let name = [previous_name.get(..self.shared.into())?, self.suffix].concat();
        let kind = match self.body {
            Body::Chunk { len } => Kind::File(Content::Extent(Extent::checked(len, Some(child()?))?)),
            Body::Hole { len } => Kind::File(Content::Extent(Extent::checked(len, None)?)),
            Body::Inline(bytes) => Kind::File(Content::Inline(bytes.to_vec())),
            Body::Directory => Kind::Directory(child().filter(|child| child.kind == ChunkKind::Tree)?),
            Body::Symlink(target) => Kind::Symlink(is_c_string(target).then(|| target.to_vec())?),
            Body::Special(special) => Kind::Special(special),
        };
        let Access { permissions, uid, gid } = self.access.unwrap_or(previous.access);
        let mtime = self.mtime.after(previous.mtime)?;
        let stamp = match self.stamp {
            Some((inode, ctime)) => Some(Stamp {
                inode: previous.stamp.inode.wrapping_add_signed(inode),
                ctime: ctime.after(previous.stamp.ctime)?,
            }),
            None => None,
        };
        let (xattrs, link) = self.rare.unwrap_or_default();
        let hard_link = link.hard_link();
        let valid = is_safe_name(&name)
            && permissions <= 0o7777
            && xattrs.iter().all(|xattr| is_c_string(&xattr.name))
            && !(hard_link.is_some() && matches!(kind, Kind::Directory(_)));
        let xattrs = xattrs.into();
        valid.then_some(Entry { name, kind, permissions, uid, gid, mtime, xattrs, hard_link, stamp })
    }
}

pub(super) fn encode(entries: &[Entry]) -> Vec<Row<'_>> {
    let (mut previous, mut previous_name) = (Previous::default(), &[][..]);
    let mut rows = Vec::with_capacity(entries.len());
    for entry in entries {
        rows.push(Row::of(entry, previous_name, &previous));
        (previous, previous_name) = (previous.then(entry), &entry.name);
    }
    rows
}

/// `None` if the rows break any rule of the format.
pub(super) fn decode(rows: Vec<Row>, children: &[ChunkRef]) -> Option<Vec<Entry>> {
    let mut children = children.iter().copied();
    let mut previous = Previous::default();
    let mut entries: Vec<Entry> = Vec::with_capacity(rows.len());
    for row in rows {
        let previous_name = entries.last().map_or(&[][..], |entry| &entry.name);
        let entry = row.entry(previous_name, &previous, || children.next())?;
        if previous_name >= entry.name.as_slice() {
            return None;
        }
        previous = previous.then(&entry);
        entries.push(entry);
    }
    children.next().is_none().then_some(entries)
}

fn is_c_string(bytes: &[u8]) -> bool {
    !bytes.is_empty() && !bytes.contains(&0)
}

/// Whether creating `name` inside a directory stays inside it.
pub(super) fn is_safe_name(name: &[u8]) -> bool {
    is_c_string(name) && name != b"." && name != b".." && !name.contains(&b'/')
}
