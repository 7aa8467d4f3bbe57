//! Listing a folder of a snapshot.

use cairn_core::{Result, escape};
use cairn_format::tree::{Entry, Kind, Special};
use cairn_snapshot::read::{Depth, Pinned, SnapshotPath, Step, Tree, Walk};
use serde::Serialize;
use utoipa::ToSchema;

use crate::{
    Call, Topic,
    json::as_text,
    snapshot_choice::{Purpose, Which},
};

#[derive(Clone)]
pub struct Request {
    pub which: Which,
    /// A file or folder. `None` lists everything in the snapshot.
    pub path: Option<SnapshotPath>,
    /// Also list what lies in the folder's folders.
    pub recursive: bool,
}

#[derive(Serialize, ToSchema)]
#[schema(as = File)]
pub struct Listed {
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub path: SnapshotPath,
    pub r#type: FileType,
    pub size: u64,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub mtime: jiff::Timestamp,
    /// Of a symlink.
    #[serde(serialize_with = "as_text", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub target: Option<Vec<u8>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FileType {
    File,
    Directory,
    Symlink,
    Fifo,
    Socket,
    CharacterDevice,
    BlockDevice,
}

/// A listing may have millions of entries, so they are read as the caller asks for them.
pub struct Listing {
    call: Call,
    pinned: Pinned,
    walk: Walk,
    is_complete: bool,
}

impl Listing {
    pub async fn open(call: &Call, request: &Request) -> Result<Self> {
        let pinned = request.which.open(call, Purpose::Browse(request.path.as_slice())).await?;
        match begin(&pinned.tree, request).await {
            Ok(walk) => Ok(Self { call: call.clone(), pinned, walk, is_complete: true }),
            Err(error) => {
                pinned.release().await;
                Err(error)
            }
        }
    }

    /// In the order of paths. It goes on past a folder that it can't read, which it reports as a notice.
    pub async fn next(&mut self) -> Result<Option<Listed>> {
        while let Some(step) = self.walk.next().await? {
            match step {
                Step::Entry(entry) => return Ok(Some(Listed::of(self.walk.folder(), &entry))),
                Step::LostEntries(error) => {
                    let (folder, cause) = (self.walk.folder(), escape(error.message));
                    self.call.inform(Topic::Unreadable, format!("{folder}: can't list it in full: {cause}"));
                    self.is_complete = false;
                }
                _ => {}
            }
        }
        Ok(None)
    }

    /// Whether every folder so far could be read.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Releases the snapshot at once. If a listing is only dropped, that takes until its lease ends.
    pub async fn close(self) {
        drop(self.walk);
        self.pinned.release().await;
    }
}

async fn begin(tree: &Tree, request: &Request) -> Result<Walk> {
    let depth = if request.recursive || request.path.is_none() { Depth::Entries } else { Depth::Shallow };
    let path = request.path.clone().unwrap_or_else(SnapshotPath::root);
    Ok(match tree.resolve(&path).await?.pop() {
        None => Walk::inside(tree, path, tree.root, depth),
        Some(Entry { kind: Kind::Directory(node), .. }) => Walk::inside(tree, path, node, depth),
        Some(file) => Walk::from_entry(tree, path.parent(), file, depth),
    })
}

impl Listed {
    pub fn of(folder: &SnapshotPath, entry: &Entry) -> Self {
        Self {
            path: folder.join(&entry.name),
            r#type: FileType::of(entry),
            size: entry.size(),
            mode: entry.permissions,
            uid: entry.uid,
            gid: entry.gid,
            mtime: mtime_of(entry),
            target: if let Kind::Symlink(target) = &entry.kind { Some(target.to_vec()) } else { None },
        }
    }
}

impl FileType {
    pub(crate) fn of(entry: &Entry) -> Self {
        match entry.kind {
            Kind::File(_) => Self::File,
            Kind::Directory(_) => Self::Directory,
            Kind::Symlink(_) => Self::Symlink,
            Kind::Special(Special::Fifo) => Self::Fifo,
            Kind::Special(Special::Socket) => Self::Socket,
            Kind::Special(Special::CharacterDevice { .. }) => Self::CharacterDevice,
            Kind::Special(Special::BlockDevice { .. }) => Self::BlockDevice,
        }
    }
}

pub(crate) fn mtime_of(entry: &Entry) -> jiff::Timestamp {
    let limit = if entry.mtime.seconds < 0 { jiff::Timestamp::MIN } else { jiff::Timestamp::MAX };
    jiff::Timestamp::new(entry.mtime.seconds, entry.mtime.nanoseconds as i32).unwrap_or(limit)
}
