//! Reading a snapshot's tree. Read [`Tree`] and [`Walk`] first.

mod archive;
mod compare;
mod content;
mod coverage;
mod diff;
mod excerpt;
mod find;
mod frontier;
mod latest;
mod node;
mod path;
mod pin;
mod sample;
mod scope;
mod spooling;
mod tar;
mod thin;
mod views;
mod walk;

use bytes::Bytes;
use cairn_client::ChunkReader;
use cairn_core::{Error, ErrorKind, Result, ensure, error};
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::HostKeys,
    tree::{Branch, Content, DirectoryNode, Entry, Kind},
};

pub use self::{
    archive::read_file,
    content::{BATCH_BYTES, places_for_batch},
    diff::{change_between, has_change},
    views::spare_among,
};
pub use self::{
    archive::{write_broken_tar, write_file, write_tar},
    content::{FirstNames, Identity},
    diff::{Change, Difference, diff},
    excerpt::excerpts,
    find::{History, Version, search},
    latest::{Candidate, Latest, Wanted},
    node::{Listed, Node, read_nodes},
    path::SnapshotPath,
    pin::{Choice, Pinned},
    sample::restore_sample,
    scope::{Role, Scope},
    thin::{Thin, close_copy_of},
    views::View,
    walk::{Depth, Step, Walk},
};

/// One snapshot's files. Cheap to clone.
#[derive(Clone)]
pub struct Tree {
    pub env: cairn_env::Env,
    pub reader: ChunkReader,
    pub keys: HostKeys,
    pub root: ChunkRef,
}

impl Tree {
    pub(crate) async fn read(&self, references: &[ChunkRef]) -> Result<Vec<Result<Chunk>>> {
        self.reader.read(&self.keys, references).await
    }

    /// Decodes and verifies. In the rare case of a bad copy, this blocks while the reader tries the others.
    pub fn open(&self, chunk: ChunkRef, stored: &[u8]) -> Result<Chunk> {
        Chunk::open(&self.keys, &chunk, stored).or_else(|_| self.read_late(chunk))
    }

    /// Blocks.
    pub fn read_late(&self, chunk: ChunkRef) -> Result<Chunk> {
        let (reader, keys) = (self.reader.clone(), self.keys);
        futures::executor::block_on(self.env.spawn(async move { reader.read_one(&keys, chunk).await }))
    }

    /// A listing that the store lacks is damage, and mustn't pass for a path that the snapshot lacks.
    async fn listing(&self, node: ChunkRef) -> Result<Chunk> {
        self.reader.read_on_the_way(&self.keys, node).await.map_err(|error| match error.kind {
            ErrorKind::NotFound => Error::new(ErrorKind::Corrupt, error.message),
            _ => error,
        })
    }

    /// `None` if the snapshot has no such path. An error means that a folder on the way can't be read.
    pub async fn kind_at(&self, path: &SnapshotPath) -> Result<Option<Kind>> {
        let mut kind = Kind::Directory(self.root);
        for name in path.components() {
            let Kind::Directory(node) = kind else { return Ok(None) };
            match find(node, name, |node| self.listing(node)).await? {
                Some(entry) => kind = entry.kind,
                None => return Ok(None),
            }
        }
        Ok(Some(kind))
    }

    /// The first piece of a file that lies in `folder`. It is empty if the file begins with a hole.
    pub async fn start_of(&self, folder: SnapshotPath, file: Entry) -> Result<Bytes> {
        if let Kind::File(Content::Inline(bytes)) = &file.kind {
            return Ok(Bytes::copy_from_slice(bytes));
        }
        let mut walk = Walk::from_entry(self, folder, file, Depth::Content);
        walk.next().await?;
        match walk.next().await? {
            Some(Step::Piece(region)) if region.chunk.is_some() => {
                let chunks = self.read(&Vec::from_iter(region.chunks())).await?;
                region.bytes(&self.keys, &mut chunks.into_iter())
            }
            Some(Step::LostPiece(_, error)) => Err(error),
            _ => Ok(Bytes::new()),
        }
    }

    /// The entry of each of the path's components. There is none for `/`.
    pub async fn resolve(&self, path: &SnapshotPath) -> Result<Vec<Entry>> {
        let mut entries: Vec<Entry> = Vec::new();
        let mut reached = SnapshotPath::root();
        for name in path.components() {
            let node = match entries.last().map(|entry| &entry.kind) {
                None => self.root,
                Some(Kind::Directory(node)) => *node,
                Some(kind) => {
                    ensure!(
                        !matches!(kind, Kind::Symlink(_)),
                        NoSuchPath,
                        "{reached} is a symlink in this snapshot; give the path that it points to"
                    );
                    return Err(error!(NoSuchPath, "{reached} is not a folder in this snapshot"));
                }
            };
            reached.push(name);
            let found = find(node, name, |node| self.listing(node)).await?;
            entries.push(
                found.ok_or_else(|| error!(NoSuchPath, "this snapshot has no {reached}; see `cairn ls`"))?,
            );
        }
        Ok(entries)
    }
}

/// Looks for `name` in the folder whose listing is `node`.
pub(crate) async fn find<F: Future<Output = Result<Chunk>>>(
    mut node: ChunkRef,
    name: &[u8],
    read: impl Fn(ChunkRef) -> F,
) -> Result<Option<Entry>> {
    let named = |leaf: Vec<Entry>| leaf.into_iter().find(|entry| entry.name == name);
    loop {
        match DirectoryNode::decode(&read(node).await?)? {
            DirectoryNode::Entries(leaf) => return Ok(named(leaf)),
            DirectoryNode::Amended(leaf) => return Ok(named(leaf.apply(&read(leaf.base()).await?)?)),
            DirectoryNode::Branches(branches) => match Branch::holding(&branches, name) {
                Some(branch) => node = branch.node,
                None => return Ok(None),
            },
        }
    }
}
