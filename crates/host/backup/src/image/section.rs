//! Saves what was read of a section as a layer on top of the parent's. `journal/image-layers.md` has the figures.

use cairn_client::{Life, Nature};
use cairn_format::{
    keys::HostKeys,
    tree::{BLOCK_BYTES, Below, BlockChunk, Extent, Layer, MAX_DEPTH, PrintKey, Slot, Span},
};
use rustc_hash::FxHashSet;

use super::{
    Reason,
    old::{Chain, OldImage, Unreadable},
    scan::Section,
    tail::Tail,
};
use crate::{
    cut::{is_zero, sharing::Privacy},
    store::{Outbox, ParentSnapshot},
};

/// The most blocks in a chunk, which is what a random read must open. A *cell* is so many blocks, aligned.
const CHUNK_BLOCKS: usize = 16;
/// A layer stays below a new one only if it is this many times as large. So each block's place is rewritten only a few times.
const LAYER_RATIO: usize = 4;
/// A smaller layer costs less to repeat than to refer to and to fetch.
const LEAST_LAYER_BYTES: usize = 512;

pub struct Saver<'a> {
    pub keys: HostKeys,
    pub print_key: PrintKey,
    pub disk_bytes: u64,
    pub parent: &'a ParentSnapshot<'a>,
    pub old: OldImage<'a>,
    /// `None` if only marked blocks can be read.
    pub tail: Option<Tail>,
    pub outbox: Outbox<'a>,
    pub bytes_changed: u64,
}

/// A block's number in its section, and its bytes.
type Block<'b> = (usize, &'b [u8]);

impl From<Unreadable> for Reason {
    fn from(_: Unreadable) -> Self {
        Self::ParentInDoubt
    }
}

