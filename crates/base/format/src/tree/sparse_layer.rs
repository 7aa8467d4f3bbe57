//! A layer's stored form, and the form in which a backup builds and merges it. Most layers place only a few of their
//! section's blocks, and neither form costs anything for the others.

use cairn_core::{Result, error};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{BLOCK_BYTES, Below, BlockChunk, MAX_DEPTH, Print, SECTION_BYTES, Slot, Sweep, Tag};
use crate::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::HostKeys,
};

/// A block that a layer doesn't leave to the one below.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placed {
    /// In its section.
    pub number: u16,
    pub slot: Slot,
    /// It means something only for [`Slot::Data`].
    pub print: Print,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SparseLayer {
    /// Of its section.
    pub len: u64,
    pub below: Option<Below>,
    pub chunks: Vec<BlockChunk>,
    /// In the order of their numbers.
    pub blocks: Vec<Placed>,
}

/// A node that is known to be a sound layer.
pub struct StoredLayer<'a> {
    pub below: Option<Below>,
    data: &'a [ChunkRef],
    body: Body<'a>,
    /// One for each data chunk, unless all have the default.
    sweeps: Option<&'a [u8]>,
}

/// The node's children are the layer below, unless `depth` is zero, and then the data chunks.
#[derive(Serialize, Deserialize)]
struct Body<'a> {
    depth: u8,
    /// How many blocks each data chunk holds.
    sizes: &'a [u8],
    /// The length in blocks and the first slot.
    runs: Vec<(u16, Slot)>,
    prints: &'a [u8],
}

impl SparseLayer {
    /// One that says nothing, for a section of `len` bytes.
    pub fn empty(len: u64) -> Self {
        Self { len, below: None, chunks: Vec::new(), blocks: Vec::new() }
    }

    /// The one layer that says what these two do.
    pub fn over(mut self, lower: &StoredLayer) -> Self {
        let (mut blocks, own_chunks) =
            (Vec::with_capacity(self.blocks.len() + lower.block_count()), self.chunks.len());
        let mut own = self.blocks.into_iter().peekable();
        lower.blocks().for_each(|mut other| {
            blocks.extend(std::iter::from_fn(|| own.next_if(|block| block.number <= other.number)));
            if let Slot::Data { chunk, .. } = &mut other.slot {
                *chunk += own_chunks as u16;
            }
            if blocks.last().is_none_or(|last: &Placed| last.number != other.number) {
                blocks.push(other);
            }
        });
        blocks.extend(own);
        self.chunks.extend(lower.chunks());
        Self { len: self.len, below: lower.below, chunks: self.chunks, blocks }.gathered()
    }

    /// The same, but it lists each chunk that it needs once, in the order of the image.
    fn gathered(mut self) -> Self {
        let count = self.chunks.len();
        let (mut chunks, mut numbers) = (Vec::with_capacity(count), vec![None; count]);
        let mut by_id = FxHashMap::with_capacity_and_hasher(count, Default::default());
        for block in &mut self.blocks {
            let Slot::Data { chunk, .. } = &mut block.slot else { continue };
            let source = &self.chunks[usize::from(*chunk)];
            *chunk = *numbers[usize::from(*chunk)].get_or_insert_with(|| {
                *by_id.entry(source.reference.id).or_insert_with(|| {
                    chunks.push(*source);
                    chunks.len() as u16 - 1
                })
            });
        }
        Self { chunks, ..self }
    }

    pub fn encode(self, keys: &HostKeys) -> Chunk {
        let Self { len, below, chunks, blocks } = self.gathered();
        let (mut runs, mut prints, mut end) =
            (Vec::<(u16, Slot)>::with_capacity(2 * blocks.len() + 1), Vec::with_capacity(blocks.len()), 0);
        let mut add = |count: u16, slot: Slot| match runs.last_mut() {
            _ if count == 0 => {}
            Some((length, first)) if first.advanced((*length).into()) == Some(slot) => *length += count,
            _ => runs.push((count, slot)),
        };
        // A bottom layer leaves out its zeros, so that equal content gives an equal one.
        for block in blocks.iter().filter(|block| below.is_some() || block.slot != Slot::Zeros) {
            add(block.number - end, Slot::Below);
            add(1, block.slot);
            end = block.number + 1;
            prints.extend(block.slot.chunk().map(|_| block.print));
        }
        add(len.div_ceil(BLOCK_BYTES as u64) as u16 - end, Slot::Below);
        let (depth, sizes) =
            (below.map_or(0, |it| it.depth + 1), Vec::from_iter(chunks.iter().map(|it| it.blocks)));
        let children =
            below.map(|it| it.node).into_iter().chain(chunks.iter().map(|it| it.reference)).collect();
        let body = Body { depth, sizes: &sizes, runs, prints: prints.as_flattened() };
        if chunks.iter().all(|it| it.sweep == Sweep::default()) {
            return Tag::Layer.encode_body(keys, children, &body);
        }
        let sweeps = Vec::from_iter(chunks.iter().map(|it| it.sweep.to_byte()));
        Tag::SweptLayer.encode_body(keys, children, &(body, sweeps))
    }
}

