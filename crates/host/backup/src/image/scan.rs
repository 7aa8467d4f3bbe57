//! Maps an export and reads the blocks that a backup needs. It runs beside the thread that saves them.

use std::{mem, ops::Range};

use cairn_core::Result;
use cairn_format::tree::{BLOCK_BYTES, SECTION_BLOCKS, SECTION_BYTES};
use cairn_nbd::{client::Client, protocol::context};
use cairn_source::trust::Stripes;

use super::{Disk, Disks, blocks::Blocks};
use crate::{cut::is_zero, read::Pace};

/// The numbers of the client's contexts.
pub const BITMAP: usize = 0;
pub const ALLOCATION: usize = 1;

/// So much is mapped at once, which keeps memory independent of the disk's size. It is also the most that a stage holds.
const WINDOW_BYTES: u64 = 1 << 30;
/// A batch is read once it has this much. It may have a section more.
const BATCH_BYTES: usize = 2 << 20;

/// What was learnt of one section.
#[derive(Clone, Copy)]
pub struct Section {
    pub start: u64,
    pub len: u64,
    /// The blocks that may differ from the parent's. Without a bitmap that is all.
    pub marked: Blocks,
    /// Those that the server says are zeros. They aren't read.
    pub zeros: Blocks,
    /// Those that are read, unless they are zeros.
    pub wanted: Blocks,
    /// Whether the spot check reads all of it.
    pub has_turn: bool,
    /// Whether all of it is read, and it is time to let go of every block that was overwritten.
    pub is_swept: bool,
}

impl Section {
    pub fn all(&self) -> Blocks {
        Blocks::first(self.len.div_ceil(BLOCK_BYTES as u64) as usize)
    }

    pub fn read(&self) -> Blocks {
        self.wanted.without(&self.zeros)
    }

    /// Where these of its blocks begin on the disk.
    pub fn offsets(&self, blocks: &Blocks) -> impl Iterator<Item = u64> {
        blocks.iter().map(|block| self.start + (block * BLOCK_BYTES) as u64)
    }
}

/// Consecutive sections, and the blocks that were read of them, back to back.
pub struct Batch {
    pub sections: Vec<Section>,
    pub bytes: Vec<u8>,
}

impl Batch {
    /// Adds each marked block that isn't zeros, with its place.
    pub fn sum_marked(&self, sum: &mut blake3::Hasher) {
        let mut contents = self.bytes.chunks(BLOCK_BYTES);
        for section in &self.sections {
            for (number, block) in section.read().iter().zip(&mut contents) {
                if section.marked.contains(number) && !is_zero(block) {
                    sum.update(&(section.start + (number * BLOCK_BYTES) as u64).to_le_bytes());
                    sum.update(blake3::hash(block).as_bytes());
                }
            }
        }
    }
}

/// Which blocks a scan reads.
pub enum Choice<'a> {
    /// The stripes only say which sections are swept.
    All(Option<Stripes<'a>>),
    /// Those that the bitmap marks, and the stripes that are due. A section belongs to the stripe in which it starts.
    MarkedAnd(Option<Stripes<'a>>),
    UnmarkedIn(Range<u64>),
}

pub struct Scan<'a> {
    pub client: &'a mut Client,
    pub choice: Choice<'a>,
    pub disk: &'a Disk,
    pub holder: &'a dyn Disks,
    pub pace: &'a Pace<'a>,
}

