//! Saves what was read of a section as a layer on top of the parent's. `journal/image-layers.md` has the figures.

use cairn_client::{Life, Nature};
use cairn_format::{
    chunk::Effort,
    keys::HostKeys,
    tree::{
        BLOCK_BYTES, Below, BlockChunk, Extent, Layer, MAX_DEPTH, Placed, Slot, Span, SparseLayer, Sweep,
    },
};
use rustc_hash::FxHashSet;

use super::{
    Reason,
    batch::{Piece, Section},
    old::{Chain, OldImage, Unreadable},
    wear::Wear,
};
use crate::{
    cut::sharing::Privacy,
    store::{Outbox, ParentSnapshot},
};

/// The most blocks in a chunk, which is what a random read must open. A *cell* is so many blocks, aligned.
const CHUNK_BLOCKS: usize = 16;
/// A layer stays below a new one only if it is this many times as large. So each block's place is rewritten only a few times.
const LAYER_RATIO: usize = 4;
/// A smaller layer costs less to repeat than to refer to and to fetch.
const LEAST_LAYER_BYTES: usize = 512;
/// Most of a layer is hashes. For the rest of a smaller one, zstd's table of codes takes much time and saves nothing.
const LEAST_CODED_BYTES: usize = 2048;

pub struct Saver<'a> {
    pub keys: HostKeys,
    pub disk_bytes: u64,
    pub parent: &'a ParentSnapshot<'a>,
    pub old: OldImage<'a>,
    pub outbox: Outbox<'a>,
    pub new_sweep: Sweep,
    pub is_hurried: bool,
    pub bytes_changed: u64,
}

/// A block's index among those of the new layer, and its bytes.
type Block<'b> = (usize, &'b [u8]);

impl From<Unreadable> for Reason {
    fn from(_: Unreadable) -> Self {
        Self::ParentInDoubt
    }
}

