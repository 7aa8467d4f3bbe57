//! Finds the last block of data that a backup takes from its parent on the bitmap's word.
//!
//! Shrinking a disk and growing it back marks nothing, and the server may not report the new zeros. But it loses everything
//! from some offset on. So if that one block is as it was, no other has been lost in this way.

use cairn_format::tree::{BLOCK_BYTES, Extent, Print};

use super::{
    blocks::Blocks,
    old::{Chain, OldImage, Unreadable},
    scan::Section,
};

/// It keeps memory independent of the disk's size, and costs a look at one section's layers for each 4 GiB of data.
const MOST_CANDIDATES: usize = 1024;

#[derive(Clone, Copy)]
pub struct LastBlock {
    pub offset: u64,
    pub print: Print,
}

#[derive(Default)]
pub struct Tail {
    end: u64,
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
        self.candidates.extend(candidate.map(|earlier| (self.end, earlier, section.marked)));
        self.end += section.len;
        if self.candidates.len() < MOST_CANDIDATES { Ok(()) } else { self.last_block(old).map(drop) }
    }

    pub fn last_block(&mut self, old: &mut OldImage) -> Result<Option<LastBlock>, Unreadable> {
        for (start, earlier, marked) in self.candidates.drain(..).rev() {
            let known = Chain::of(earlier).flattened(old)?;
            let is_kept =
                |&block: &usize| known.map.slots[block].chunk().is_some() && !marked.contains(block);
            if let Some(block) = (0..known.prints.len()).rfind(is_kept) {
                self.last = Some(LastBlock {
                    offset: start + (block * BLOCK_BYTES) as u64,
                    print: known.prints[block],
                });
                break;
            }
        }
        Ok(self.last)
    }
}
