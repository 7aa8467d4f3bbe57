//! Maps an export and reads the blocks that a backup needs. It runs beside the thread that saves them.

use std::{mem, ops::Range, sync::mpsc::SyncSender};

use cairn_core::Result;
use cairn_format::tree::{BLOCK_BYTES, SECTION_BLOCKS, SECTION_BYTES};
use cairn_nbd::{client::Client, protocol::context};

use super::blocks::Blocks;
use crate::read::Pace;

/// The numbers of the client's contexts.
pub const BITMAP: usize = 0;
pub const ALLOCATION: usize = 1;

/// So much is mapped at once, which keeps memory independent of the disk's size.
const WINDOW_BYTES: u64 = 2 << 30;
/// A batch is read once it has this much. It may have a section more.
const BATCH_BYTES: usize = 2 << 20;

/// What was learnt of one section.
#[derive(Clone, Copy)]
pub struct Section {
    pub len: u64,
    /// The blocks that may differ from the parent's. Without a bitmap that is all.
    pub marked: Blocks,
    /// Those that the server says are zeros. They aren't read.
    pub zeros: Blocks,
    /// Whether the spot check reads all of it.
    pub has_turn: bool,
}

impl Section {
    pub fn all(&self) -> Blocks {
        Blocks::first(self.len.div_ceil(BLOCK_BYTES as u64) as usize)
    }

    pub fn read(&self) -> Blocks {
        if self.has_turn { self.all() } else { self.marked }.without(&self.zeros)
    }
}

/// Consecutive sections, and the blocks that were read of them, back to back.
pub struct Batch {
    pub sections: Vec<Section>,
    pub bytes: Vec<u8>,
}

pub struct Scan<'a> {
    pub client: &'a mut Client,
    pub uses_bitmap: bool,
    /// The sorted ranges that the spot check wants. A section belongs to the one in which it starts.
    pub stripes: &'a [Range<u64>],
    pub pace: &'a Pace<'a>,
}

impl Scan<'_> {
    /// Sends every section of the disk, unless the receiver goes away.
    pub fn run(mut self, batches: SyncSender<Batch>) -> Result<()> {
        let size = self.client.size_bytes();
        for mut start in (0..size).step_by(WINDOW_BYTES as usize) {
            let (window_end, mut end) = (size.min(start + WINDOW_BYTES), start);
            let (mut sections, mut blocks) = (Vec::new(), 0);
            for section in self.map(start..window_end)? {
                (end, blocks) = (end + section.len, blocks + section.read().count());
                sections.push(section);
                if blocks * BLOCK_BYTES >= BATCH_BYTES || end == window_end {
                    if batches.send(self.read(start..end, mem::take(&mut sections))?).is_err() {
                        return Ok(());
                    }
                    (start, blocks) = (end, 0);
                }
            }
        }
        Ok(())
    }

    fn map(&mut self, window: Range<u64>) -> Result<Vec<Section>> {
        let starts = Vec::from_iter(window.clone().step_by(SECTION_BYTES as usize));
        // A block is marked if any of its bytes is, and it is zeros only if all are.
        let [mut marked, mut data] = [(); 2].map(|()| vec![Blocks::default(); starts.len()]);
        // Under copy-before-write, QEMU looks at the scratch image and then at the live disk. A discard between the two would
        // show as zeros where the backup has data. By a second look that data is in the scratch image.
        for _ in 0..2 {
            self.client.block_status(window.clone(), |number, range, flags| {
                let range = range.start - window.start..range.end - window.start;
                match number {
                    BITMAP if flags & context::STATE_DIRTY != 0 => insert(&mut marked, range),
                    ALLOCATION if flags & context::STATE_ZERO == 0 => insert(&mut data, range),
                    _ => {}
                }
            })?;
            // Zeros that aren't marked are compared with the parent's, and so are never believed.
            if self.uses_bitmap
                && marked.iter().zip(&data).all(|(marked, data)| marked.without(data).is_empty())
            {
                break;
            }
        }
        let sections = starts.into_iter().zip(marked).zip(data).map(|((start, marked), data)| {
            let stripe = self.stripes.get(self.stripes.partition_point(|stripe| stripe.end <= start));
            let (len, has_turn) =
                (SECTION_BYTES.min(window.end - start), stripe.is_some_and(|stripe| stripe.contains(&start)));
            let mut section = Section { len, marked, zeros: Blocks::default(), has_turn };
            if !self.uses_bitmap {
                section.marked = section.all();
            }
            if self.client.has_context(ALLOCATION) {
                section.zeros = section.all().without(&data);
            }
            section
        });
        Ok(sections.collect())
    }

    fn read(&mut self, whole: Range<u64>, sections: Vec<Section>) -> Result<Batch> {
        let mut ranges = Vec::<Range<u64>>::new();
        for (section, section_start) in sections.iter().zip(whole.clone().step_by(SECTION_BYTES as usize)) {
            for start in section.read().iter().map(|block| section_start + (block * BLOCK_BYTES) as u64) {
                let end = whole.end.min(start + BLOCK_BYTES as u64);
                match ranges.last_mut() {
                    Some(last) if last.end == start => last.end = end,
                    _ => ranges.push(start..end),
                }
            }
        }
        let len = ranges.iter().map(|range| (range.end - range.start) as usize).sum::<usize>();
        let mut bytes = vec![0; len.next_multiple_of(BLOCK_BYTES)];
        self.client.read(&ranges, &mut bytes[..len])?;
        self.pace.pay(len);
        Ok(Batch { sections, bytes })
    }
}

/// Adds each block that has one of these `bytes` of the sections.
fn insert(sections: &mut [Blocks], bytes: Range<u64>) {
    let (mut block, end) = (bytes.start as usize / BLOCK_BYTES, (bytes.end as usize).div_ceil(BLOCK_BYTES));
    while block < end {
        let first = block % SECTION_BLOCKS;
        let count = (end - block).min(SECTION_BLOCKS - first);
        sections[block / SECTION_BLOCKS].insert(first..first + count);
        block += count;
    }
}