impl Saver<'_> {
    /// Saves a section over its `old` version. It fails if the blocks that were read don't suffice, or disprove the bitmap.
    pub fn save(&mut self, piece: Piece, old: Option<Span>) -> Result<Span, Reason> {
        let section = piece.section;
        let (zeros_hash, hole) = (section.zeros.hash(), Extent { len: section.len, chunk: None });
        let updated = old.ok_or(Reason::ParentInDoubt).and_then(|old| {
            // With the parent's hash, these zeros are known to be zeros in the parent.
            let doubts_zeros = old.extent.chunk.is_some()
                && old.zeros_hash != zeros_hash
                && !section.zeros.without(&section.marked).is_empty();
            let checks_all = section.has_turn || !section.looks.is_empty() || doubts_zeros;
            match checks_all || !section.marked.is_empty() {
                true => self.update(old.extent, piece, checks_all),
                false => Ok(old.extent),
            }
        });
        let extent = match updated {
            Err(_) if section.marked == section.all() => self.update(hole, piece, false),
            updated => updated,
        };
        Ok(Span { extent: extent?, zeros_hash })
    }

    fn update(&mut self, old: Extent, piece: Piece, checks_all: bool) -> Result<Extent, Reason> {
        if old.chunk.is_none() && piece.has_no_data() {
            return Ok(old);
        }
        let (section, mut chain, mut layer) = (piece.section, Chain::of(old), SparseLayer::empty(old.len));
        // A fine bitmap marks little but changes, so its blocks are stored without a look at the lower layers.
        let compares = checks_all || old.chunk.is_none() || has_marked_cell(section);
        let known = compares.then(|| chain.flattened(&mut self.old)).transpose()?;
        let mut wear = known.as_ref().map(|known| Wear::of(known, &chain, section)).unwrap_or_default();
        known.iter().filter(|_| !self.parent.trusts_parent()).for_each(|it| self.renew_lost(it, &mut wear));
        let seen = if checks_all { section.all().without(&section.unseen()) } else { section.marked };
        let mut blocks = Vec::with_capacity(section.marked.count());
        layer.blocks.reserve(blocks.capacity());
        for (number, content) in piece.blocks(seen) {
            let print = content.map(|(_, print)| print);
            let before = known.as_ref().map(|known| (known.map.slots[number].chunk(), known.prints[number]));
            match before.filter(|&(chunk, old_print)| chunk.map(|_| old_print) == print) {
                Some((Some(chunk), _)) if wear.is_renewed[chunk] => {}
                Some(_) => continue,
                None if section.marked.contains(number) => self.bytes_changed += BLOCK_BYTES as u64,
                None if section.zeros.contains(number) => return Err(Reason::UnmarkedZeros),
                None => return Err(Reason::ChangeMissed),
            }
            blocks.extend(content.map(|(bytes, _)| (layer.blocks.len(), bytes)));
            layer.blocks.push(Placed {
                number: number as u16,
                slot: Slot::Zeros,
                print: print.unwrap_or_default(),
            });
        }
        let must_flatten = wear.must_flatten || !self.parent.trusts_parent();
        if !must_flatten && layer.blocks.is_empty() {
            return Ok(old);
        }
        self.store(
            &mut layer,
            &blocks,
            Nature { life: Life::WithFile, is_change: old.chunk.is_some(), effort: None },
        );
        let mut layer = self.merge(layer, chain, must_flatten)?;
        if wear.must_flatten {
            wear.note_in(&mut layer.chunks, self.new_sweep);
        }
        let node = (layer.below.is_some() || !layer.chunks.is_empty()).then(|| layer.encode(&self.keys));
        let chunk = node.as_ref().map(|node| node.reference);
        if let Some(node) = node {
            let effort = (node.content.len() < LEAST_CODED_BYTES).then_some(Effort::Fastest);
            self.outbox.push_node(node, effort);
        }
        Ok(Extent { len: section.len, chunk })
    }

    /// Rule 18: the blocks of a chunk that may be lost are stored again, although they haven't changed.
    fn renew_lost(&self, known: &Layer, wear: &mut Wear) {
        let chunks = Vec::from_iter(known.map.chunks.iter().map(|chunk| chunk.reference));
        let held = FxHashSet::from_iter(self.parent.reusable(chunks.clone()));
        wear.is_renewed.iter_mut().zip(chunks).for_each(|(is_due, it)| *is_due |= !held.contains(&it.id));
    }

    /// A cell that is mostly new becomes a chunk, which other guests from the same template have too. Scattered blocks share
    /// chunks, so that the index doesn't grow by an entry for each. Those are private, as a closed file's patches are.
    fn store(&mut self, layer: &mut SparseLayer, blocks: &[Block], nature: Nature) {
        let privacy = Privacy::of_closed_file(self.disk_bytes, CHUNK_BLOCKS / 2 * BLOCK_BYTES);
        let cell_of = |block: &Block| usize::from(layer.blocks[block.0].number) / CHUNK_BLOCKS;
        let (mut cells, mut scattered) = (Vec::new(), Vec::with_capacity(blocks.len()));
        for cell in blocks.chunk_by(|one, next| cell_of(one) == cell_of(next)) {
            match cell.len() >= CHUNK_BLOCKS / 2 {
                true => cells.push(cell),
                false => scattered.extend_from_slice(cell),
            }
        }
        for cell in cells {
            self.store_chunk(layer, cell, Some(privacy), nature);
        }
        // No other host will have to make the same bytes of a private chunk.
        let effort = self.is_hurried.then_some(Effort::Fast);
        for some in scattered.chunks(CHUNK_BLOCKS) {
            self.store_chunk(layer, some, None, Nature { effort, ..nature });
        }
    }

    /// Only a cell has a `privacy`.
    fn store_chunk(
        &mut self,
        layer: &mut SparseLayer,
        blocks: &[Block],
        privacy: Option<Privacy>,
        nature: Nature,
    ) {
        for (&(index, _), block) in blocks.iter().zip(0..) {
            layer.blocks[index].slot = Slot::Data { chunk: layer.chunks.len() as u16, block };
        }
        let name = |content: &[u8]| privacy.unwrap_or(Privacy::Everything).name_chunk(&self.keys, content);
        let reference = self.outbox.push_parts(blocks.iter().map(|it| it.1), name, privacy.is_none(), nature);
        layer.chunks.push(BlockChunk { reference, blocks: blocks.len() as u8, sweep: self.new_sweep });
    }

    /// Puts `layer` on top of the chain, and has it absorb the layers that aren't worth keeping.
    fn merge(
        &mut self,
        mut layer: SparseLayer,
        mut chain: Chain,
        must_flatten: bool,
    ) -> Result<SparseLayer, Unreadable> {
        for number in 0.. {
            let Some((node, lower)) = chain.layer(&mut self.old, number)? else { break };
            let least = LEAST_LAYER_BYTES.max(LAYER_RATIO * weight(layer.chunks.len(), layer.blocks.len()));
            if weight(lower.chunks().len(), lower.block_count()) > least
                && lower.depth() < MAX_DEPTH
                && !must_flatten
            {
                return Ok(SparseLayer { below: Some(Below { node, depth: lower.depth() }), ..layer });
            }
            layer = layer.over(&lower);
        }
        Ok(layer)
    }
}

/// Whether the bitmap may be a coarse one. A section with all blocks marked always counts, however short it is.
fn has_marked_cell(section: &Section) -> bool {
    let begins_cell = |first: usize| {
        first.is_multiple_of(CHUNK_BLOCKS)
            && (first..first + CHUNK_BLOCKS).all(|block| section.marked.contains(block))
    };
    section.marked == section.all() || section.marked.iter().any(begins_cell)
}

/// About the bytes of a layer's node. Blocks of zeros count too, so that a discard soon frees what it hides.
fn weight(chunks: usize, blocks: usize) -> usize {
    chunks * 66 + blocks * 10
}
