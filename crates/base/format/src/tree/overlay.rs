//! How readers see the [`Layer`]s of an image: as [`Region`]s, like the rest of a file's tree.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use cairn_core::{ChunkId, Result, error};

use super::{
    Extent, Print, PrintKey, Region, SMALL_HOLE_BYTES,
    layer::{BLOCK_BYTES, BlockMap, Layer, Slot},
};
use crate::{chunk::Chunk, keys::HostKeys};

/// What the layers that have been read so far say of a region.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overlay {
    /// Equal ids mean equal bytes, but equal bytes may have different ids.
    pub(super) id: ChunkId,
    pub(super) map: BlockMap,
    /// The depth of the region's chunk, if that is the next layer. Otherwise the map is complete.
    pub(super) next_depth: Option<u8>,
    /// One for each slot. A region with a complete map keeps only their `digest`, and a narrowed one neither.
    prints: Vec<Print>,
    digest: Option<blake3::Hash>,
}

/// The parts of `region`, whose chunk is the layer `node`: the next layer, or else the section's content.
pub(super) fn parts(region: &Region, node: &Chunk) -> Result<Vec<Region>> {
    let (len, above) = (region.len, region.overlay.as_deref());
    let layer = Layer::decode(node, len, above.and_then(|above| above.next_depth))?;
    let (id, Layer { below, map, prints }) = match above {
        Some(above) => (above.id, layer.under(&above.map, above.prints.clone())),
        None => (node.id(), layer),
    };
    let overlay = Overlay { id, map, next_depth: below.map(|below| below.depth), prints, digest: None };
    if let Some(below) = below {
        return Ok(vec![Region {
            len,
            chunk: Some(below.node),
            patch: None,
            overlay: Some(Arc::new(overlay)),
        }]);
    }
    let mut stretches = Vec::from_iter(overlay.map.runs());
    let is_hole =
        |run: &Range<usize>| overlay.map.slots[run.clone()].iter().all(|slot| slot.chunk().is_none());
    // Runs that share chunks are joined, so that whoever reads in order fetches each chunk once.
    if stretches.iter().filter(|run| !is_hole(run)).count() > overlay.map.chunks.len() {
        let is_wide_hole =
            |run: &Range<usize>| (run.len() * BLOCK_BYTES) as u64 >= SMALL_HOLE_BYTES && is_hole(run);
        stretches.dedup_by(|next, last| {
            let joins = !is_wide_hole(next) && !is_wide_hole(last);
            last.end = if joins { next.end } else { last.end };
            joins
        });
    }
    Ok(stretches.into_iter().map(|blocks| overlay.region(blocks, len)).collect())
}

/// A hash of the prints of the blocks with data.
fn digest(map: &BlockMap, print_of: impl Fn(usize) -> Print) -> blake3::Hash {
    let blocks = (0..map.slots.len()).filter(|&block| map.slots[block].chunk().is_some());
    blake3::hash(Vec::from_iter(blocks.map(print_of)).as_flattened())
}

impl Overlay {
    /// Some of the blocks of a complete map, which covers `whole_len` bytes.
    fn region(&self, blocks: Range<usize>, whole_len: u64) -> Region {
        let len = whole_len.min((blocks.end * BLOCK_BYTES) as u64) - (blocks.start * BLOCK_BYTES) as u64;
        let map = BlockMap::gather(self.map.slots[blocks.clone()].iter().map(|&slot| (&self.map, slot)));
        let plain = Region::from(Extent { len, chunk: map.chunks.first().map(|chunk| chunk.reference) });
        match map.chunks[..] {
            [] => plain,
            [only] if u64::from(only.blocks) * BLOCK_BYTES as u64 == len && map.runs().count() == 1 => plain,
            _ => {
                let ends = [blocks.start as u32, blocks.end as u32].map(u32::to_le_bytes);
                let id = ChunkId(blake3::keyed_hash(&self.id.0, ends.as_flattened()).into());
                let digest = self.prints.get(blocks).map(|prints| digest(&map, |block| prints[block]));
                Region {
                    overlay: Some(Arc::new(Self { id, map, next_depth: None, prints: Vec::new(), digest })),
                    ..plain
                }
            }
        }
    }

    /// Whether these are the region's bytes, given that they have its length.
    pub(super) fn holds(&self, keys: &HostKeys, bytes: &[u8]) -> bool {
        let (key, blocks) = (PrintKey::of(keys), Vec::from_iter(bytes.chunks(BLOCK_BYTES)));
        let fits =
            |(slot, block): (&Slot, &&[u8])| slot.chunk().is_some() || [0; BLOCK_BYTES].starts_with(block);
        self.digest == Some(digest(&self.map, |block| key.print(blocks[block])))
            && self.map.slots.iter().zip(&blocks).all(fits)
    }

    /// `chunks` are those of the complete map.
    pub(super) fn bytes(&self, len: u64, chunks: &[Chunk]) -> Result<Bytes> {
        let mut bytes = Vec::with_capacity(self.map.slots.len() * BLOCK_BYTES);
        for run in self.map.runs() {
            if let Slot::Data { chunk, block } = self.map.slots[run.start] {
                let (chunk, start) = (&chunks[usize::from(chunk)], usize::from(block) * BLOCK_BYTES);
                bytes.extend_from_slice(
                    chunk.content.get(start..start + run.len() * BLOCK_BYTES).ok_or_else(|| {
                        error!(Corrupt, "chunk {} doesn't have the blocks that its tree says", chunk.id())
                    })?,
                );
            }
            bytes.resize(run.end * BLOCK_BYTES, 0);
        }
        bytes.truncate(len as usize);
        Ok(bytes.into())
    }
}

impl Region {
    /// For a read of only `range` of this region: the shortest regions that cover that, each with its offset in this one.
    /// A region of an image may need hundreds of chunks, and each of these needs one. Any other region gives itself.
    pub fn narrowed(&self, range: Range<u64>) -> Vec<(u64, Self)> {
        let Some(overlay) = self.blocks() else { return vec![(0, self.clone())] };
        let offset = |block: usize| (block * BLOCK_BYTES) as u64;
        let runs = overlay.map.runs().skip_while(|run| offset(run.end) <= range.start);
        runs.take_while(|run| offset(run.start) < range.end)
            .map(|run| (offset(run.start), overlay.region(run, self.len)))
            .collect()
    }

    /// If this is a stretch of one chunk, as each of [`Region::narrowed`] is: all of that chunk, and where in it this begins.
    pub fn within_chunk(&self) -> Option<(Extent, u64)> {
        let map = &self.blocks().filter(|overlay| overlay.map.runs().count() == 1)?.map;
        let Slot::Data { chunk, block } = map.slots[0] else { return None };
        let (chunk, block_bytes) = (map.chunks[usize::from(chunk)], BLOCK_BYTES as u64);
        let whole = Extent { len: u64::from(chunk.blocks) * block_bytes, chunk: Some(chunk.reference) };
        Some((whole, u64::from(block) * block_bytes))
    }

    /// About the bytes that a reader holds to make this region. An image's chunks may have blocks that it no longer uses.
    pub fn opened_bytes(&self) -> u64 {
        let chunks = self.blocks().into_iter().flat_map(|overlay| &overlay.map.chunks);
        self.len.max(chunks.map(|chunk| u64::from(chunk.blocks) * BLOCK_BYTES as u64).sum())
    }

    /// Its overlay, if that says where all of its blocks are.
    pub(super) fn blocks(&self) -> Option<&Overlay> {
        self.overlay.as_deref().filter(|overlay| overlay.next_depth.is_none())
    }
}
