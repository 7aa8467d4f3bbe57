//! Finds the blocks that show whether a disk was shrunk and grown back, which marks nothing and drops the marks past the cut.
//!
//! A cut loses everything from some offset on, though the server may not report the new zeros. So if the last unmarked block
//! of the parent's data is as it was, no other has been lost. But qcow2 keeps the rest of the cluster in which the cut lies,
//! with whatever had been written there. That cluster is the one of this block, or any later one.

use std::ops::Range;

use cairn_format::tree::{BLOCK_BYTES, Extent, Layer, Print, PrintKey};

use super::{
    blocks::Blocks,
    old::{Chain, OldImage, Unreadable},
    scan::Section,
};
use crate::cut::is_zero;

/// It keeps memory independent of the disk's size, and costs a look at one section's layers for each 4 GiB of data.
const MOST_CANDIDATES: usize = 1024;

/// The last block of data that a backup takes from its parent on the bitmap's word.
pub struct LastBlock {
    offset: u64,
    /// The parent's version of its section.
    section: Layer,
    section_start: u64,
}

impl LastBlock {
    /// What the parent has in an unmarked block of this section or a later one. `None` is zeros.
    fn print_at(&self, offset: u64) -> Option<Print> {
        let block = (offset - self.section_start) as usize / BLOCK_BYTES;
        self.section.map.slots.get(block)?.chunk().map(|_| self.section.prints[block])
    }
}

/// If the unmarked blocks of this range are as the parent has them, no cut has changed the disk.
pub fn telling_range(last: Option<&LastBlock>, cluster_bytes: Option<u64>, disk_bytes: u64) -> Range<u64> {
    let block = last.map_or(0..0, |last| last.offset..last.offset + BLOCK_BYTES as u64);
    cluster_bytes.map_or(block.clone(), |bytes| block.start - block.start % bytes..disk_bytes)
}

/// The bytes of a wanted block of that range which isn't as the parent has it. `bytes` are what was read of `sections`.
pub fn changed_block<'b>(
    last: Option<&LastBlock>,
    key: &PrintKey,
    sections: &[Section],
    bytes: &'b [u8],
) -> Option<&'b [u8]> {
    let (mut contents, before) = (bytes.chunks(BLOCK_BYTES), |offset| last?.print_at(offset));
    sections.iter().find_map(|section| {
        let (read, had_data) = (section.read(), last.is_some_and(|last| last.section_start == section.start));
        if had_data && section.offsets(&section.wanted.without(&read)).any(|offset| before(offset).is_some())
        {
            return Some(&[0; BLOCK_BYTES][..]);
        }
        let mut blocks = section.offsets(&read).zip(&mut contents);
        Some(blocks.find(|&(offset, block)| (!is_zero(block)).then(|| key.print(block)) != before(offset))?.1)
    })
}

#[derive(Default)]
pub struct Tail {
    /// The parent's sections that may have a later block than `last`, each with its offset and its marked blocks.
    candidates: Vec<(u64, Extent, Blocks)>,
    last: Option<LastBlock>,
}

impl Tail {
    /// Takes the next section, and the parent's version of it.
    pub fn push(
        &mut self,
        section: &Section,
        earlier: Option<Extent>,
        old: &mut OldImage,
    ) -> Result<(), Unreadable> {
        let candidate = earlier.filter(|earlier| earlier.chunk.is_some() && section.marked != section.all());
        self.candidates.extend(candidate.map(|earlier| (section.start, earlier, section.marked)));
        if self.candidates.len() < MOST_CANDIDATES { Ok(()) } else { self.search(old) }
    }

    pub fn last_block(mut self, old: &mut OldImage) -> Result<Option<LastBlock>, Unreadable> {
        self.search(old).map(|()| self.last)
    }

    fn search(&mut self, old: &mut OldImage) -> Result<(), Unreadable> {
        for (start, earlier, marked) in self.candidates.drain(..).rev() {
            let known = Chain::of(earlier).flattened(old)?;
            let is_kept =
                |&block: &usize| known.map.slots[block].chunk().is_some() && !marked.contains(block);
            if let Some(block) = (0..known.prints.len()).rfind(is_kept) {
                self.last = Some(LastBlock {
                    offset: start + (block * BLOCK_BYTES) as u64,
                    section: known,
                    section_start: start,
                });
                break;
            }
        }
        Ok(())
    }
}
