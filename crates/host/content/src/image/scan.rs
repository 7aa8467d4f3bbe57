//! Maps an export and reads the blocks that a backup needs. It runs beside the thread that saves them.

use std::{mem, ops::Range};

use cairn_core::Result;
use cairn_format::tree::{BLOCK_BYTES, PrintKey, SECTION_BLOCKS, SECTION_BYTES};
use cairn_nbd::{client::Client, protocol::context};

use super::{
    Disk, Disks,
    batch::{Batch, Section},
    blocks::Blocks,
    choice::Choice,
};
use crate::{cut::is_zero, read::Pace};

/// The numbers of a client's contexts.
pub const BITMAP: usize = 0;
pub const ALLOCATION: usize = 1;

/// So much is mapped at once, which keeps memory independent of the disk's size. It is also the most that a stage holds.
const WINDOW_BYTES: u64 = 1 << 30;
/// A batch is read once it has this much. It may have a section more.
const BATCH_BYTES: usize = 2 << 20;
/// Fewer marked blocks of a section are read without asking whether they are zeros, which would take about as long.
const LEAST_MAPPED_BLOCKS: usize = 64;

pub struct Server {
    pub client: Client,
    /// A server maps all the contexts of a connection at once, and takes far longer over the zeros than over a bitmap.
    /// With this connection for the bitmap alone, only what is to be read is asked about.
    pub bitmap: Option<Client>,
}

pub struct Scan<'a> {
    pub server: &'a mut Server,
    pub choice: Choice<'a>,
    pub disk: &'a Disk,
    pub holder: &'a dyn Disks,
    pub pace: &'a Pace<'a>,
    pub print_key: PrintKey,
}

/// What the server has said of each section of a window. A block is marked if any of its bytes is, and has data if any may.
struct Map {
    window: Range<u64>,
    marked: Vec<Blocks>,
    data: Vec<Blocks>,
}

