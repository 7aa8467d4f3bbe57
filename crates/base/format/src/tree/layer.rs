//! Images, which are saved by the block. This needs level 5, and `journal/image-layers.md` gives the reasons.
//!
//! An image is cut into sections, and a section is a short chain of [`Layer`]s. Each says where some blocks are, and leaves
//! the others to the layer below it. A backup thus adds a small layer, and never has to know or store unchanged bytes.
//! All chunks are children of their layer, so nodes mark them without a key.

use std::{collections::HashMap, ops::Range};

use cairn_core::{ChunkId, Result, error};
use serde::{Deserialize, Serialize};

use super::Tag;
use crate::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::{HostKeys, Key},
};

pub const BLOCK_BYTES: usize = 4096;
pub const SECTION_BLOCKS: usize = 1024;
pub const SECTION_BYTES: u64 = (SECTION_BLOCKS * BLOCK_BYTES) as u64;
/// The most layers below a section's top one. It bounds the round trips of a cold read.
pub const MAX_DEPTH: u8 = 3;

/// A keyed hash of a block, by which a later backup recognises it.
pub type Print = [u8; 8];

/// A guest doesn't know this key, so a changed block keeps its print only by a chance of one in 2^64.
pub struct PrintKey(Key);

impl PrintKey {
    pub fn of(keys: &HostKeys) -> Self {
        Self(keys.host.derive("block print", &[]))
    }

    /// A short block counts as filled up with zeros.
    pub fn print(&self, block: &[u8]) -> Print {
        let mut hasher = blake3::Hasher::new_keyed(&self.0.0);
        let hash = hasher.update(block).update(&[0; BLOCK_BYTES][block.len()..]).finalize();
        *hash.as_bytes().first_chunk().expect("a hash is longer")
    }
}

/// Where one block is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slot {
    /// The layer below knows. Without one, the block is zeros.
    Below,
    Zeros,
    /// The block with the number `block` in one of [`BlockMap::chunks`].
    Data {
        chunk: u16,
        block: u8,
    },
}

impl Slot {
    /// The slot that comes `steps` later in the same run.
    fn advanced(self, steps: usize) -> Option<Self> {
        let Self::Data { chunk, block } = self else { return Some(self) };
        Some(Self::Data { chunk, block: u8::try_from(usize::from(block) + steps).ok()? })
    }

    pub fn chunk(self) -> Option<usize> {
        if let Self::Data { chunk, .. } = self { Some(chunk.into()) } else { None }
    }
}

/// A data chunk of whole blocks, which need not be neighbours in the image.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockChunk {
    pub reference: ChunkRef,
    pub blocks: u8,
}

/// Where consecutive blocks are.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockMap {
    pub chunks: Vec<BlockChunk>,
    pub slots: Vec<Slot>,
}

impl BlockMap {
    /// Takes each slot from a map of its own. The result lists each chunk that it needs once, in the order of the image.
    pub(super) fn gather<'m>(slots: impl Iterator<Item = (&'m Self, Slot)>) -> Self {
        let (mut chunks, mut numbers) = (Vec::<BlockChunk>::new(), HashMap::<ChunkId, u16>::new());
        let mut last = 0;
        let slots = Vec::from_iter(slots.map(|(map, slot)| {
            let Slot::Data { chunk, block } = slot else { return slot };
            let source = &map.chunks[usize::from(chunk)];
            if chunks.get(usize::from(last)) != Some(source) {
                last = *numbers.entry(source.reference.id).or_insert_with(|| {
                    chunks.push(*source);
                    chunks.len() as u16 - 1
                });
            }
            Slot::Data { chunk: last, block }
        }));
        Self { chunks, slots }
    }

    fn over(&self, lower: &Self) -> Self {
        let pick = |(&own, &other)| if own == Slot::Below { (lower, other) } else { (self, own) };
        Self::gather(self.slots.iter().zip(&lower.slots).map(pick))
    }

    /// The longest stretches that are of one kind, or lie side by side in one chunk.
    pub(super) fn runs(&self) -> impl Iterator<Item = Range<usize>> {
        let runs = self.slots.chunk_by(|slot, next| slot.advanced(1) == Some(*next));
        runs.scan(0, |end, run| Some(std::mem::replace(end, *end + run.len())..*end))
    }
}

/// The next layer down, which has `depth` more below it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Below {
    pub node: ChunkRef,
    pub depth: u8,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layer {
    pub below: Option<Below>,
    pub map: BlockMap,
    /// One for each slot. Only those of [`Slot::Data`] mean anything.
    pub prints: Vec<Print>,
}