impl Scan<'_> {
    /// Gives `take` every section of the disk, or of the chosen range, for as long as that returns `true`.
    pub fn run(mut self, mut take: impl FnMut(Batch) -> bool) -> Result<()> {
        let mut whole = 0..self.client.size_bytes();
        if let Choice::UnmarkedIn(Range { start, end }) = self.choice {
            whole = start - start % SECTION_BYTES..whole.end.min(end.next_multiple_of(SECTION_BYTES));
        }
        for start in whole.clone().step_by(WINDOW_BYTES as usize) {
            let end = whole.end.min(start + WINDOW_BYTES);
            let (mut sections, mut blocks) = (Vec::new(), 0);
            for section in self.prepare(start..end)? {
                blocks += section.read().count();
                sections.push(section);
                if blocks * BLOCK_BYTES >= BATCH_BYTES || section.start + section.len == end {
                    if !take(self.read(mem::take(&mut sections))?) {
                        return Ok(());
                    }
                    blocks = 0;
                }
            }
        }
        Ok(())
    }

    /// Maps the window, once the export has the wanted blocks.
    fn prepare(&mut self, window: Range<u64>) -> Result<Vec<Section>> {
        let mut sections = self.map(window.clone())?;
        if self.disk.is_staged {
            let wanted = ranges(&sections, |section| section.wanted);
            if !wanted.is_empty() {
                self.client.zero(&wanted)?;
                self.holder.fill_stage(&self.disk.name, wanted.iter().map(|it| it.end - it.start).sum())?;
                sections = self.map(window)?;
            }
            // The stage's other holes say nothing of the disk.
            sections.iter_mut().for_each(|section| section.zeros = section.wanted.without(&section.read()));
        }
        Ok(sections)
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
            if !matches!(self.choice, Choice::All(_))
                && marked.iter().zip(&data).all(|(marked, data)| marked.without(data).is_empty())
            {
                break;
            }
        }
        let sections = starts.into_iter().zip(marked).zip(data).map(|((start, marked), data)| {
            let (len, none) = (SECTION_BYTES.min(window.end - start), Blocks::default());
            let mut section =
                Section { start, len, marked, zeros: none, wanted: none, has_turn: false, is_swept: false };
            self.choice.apply(&mut section);
            if self.client.has_context(ALLOCATION) {
                section.zeros = section.all().without(&data);
            }
            section
        });
        Ok(sections.collect())
    }

    fn read(&mut self, sections: Vec<Section>) -> Result<Batch> {
        let ranges = ranges(&sections, Section::read);
        let len = ranges.iter().map(|range| (range.end - range.start) as usize).sum::<usize>();
        let mut bytes = vec![0; len.next_multiple_of(BLOCK_BYTES)];
        self.client.read(&ranges, &mut bytes[..len])?;
        self.pace.pay(len);
        Ok(Batch { sections, bytes })
    }
}

impl Choice<'_> {
    fn apply(&self, section: &mut Section) {
        let (start, all) = (section.start, section.all());
        match self {
            Self::All(stripes) => {
                (section.marked, section.wanted) = (all, all);
                section.is_swept = stripes.is_some_and(|stripes| stripes.is_due_at_second_turn(start));
            }
            Self::MarkedAnd(stripes) => {
                section.has_turn = stripes.is_some_and(|stripes| stripes.is_due_at(start));
                section.is_swept =
                    section.has_turn && stripes.is_some_and(|stripes| stripes.is_due_at_second_turn(start));
                section.wanted = if section.has_turn { all } else { section.marked };
            }
            Self::UnmarkedIn(range) => {
                let [from, to] = [range.start, range.end].map(|it| it.saturating_sub(start).min(section.len));
                insert(std::slice::from_mut(&mut section.wanted), from..to);
                section.wanted = section.wanted.without(&section.marked);
            }
        }
    }
}

/// The stretches of the disk that have some blocks of each section.
fn ranges(sections: &[Section], blocks: impl Fn(&Section) -> Blocks) -> Vec<Range<u64>> {
    let mut ranges = Vec::<Range<u64>>::new();
    for section in sections {
        for start in section.offsets(&blocks(section)) {
            let end = (section.start + section.len).min(start + BLOCK_BYTES as u64);
            match ranges.last_mut() {
                Some(last) if last.end == start => last.end = end,
                _ => ranges.push(start..end),
            }
        }
    }
    ranges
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