impl<'a> StoredLayer<'a> {
    /// `len` is that of the section, and `depth` what the layer above says of this one.
    pub fn decode(node: &'a Chunk, len: u64, depth: Option<u8>) -> Result<Self> {
        let (body, sweeps) = match Tag::SweptLayer.marks(node) {
            true => Tag::SweptLayer.decode_body(node).map(|(body, sweeps)| (body, Some(sweeps)))?,
            false => (Tag::Layer.decode_body(node)?, None),
        };
        Self::checked(body, sweeps, &node.children, len)
            .filter(|layer| depth.is_none_or(|depth| depth == layer.depth()))
            .ok_or_else(|| error!(Corrupt, "tree {} is not a layer of {len} bytes of an image", node.id()))
    }

    fn checked(body: Body<'a>, sweeps: Option<&'a [u8]>, children: &'a [ChunkRef], len: u64) -> Option<Self> {
        let (below, data) = children.split_at_checked(usize::from(body.depth > 0))?;
        let (mut blocks, mut data_blocks) = (0, 0);
        for &(count, first) in body.runs.iter().filter(|(count, _)| *count > 0) {
            blocks += u64::from(count);
            if let Slot::Data { chunk, block } = first {
                let end = usize::from(block) + usize::from(count);
                body.sizes.get(usize::from(chunk)).filter(|&&size| end <= size.into())?;
                data_blocks += usize::from(count);
            }
        }
        let is_sound = (1..=SECTION_BYTES).contains(&len)
            && blocks == len.div_ceil(BLOCK_BYTES as u64)
            && body.prints.len() == data_blocks * size_of::<Print>()
            && body.depth <= MAX_DEPTH
            && data.len() == body.sizes.len()
            && sweeps.is_none_or(|sweeps| sweeps.len() == data.len())
            && below.iter().all(|node| node.kind == ChunkKind::Tree)
            && data.iter().all(|chunk| chunk.kind == ChunkKind::Data);
        let below = below.first().map(|&node| Below { node, depth: body.depth - 1 });
        is_sound.then_some(Self { below, data, body, sweeps })
    }

    /// How many layers lie below it.
    pub fn depth(&self) -> u8 {
        self.body.depth
    }

    pub fn chunks(&self) -> impl ExactSizeIterator<Item = BlockChunk> {
        (0..self.data.len()).map(|at| BlockChunk {
            reference: self.data[at],
            blocks: self.body.sizes[at],
            sweep: self.sweeps.map(|sweeps| Sweep::from_byte(sweeps[at])).unwrap_or_default(),
        })
    }

    pub fn block_count(&self) -> usize {
        self.body
            .runs
            .iter()
            .filter(|(_, first)| *first != Slot::Below)
            .map(|&(count, _)| usize::from(count))
            .sum()
    }

    pub fn blocks(&self) -> impl Iterator<Item = Placed> {
        let (mut end, mut prints) = (0, self.body.prints.as_chunks().0.iter());
        let slots = self.body.runs.iter().flat_map(move |&(count, first)| {
            let start = end;
            end = start + count;
            let steps = if first == Slot::Below { 0..0 } else { 0..count };
            steps
                .map(move |step| (start + step, first.advanced(step.into()).expect("the run fits its chunk")))
        });
        slots.map(move |(number, slot)| {
            let print = slot.chunk().and_then(|_| prints.next()).copied().unwrap_or_default();
            Placed { number, slot, print }
        })
    }
}
