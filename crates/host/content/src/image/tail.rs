//! Finds the blocks that show whether a disk was shrunk and grown back, which marks nothing and drops the marks past the cut.
//!
//! A cut loses everything from some offset on, though the server may not report the new zeros. So if the last unmarked block
//! of the parent's data is as it was, no other has been lost. But qcow2 keeps the rest of the cluster in which the cut lies,
//! with whatever had been written there. That cluster is the one of this block, or any later one.

use std::ops::Range;

use cairn_format::tree::{BLOCK_BYTES, Extent, Layer, SECTION_BYTES};

use super::{
    batch::{Batch, Content},
    blocks::Blocks,
    old::{Chain, OldImage, Unreadable},
};

/// It keeps memory independent of the disk's size, and costs a look at one section's layers for each 4 GiB of data.
const MOST_CANDIDATES: usize = 1024;

/// The last block of data that a backup takes from its parent on the bitmap's word.
pub struct LastBlock {
    offset: u64,
    /// The parent's version of its section.
    section: Layer,
    section_start: u64,
}

/// If the unmarked blocks of this range are as the parent has them, no cut has changed the disk.
pub fn telling_range(last: Option<&LastBlock>, cluster_bytes: Option<u64>, disk_bytes: u64) -> Range<u64> {
    let block = last.map_or(0..0, |last| last.offset..last.offset + BLOCK_BYTES as u64);
    cluster_bytes.map_or(block.clone(), |bytes| block.start - block.start % bytes..disk_bytes)
}

/// The content of a wanted block of that range which isn't as the parent has it. The parent has no unmarked data in later sections.
pub fn changed_block<'b>(last: Option<&LastBlock>, batch: &'b Batch) -> Option<Content<'b>> {
    batch.pieces().find_map(|piece| {
        piece.changed_block(
            last.filter(|last| last.section_start == piece.section.start).map(|last| &last.section),
        )
    })
}

#[derive(Default)]
pub struct Tail {
    /// The parent's spans that may have a later block than `last`, each with its offset and its marked blocks.
    candidates: Vec<(u64, Extent, Blocks)>,
    last: Option<LastBlock>,
}

impl Tail {
    /// Takes the parent's next span. Only a section has `marked` blocks.
    pub fn push(
        &mut self,
        start: u64,
        earlier: Extent,
        marked: Blocks,
        old: &mut OldImage,
    ) -> Result<(), Unreadable> {
        let may_keep_data = earlier.chunk.is_some() && ((marked.count() * BLOCK_BYTES) as u64) < earlier.len;
        self.candidates.extend(may_keep_data.then_some((start, earlier, marked)));
        if self.candidates.len() < MOST_CANDIDATES { Ok(()) } else { self.search(old) }
    }

    pub fn last_block(mut self, old: &mut OldImage) -> Result<Option<LastBlock>, Unreadable> {
        self.search(old).map(|()| self.last)
    }

    fn search(&mut self, old: &mut OldImage) -> Result<(), Unreadable> {
        while let Some((start, earlier, marked)) = self.candidates.pop() {
            if earlier.len > SECTION_BYTES {
                let mut end = start;
                for part in old.parts(earlier)? {
                    self.candidates.extend(part.extent.chunk.map(|_| (end, part.extent, marked)));
                    end += part.extent.len;
                }
                continue;
            }
            let known = Chain::of(earlier).flattened(old)?;
            let is_kept =
                |&block: &usize| known.map.slots[block].chunk().is_some() && !marked.contains(block);
            if let Some(block) = (0..known.prints.len()).rfind(is_kept) {
                self.last = Some(LastBlock {
                    offset: start + (block * BLOCK_BYTES) as u64,
                    section: known,
                    section_start: start,
                });
                self.candidates.clear();
            }
        }
        Ok(())
    }
}