impl Saver<'_> {
    /// Saves the next section. `bytes` are the blocks that were read. It fails if they don't suffice, or disprove the bitmap.
    pub fn save(&mut self, section: &Section, bytes: &[u8]) -> Result<Span, Reason> {
        let (zeros_hash, hole) = (section.zeros.hash(), Extent { len: section.len, chunk: None });
        let old = self.old.next_section().filter(|old| old.extent.len == section.len);
        if let Some(tail) = &mut self.tail {
            tail.push(section, old.map(|old| old.extent), &mut self.old)?;
        }
        let updated = old.ok_or(Reason::ParentInDoubt).and_then(|old| {
            // With the parent's hash, these zeros are known to be zeros in the parent.
            let doubts_zeros = old.extent.chunk.is_some()
                && old.zeros_hash != zeros_hash
                && !section.zeros.without(&section.marked).is_empty();
            let checks_all = section.has_turn || doubts_zeros;
            match checks_all || !section.marked.is_empty() {
                true => self.update(old.extent, section, bytes, checks_all),
                false => Ok(old.extent),
            }
        });
        let extent = match updated {
            Err(_) if section.marked == section.all() => self.update(hole, section, bytes, false),
            updated => updated,
        };
        Ok(Span { extent: extent?, zeros_hash })
    }

    fn update(
        &mut self,
        old: Extent,
        section: &Section,
        bytes: &[u8],
        checks_all: bool,
    ) -> Result<Extent, Reason> {
        if old.chunk.is_none() && bytes.is_empty() {
            return Ok(old);
        }
        let (mut chain, mut layer) = (Chain::of(old), Layer::empty(section.len));
        // A fine bitmap marks little but changes, so its blocks are stored without a look at the lower layers.
        let compares = checks_all || old.chunk.is_none() || has_marked_cell(section);
        let known = compares.then(|| chain.flattened(&mut self.old)).transpose()?;
        let renewed = known.as_ref().map(|known| self.chunks_to_renew(known, section)).unwrap_or_default();
        let (read, mut contents, mut blocks) = (section.read(), bytes.chunks(BLOCK_BYTES), Vec::new());
        let unseen = section.all().without(&read).without(&section.zeros);
        for number in if checks_all { section.all().without(&unseen) } else { section.marked }.iter() {
            let content = read.contains(number).then(|| contents.next().expect("each block was read"));
            let content = content.filter(|content| !is_zero(content));
            let print = content.map(|content| self.print_key.print(content));
            let before = known.as_ref().map(|known| (known.map.slots[number].chunk(), known.prints[number]));
            match before.filter(|&(chunk, old_print)| chunk.map(|_| old_print) == print) {
                Some((Some(chunk), _)) if renewed[chunk] => {}
                Some(_) => continue,
                None if section.marked.contains(number) => self.bytes_changed += BLOCK_BYTES as u64,
                None if section.zeros.contains(number) => return Err(Reason::UnmarkedZeros),
                None => return Err(Reason::ChangeMissed),
            }
            (layer.map.slots[number], layer.prints[number]) = (Slot::Zeros, print.unwrap_or_default());
            blocks.extend(content.map(|content| (number, content)));
        }
        // A lower layer keeps the chunks of the blocks that an upper one hides.
        let may_hide = section.is_swept && chain.layer(&mut self.old, 1)?.is_some();
        let must_flatten = renewed.contains(&true) || may_hide || !self.parent.trusts_parent();
        if !must_flatten && layer.map.slots.iter().all(|&slot| slot == Slot::Below) {
            return Ok(old);
        }
        self.store(&mut layer, &blocks, Nature { life: Life::WithFile, is_change: old.chunk.is_some() });
        let layer = self.merge(layer, chain, must_flatten)?;
        let node = (layer.below.is_some() || !layer.map.chunks.is_empty()).then(|| layer.encode(&self.keys));
        let chunk = node.as_ref().map(|node| node.reference);
        self.outbox.push_nodes(Vec::from_iter(node), |_| false);
        Ok(Extent { len: section.len, chunk })
    }

    /// For each of the old chunks, whether its blocks are stored again although they haven't changed. That frees a chunk
    /// which is partly overwritten, and replaces one that may be lost (rule 18). Both happen only when all blocks were read.
    fn chunks_to_renew(&self, known: &Layer, section: &Section) -> Vec<bool> {
        let chunks = &known.map.chunks;
        let held =
            FxHashSet::from_iter(self.parent.reusable(chunks.iter().map(|chunk| chunk.reference).collect()));
        let (mut live_blocks, mut seen) = (vec![0; chunks.len()], FxHashSet::default());
        for slot in &known.map.slots {
            if let Slot::Data { chunk, block } = *slot {
                live_blocks[usize::from(chunk)] += usize::from(seen.insert((chunk, block)));
            }
        }
        let is_worn = |chunk: &BlockChunk, live: usize| match section.is_swept {
            // Deleted bytes must not live on for ever.
            true => live < chunk.blocks.into(),
            // Each block that is stored again has been paid for by more than three changed ones.
            false => section.has_turn && live * 4 < chunk.blocks.into(),
        };
        let is_due = |(chunk, live)| is_worn(chunk, live) || !held.contains(&chunk.reference.id);
        chunks.iter().zip(live_blocks).map(is_due).collect()
    }

    /// A cell that is mostly new becomes a chunk, which other guests from the same template have too. Scattered blocks share
    /// chunks, so that the index doesn't grow by an entry for each. Those are private, as a closed file's patches are.
    fn store(&mut self, layer: &mut Layer, blocks: &[Block], nature: Nature) {
        let privacy = Privacy::of_closed_file(self.disk_bytes, CHUNK_BLOCKS / 2 * BLOCK_BYTES);
        let mut scattered = Vec::new();
        for cell in blocks.chunk_by(|one, next| one.0 / CHUNK_BLOCKS == next.0 / CHUNK_BLOCKS) {
            match cell.len() >= CHUNK_BLOCKS / 2 {
                true => self.store_chunk(layer, cell, privacy, nature),
                false => scattered.extend_from_slice(cell),
            }
        }
        for some in scattered.chunks(CHUNK_BLOCKS) {
            self.store_chunk(layer, some, Privacy::Everything, nature);
        }
    }

    fn store_chunk(&mut self, layer: &mut Layer, blocks: &[Block], privacy: Privacy, nature: Nature) {
        let mut content = Vec::with_capacity(blocks.len() * BLOCK_BYTES);
        for (&(number, bytes), block) in blocks.iter().zip(0..) {
            layer.map.slots[number] = Slot::Data { chunk: layer.map.chunks.len() as u16, block };
            content.extend_from_slice(bytes);
        }
        let reference = privacy.name_chunk(&self.keys, &content);
        layer.map.chunks.push(BlockChunk { reference, blocks: blocks.len() as u8 });
        self.outbox.push_data(reference, &content, None, nature);
    }

    /// Puts `layer` on top of the chain, and has it absorb the layers that aren't worth keeping.
    fn merge(&mut self, mut layer: Layer, mut chain: Chain, must_flatten: bool) -> Result<Layer, Unreadable> {
        for number in 0.. {
            let Some((node, lower)) = chain.layer(&mut self.old, number)? else { break };
            let is_large = weight(lower) > LEAST_LAYER_BYTES.max(LAYER_RATIO * weight(&layer));
            if is_large && lower.depth() < MAX_DEPTH && !must_flatten {
                return Ok(Layer { below: Some(Below { node: *node, depth: lower.depth() }), ..layer });
            }
            layer = layer.over(lower);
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

/// About the bytes of its node. Blocks of zeros count too, so that a discard soon frees what it hides.
fn weight(layer: &Layer) -> usize {
    layer.map.chunks.len() * 66 + layer.map.slots.iter().filter(|&&slot| slot != Slot::Below).count() * 10
}