/// The node's children are the layer below, unless `depth` is zero, and then the data chunks.
#[derive(Serialize, Deserialize)]
struct LayerBody<'a> {
    depth: u8,
    /// How many blocks each data chunk holds.
    sizes: &'a [u8],
    /// The length in blocks and the first slot.
    runs: Vec<(u16, Slot)>,
    prints: &'a [u8],
}

impl Layer {
    /// One that says nothing, for a section of `len` bytes. An image's last block is filled up with zeros.
    pub fn empty(len: u64) -> Self {
        let blocks = len.div_ceil(BLOCK_BYTES as u64) as usize;
        let map = BlockMap { chunks: Vec::new(), slots: vec![Slot::Below; blocks] };
        Self { below: None, map, prints: vec![Print::default(); blocks] }
    }

    pub fn is(node: &Chunk) -> bool {
        Tag::Layer.marks(node)
    }

    /// How many layers lie below it.
    pub fn depth(&self) -> u8 {
        self.below.map_or(0, |below| below.depth + 1)
    }

    /// The one layer that says what these two do.
    pub fn over(self, lower: &Self) -> Self {
        lower.under(&self.map, self.prints)
    }

    /// [`Layer::over`], for the parts of the upper layer.
    pub(super) fn under(&self, map: &BlockMap, mut prints: Vec<Print>) -> Self {
        for ((print, slot), own) in prints.iter_mut().zip(&map.slots).zip(&self.prints) {
            if *slot == Slot::Below {
                *print = *own;
            }
        }
        Self { below: self.below, map: map.over(&self.map), prints }
    }

    pub fn encode(&self, keys: &HostKeys) -> Chunk {
        // Equal content then gives an equal bottom layer.
        let plain = |&slot| if self.below.is_none() && slot == Slot::Zeros { Slot::Below } else { slot };
        let map = BlockMap::gather(self.map.slots.iter().map(|slot| (&self.map, plain(slot))));
        let sizes = Vec::from_iter(map.chunks.iter().map(|chunk| chunk.blocks));
        let runs = map.runs().map(|run| (run.len() as u16, map.slots[run.start])).collect();
        let prints =
            map.slots.iter().zip(&self.prints).filter_map(|(slot, print)| slot.chunk().map(|_| *print));
        let prints = Vec::from_iter(prints);
        let below = self.below.map(|below| below.node);
        let children = below.into_iter().chain(map.chunks.iter().map(|chunk| chunk.reference)).collect();
        let body = LayerBody { depth: self.depth(), sizes: &sizes, runs, prints: prints.as_flattened() };
        Tag::Layer.encode_body(keys, children, &body)
    }

    /// `len` is that of the section, and `depth` what the layer above says of this one.
    pub fn decode(node: &Chunk, len: u64, depth: Option<u8>) -> Result<Self> {
        let layer = Self::checked(Tag::Layer.decode_body(node)?, &node.children, len);
        layer
            .filter(|layer| depth.is_none_or(|depth| depth == layer.depth()))
            .ok_or_else(|| error!(Corrupt, "tree {} is not a layer of {len} bytes of an image", node.id()))
    }

    fn checked(body: LayerBody, children: &[ChunkRef], len: u64) -> Option<Self> {
        let (below, data) = children.split_at_checked(usize::from(body.depth > 0))?;
        let is_sound = (1..=SECTION_BYTES).contains(&len)
            && body.depth <= MAX_DEPTH
            && data.len() == body.sizes.len()
            && below.iter().all(|node| node.kind == ChunkKind::Tree)
            && data.iter().all(|chunk| chunk.kind == ChunkKind::Data);
        let mut layer = is_sound.then(|| Self::empty(len))?;
        layer.below = below.first().map(|&node| Below { node, depth: body.depth - 1 });
        layer.map.chunks.extend(
            data.iter().zip(body.sizes).map(|(&reference, &blocks)| BlockChunk { reference, blocks }),
        );
        let (mut places, mut prints) = (layer.map.slots.iter_mut().zip(&mut layer.prints), body.prints);
        for (blocks, first) in body.runs {
            for step in 0..usize::from(blocks) {
                let (slot, print) = places.next()?;
                *slot = first.advanced(step)?;
                if let Slot::Data { chunk, block } = *slot {
                    body.sizes.get(usize::from(chunk)).filter(|&&size| block < size)?;
                    *print = prints.split_off(..size_of::<Print>())?.try_into().ok()?;
                }
            }
        }
        (places.next().is_none() && prints.is_empty()).then_some(layer)
    }
}