impl Scan<'_> {
    /// Gives `take` each section of which anything was learnt, for as long as that returns a buffer for the next batch.
    pub fn run(mut self, mut take: impl FnMut(Batch) -> Option<Vec<u8>>) -> Result<()> {
        let (mut buffer, mut sections, mut blocks) = (Vec::new(), Vec::new(), 0);
        let whole = self.choice.range(self.server.client.size_bytes());
        for start in whole.clone().step_by(WINDOW_BYTES as usize) {
            let mut found = self.prepare(start..whole.end.min(start + WINDOW_BYTES))?.into_iter().peekable();
            while let Some(section) = found.next() {
                blocks += section.read().count();
                sections.push(section);
                if blocks * BLOCK_BYTES >= BATCH_BYTES || found.peek().is_none() {
                    let Some(next) = take(self.read(mem::take(&mut sections), buffer)?) else {
                        return Ok(());
                    };
                    (buffer, blocks) = (next, 0);
                }
            }
        }
        Ok(())
    }

    /// Chooses the window's blocks, and finds the zeros among them.
    fn prepare(&mut self, window: Range<u64>) -> Result<Vec<Section>> {
        let (mut map, Server { client, bitmap }) = (Map::of(window.clone()), &mut *self.server);
        let bitmap = bitmap.as_mut().filter(|_| !matches!(self.choice, Choice::All(_)));
        let maps_all = bitmap.is_none();
        map.ask(bitmap.unwrap_or(client), window.clone())?;
        let mut sections = Vec::new();
        for (start, marked) in window.clone().step_by(SECTION_BYTES as usize).zip(&map.marked) {
            let section = self.choice.choose(start..window.end.min(start + SECTION_BYTES), *marked);
            let has_work = section.has_turn || !section.looks.is_empty() || !section.wanted.is_empty();
            sections.extend((maps_all || has_work).then_some(section));
        }
        let is_staged = self.disk.is_staged;
        if is_staged {
            let wanted = ranges(&sections, |section| section.wanted);
            if wanted.is_empty() {
                return Ok(sections);
            }
            client.zero(&wanted)?;
            self.holder.fill_stage(&self.disk.name, wanted.iter().map(|it| it.end - it.start).sum())?;
            map = Map::of(window);
        }
        if !client.has_context(ALLOCATION) {
            return Ok(sections);
        }
        let is_mapped = |section: &Section| {
            maps_all
                || is_staged
                || section.has_turn
                || section.wanted != section.marked
                || section.marked.count() >= LEAST_MAPPED_BLOCKS
        };
        let mapped = match is_staged {
            true => vec![map.window.clone()],
            false => joined(sections.iter().filter(|it| is_mapped(it)).map(|it| it.start..it.start + it.len)),
        };
        if is_staged || !maps_all {
            mapped.iter().try_for_each(|range| map.ask(client, range.clone()))?;
        }
        // Under copy-before-write, QEMU looks at the scratch image and then at the live disk. A discard between the two would
        // show as zeros where the backup has data. By a second look that data is in the scratch image.
        let believes_zeros = |section: &Section| {
            is_mapped(section) && !self.choice.believed(section).without(map.data_of(section)).is_empty()
        };
        if sections.iter().any(believes_zeros) {
            mapped.iter().try_for_each(|range| map.ask(client, range.clone()))?;
        }
        for section in sections.iter_mut().filter(|section| is_mapped(section)) {
            // A stage's other holes say nothing of the disk.
            section.zeros =
                if is_staged { section.wanted } else { section.all() }.without(map.data_of(section));
        }
        Ok(sections)
    }

    fn read(&mut self, sections: Vec<Section>, mut bytes: Vec<u8>) -> Result<Batch> {
        let ranges = ranges(&sections, Section::read);
        let len = ranges.iter().map(|range| (range.end - range.start) as usize).sum::<usize>();
        let padded = len.next_multiple_of(BLOCK_BYTES);
        // A buffer never shrinks, so that no byte of it is cleared twice.
        bytes.reserve_exact(padded.saturating_sub(bytes.len()));
        bytes.resize(bytes.len().max(padded), 0);
        bytes[len..padded].fill(0);
        self.server.client.read(&ranges, &mut bytes[..len])?;
        self.pace.pay(len);
        let contents =
            Vec::from_iter(bytes[..padded].as_chunks().0.iter().map(|it| (!is_zero(it)).then_some(it)));
        let mut prints =
            self.print_key.prints(&Vec::from_iter(contents.iter().flatten().copied())).into_iter();
        let prints = contents.iter().map(|content| content.and_then(|_| prints.next())).collect();
        Ok(Batch { sections, bytes, prints })
    }
}

impl Map {
    fn of(window: Range<u64>) -> Self {
        let none = vec![Blocks::default(); (window.end - window.start).div_ceil(SECTION_BYTES) as usize];
        Self { window, marked: none.clone(), data: none }
    }

    /// Adds what the client's contexts say of this part of the window.
    fn ask(&mut self, client: &mut Client, range: Range<u64>) -> Result<()> {
        client.block_status(range, |number, range, flags| {
            let range = range.start - self.window.start..range.end - self.window.start;
            match number {
                BITMAP if flags & context::STATE_DIRTY != 0 => insert(&mut self.marked, range),
                ALLOCATION if flags & context::STATE_ZERO == 0 => insert(&mut self.data, range),
                _ => {}
            }
        })
    }

    fn data_of(&self, section: &Section) -> &Blocks {
        &self.data[((section.start - self.window.start) / SECTION_BYTES) as usize]
    }
}

/// The stretches of the disk that have some blocks of each section.
fn ranges(sections: &[Section], blocks: impl Fn(&Section) -> Blocks) -> Vec<Range<u64>> {
    joined(sections.iter().flat_map(|section| {
        let starts = blocks(section).iter().map(|block| section.start + (block * BLOCK_BYTES) as u64);
        starts.map(|start| start..(section.start + section.len).min(start + BLOCK_BYTES as u64))
    }))
}

fn joined(pieces: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut ranges = Vec::<Range<u64>>::new();
    pieces.for_each(|piece| match ranges.last_mut() {
        Some(last) if last.end == piece.start => last.end = piece.end,
        _ => ranges.push(piece),
    });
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
