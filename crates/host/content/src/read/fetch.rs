//! Fetches the cold parts of a large file in wide reads, on a thread that runs ahead of the cutting.
//!
//! A spinning disk serves one section at a time, and goes on to the next while other threads cut the last ones. An SSD
//! serves as many as there are threads. See `journal/large-reads.md`.

use std::{
    collections::VecDeque,
    io::{self, Read},
    iter,
    ops::Range,
    ptr,
    sync::{Arc, mpsc::sync_channel},
    thread,
};

use cairn_source::{page_cache::Medium, spindle::Spindle};
use parking_lot::{FairMutex, Mutex};
use rustc_hash::FxHashMap;

use super::blocks::{BLOCK_BYTES, Block, Blocks};

/// These keep a client inside 128 MiB on two cores, and 256 MiB on many.
const BLOCKS_PER_CORE: usize = 3;
const MOST_BLOCKS: usize = 24;

pub struct Fetcher {
    blocks: Blocks,
    /// For each spinning disk, by its address, the right to read a section. The disk's own turn is taken only for each
    /// read, as whoever frees a block may need that turn first.
    lanes: Mutex<FxHashMap<usize, Arc<FairMutex<()>>>>,
}

/// What to fetch of one section.
pub struct Order<'o> {
    pub file: &'o Medium,
    pub spindle: Option<&'static Spindle>,
    /// Sorted, and none is empty.
    pub stretches: &'o [Range<u64>],
    /// Runs once the disk is this section's. It returns the pages to read past the page cache, in order.
    pub prepare: &'o (dyn Fn() -> Vec<Range<u64>> + Sync),
}

/// A block, and where in it the wanted bytes lie.
struct Load<'b> {
    block: Block<'b>,
    pieces: VecDeque<Range<usize>>,
}

impl Fetcher {
    pub fn new(cores: usize) -> Self {
        Self {
            blocks: Blocks::new((cores.max(1) * BLOCKS_PER_CORE).min(MOST_BLOCKS)),
            lanes: Mutex::default(),
        }
    }

    /// `consume` gets the stretches one after another, as far as the file goes.
    pub fn fetch<T>(
        &self,
        order: &Order,
        consume: impl FnOnce(&mut dyn Read) -> io::Result<T>,
    ) -> io::Result<T> {
        // On an SSD, a section that took many blocks would leave the other threads none.
        let (sender, loads) = sync_channel(if order.spindle.is_some() { MOST_BLOCKS } else { 0 });
        thread::scope(|scope| {
            let started = thread::Builder::new().spawn_scoped(scope, move || {
                let lane = order.spindle.map(|spindle| self.lane_of(spindle));
                let _lane = lane.as_ref().map(|lane| lane.lock());
                self.loads(order).try_for_each(|load| sender.send(load)).ok();
            });
            match started {
                Ok(_) => consume(&mut Fetched { loads: loads.into_iter(), load: None }),
                // Under a tight limit on tasks, reading and cutting take turns.
                Err(_) => consume(&mut Fetched { loads: self.loads(order), load: None }),
            }
        })
    }

    fn lane_of(&self, spindle: &Spindle) -> Arc<FairMutex<()>> {
        self.lanes.lock().entry(ptr::from_ref(spindle).addr()).or_default().clone()
    }

    fn loads<'b>(&'b self, order: &Order) -> impl Iterator<Item = io::Result<Load<'b>>> {
        let direct = (order.prepare)();
        let mut wanted = VecDeque::from_iter(order.stretches.iter().cloned());
        iter::from_fn(move || {
            wanted.front()?;
            let load = self.blocks.take().and_then(|block| {
                let (mut load, _turn) =
                    (Load { block, pieces: VecDeque::new() }, order.spindle.map(Spindle::turn));
                load.fill(order.file, &direct, &mut wanted).map(|()| load)
            });
            Some(load.inspect_err(|_| wanted.clear()))
        })
    }
}

impl Load<'_> {
    /// Takes from the front of `wanted` as much as fits. The end of the file empties it.
    fn fill(
        &mut self,
        file: &Medium,
        direct: &[Range<u64>],
        wanted: &mut VecDeque<Range<u64>>,
    ) -> io::Result<()> {
        let (alignment, mut used) = (file.alignment(), 0);
        while used < BLOCK_BYTES
            && let Some(stretch) = wanted.pop_front()
        {
            let start = stretch.start - stretch.start % alignment;
            let end = stretch.end.next_multiple_of(alignment).min(start + (BLOCK_BYTES - used) as u64);
            let room = &mut self.block[used..][..(end - start) as usize];
            let read = read(file, direct, room, start)? as u64;
            let place = |offset: u64| used + (offset - start).min(read) as usize;
            self.pieces.push_back(place(stretch.start)..place(stretch.end));
            used += (end - start) as usize;
            if start + read < stretch.end.min(end) {
                wanted.clear();
            } else if end < stretch.end {
                wanted.push_front(end..stretch.end);
            }
        }
        Ok(())
    }
}

/// Fills `room`, unless the file ends.
fn read(file: &Medium, direct: &[Range<u64>], room: &mut [u8], start: u64) -> io::Result<usize> {
    let next = direct.get(direct.partition_point(|pages| pages.end <= start));
    // Skipping a cached page would save a disk nothing.
    let mut is_direct = next.is_some_and(|pages| pages.start < start + room.len() as u64);
    let mut filled = 0;
    while filled < room.len() {
        let read = if is_direct { Medium::read_direct } else { Medium::read_at };
        match read(file, &mut room[filled..], start + filled as u64) {
            Ok(0) => break,
            // What follows a short read needn't be aligned.
            Ok(read) => (filled, is_direct) = (filled + read, false),
            Err(cause) if cause.kind() == io::ErrorKind::Interrupted => {}
            Err(cause) => return Err(cause),
        }
    }
    Ok(filled)
}

struct Fetched<'b, L> {
    loads: L,
    load: Option<Load<'b>>,
}

impl<'b, L: Iterator<Item = io::Result<Load<'b>>>> Read for Fetched<'b, L> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            if let Some(Load { block, pieces }) = &mut self.load {
                while let Some(piece) = pieces.front_mut() {
                    if piece.start < piece.end {
                        let len = piece.len().min(buffer.len());
                        buffer[..len].copy_from_slice(&block[piece.start..][..len]);
                        piece.start += len;
                        return Ok(len);
                    }
                    pieces.pop_front();
                }
            }
            // The next load may be waiting for this very block.
            self.load = None;
            let Some(load) = self.loads.next() else { return Ok(0) };
            self.load = Some(load?);
        }
    }
}
