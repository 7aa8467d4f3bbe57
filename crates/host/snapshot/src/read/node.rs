//! A tree chunk as its parent names it, and what it turns out to list.

use std::sync::Arc;

use bytes::Bytes;
use cairn_client::ChunkReader;
use cairn_core::Result;
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::HostKeys,
    tree::{Amendment, Content, DirectoryNode, Entry, Kind, Region},
};

#[derive(Clone)]
pub enum Node {
    Listing(ChunkRef),
    /// The parts of a region of a file.
    Extents(ChunkRef, Region),
}

pub enum Listed {
    Entries(Vec<Entry>),
    Branches(Vec<ChunkRef>),
    Extents(Vec<Region>),
}

/// What one chunk says. An amendment lists nothing until its base has been read too.
pub enum Decoded {
    Listed(Listed),
    Amended(Amendment),
}

impl Node {
    /// `None` for a hole or a data chunk.
    pub fn of_region(region: &Region) -> Option<Self> {
        Some(Self::Extents(region.node()?, region.clone()))
    }

    pub fn reference(&self) -> ChunkRef {
        let (Self::Listing(reference) | Self::Extents(reference, _)) = self;
        *reference
    }

    pub fn decode(&self, chunk: &Chunk) -> Result<Decoded> {
        Ok(Decoded::Listed(match self {
            Self::Extents(_, region) => Listed::Extents(region.parts(chunk)?),
            Self::Listing(_) => match DirectoryNode::decode(chunk)? {
                DirectoryNode::Entries(entries) => Listed::Entries(entries),
                DirectoryNode::Amended(leaf) => return Ok(Decoded::Amended(leaf)),
                DirectoryNode::Branches(branches) => {
                    Listed::Branches(branches.iter().map(|b| b.node).collect())
                }
            },
        }))
    }
}

impl Listed {
    /// The tree chunks directly below.
    pub fn nodes(&self) -> Vec<Node> {
        let below = |entry: &Entry| match &entry.kind {
            Kind::Directory(listing) => Some(Node::Listing(*listing)),
            Kind::File(Content::Extent(extent)) => Node::of_region(&(*extent).into()),
            _ => None,
        };
        match self {
            Self::Entries(entries) => entries.iter().filter_map(below).collect(),
            Self::Branches(branches) => branches.iter().copied().map(Node::Listing).collect(),
            Self::Extents(extents) => extents.iter().filter_map(Node::of_region).collect(),
        }
    }
}

/// Reads nodes, and then the bases of those that are amendments, in a batch each. `take` is given each node's chunk
/// and what it lists. A node whose number isn't `wanted` by the time that it arrives is skipped.
pub async fn read_nodes<T: Send + 'static>(
    reader: &ChunkReader,
    nodes: Vec<(HostKeys, Node)>,
    wanted: impl Fn(usize) -> bool + Send + Sync + 'static,
    take: impl Fn(&Chunk, Listed) -> T + Send + Sync + 'static,
) -> Result<Vec<Result<Option<T>>>> {
    enum Read<T> {
        Done(Option<T>),
        NeedsBase(Box<HostKeys>, Amendment),
    }
    let ids: Vec<_> = nodes.iter().map(|(_, node)| node.reference().id).collect();
    let shared = Arc::new((wanted, take));
    let calls = shared.clone();
    let open = move |number: usize, stored: Bytes| {
        let ((wanted, take), (keys, node)) = (&*calls, nodes[number].clone());
        if !wanted(number) {
            return Ok(Read::Done(None));
        }
        let chunk = Chunk::open(&keys, &node.reference(), &stored)?;
        Ok(match node.decode(&chunk)? {
            Decoded::Listed(listed) => Read::Done(Some(take(&chunk, listed))),
            Decoded::Amended(leaf) => Read::NeedsBase(Box::new(keys), leaf),
        })
    };
    let (mut answers, mut amended) = (Vec::new(), Vec::new());
    for (number, read) in reader.read_trees(&ids, open).await?.into_iter().enumerate() {
        answers.push(read.map(|read| match read {
            Read::Done(answer) => answer,
            Read::NeedsBase(keys, leaf) => {
                amended.push((number, keys, leaf));
                None
            }
        }));
    }
    if amended.is_empty() {
        return Ok(answers);
    }
    let (numbers, bases): (Vec<_>, Vec<_>) =
        amended.iter().map(|(number, _, leaf)| (*number, leaf.base().id)).unzip();
    let apply = move |at: usize, stored: Bytes| {
        let ((wanted, take), (number, keys, leaf)) = (&*shared, &amended[at]);
        let entries = || leaf.apply(&Chunk::open(keys, &leaf.base(), &stored)?);
        wanted(*number).then(|| Ok(take(leaf.node(), Listed::Entries(entries()?)))).transpose()
    };
    for (number, answer) in numbers.into_iter().zip(reader.read_trees(&bases, apply).await?) {
        answers[number] = answer;
    }
    Ok(answers)
}
