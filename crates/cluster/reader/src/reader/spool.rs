//! A scratch file for chunks that were fetched long before their turn, so that their pack needs no second visit.
//!
//! It holds chunks as they are stored, and whoever uses one verifies it. So a spool that fails or lies costs only time.
//! See `journal/aged-restores.md`.

use std::{
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use cairn_core::Result;
use cairn_env::{Disk, File};

/// A spool takes at most this much, and at most a quarter of what was free when it began.
const MOST_BYTES: u64 = 2 << 30;
const SHARE_OF_FREE: u64 = 4;
/// It stops growing once its disk has less than this left, as other programs use that too.
const SPARE_BYTES: u64 = 256 << 20;
/// Each chunk has blocks of its own, so that all its room can be freed.
const BLOCK_BYTES: u64 = 4096;

/// Where a chunk lies in a spool, unless it couldn't be fetched or written.
pub type Spooled = Option<Range<u64>>;

/// All here may block.
pub struct Spool {
    disk: Arc<dyn Disk>,
    name: String,
    file: OnceLock<Option<Arc<dyn File>>>,
    end: AtomicU64,
    capacity: u64,
    has_failed: AtomicBool,
}

impl Spool {
    /// It makes its file only when that is needed.
    pub fn new(disk: Arc<dyn Disk>, name: String) -> Self {
        let free_bytes = disk.space().map_or(0, |space| space.free_bytes.saturating_sub(SPARE_BYTES));
        let capacity = MOST_BYTES.min(free_bytes / SHARE_OF_FREE);
        Self { disk, name, file: OnceLock::new(), end: 0.into(), capacity, has_failed: false.into() }
    }

    /// How many bytes it may hold at once. This doesn't block.
    pub fn capacity(&self) -> u64 {
        if self.has_failed.load(Relaxed) { 0 } else { self.capacity }
    }

    pub fn put(&self, chunks: &[Result<Bytes>]) -> Vec<Spooled> {
        let room = |chunk: &Bytes| (chunk.len() as u64).next_multiple_of(BLOCK_BYTES);
        let bytes = chunks.iter().flatten().map(room).sum();
        self.note(self.disk.space().ok().filter(|space| space.free_bytes > bytes + SPARE_BYTES));
        let mut next = self.end.fetch_add(bytes, Relaxed);
        let put = |chunk: &Result<Bytes>| {
            let (chunk, start) = (chunk.as_ref().ok().filter(|_| self.capacity() > 0)?, next);
            next += room(chunk);
            self.note(self.file()?.write_at(chunk, start).ok())?;
            Some(start..start + chunk.len() as u64)
        };
        chunks.iter().map(put).collect()
    }

    /// Reads chunks back, and frees their room.
    pub fn take(&self, chunks: &[Spooled]) -> Vec<Option<Bytes>> {
        let are_adjacent = |one: &Spooled, next: &Spooled| {
            one.as_ref()
                .zip(next.as_ref())
                .is_some_and(|(one, next)| one.end.next_multiple_of(BLOCK_BYTES) == next.start)
        };
        let mut taken = Vec::with_capacity(chunks.len());
        for run in chunks.chunk_by(are_adjacent) {
            taken.extend(run.iter().map(|chunk| self.read(chunk.clone()?)));
            if let (Some(first), Some(last)) = (&run[0], &run[run.len() - 1]) {
                let len = last.end.next_multiple_of(BLOCK_BYTES) - first.start;
                self.note(self.file().and_then(|file| file.punch_hole(first.start, len).ok()));
            }
        }
        taken
    }

    fn read(&self, range: Range<u64>) -> Option<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.note(self.file()?.read_at(&mut bytes, range.start).ok())?;
        Some(bytes.into())
    }

    /// Without a name, the file goes however the process ends.
    fn file(&self) -> Option<&Arc<dyn File>> {
        let create =
            || self.disk.open_or_create(&self.name).ok().filter(|_| self.disk.remove(&self.name).is_ok());
        self.note(self.file.get_or_init(create).as_ref())
    }

    /// After any failure nothing more is added.
    fn note<T>(&self, outcome: Option<T>) -> Option<T> {
        self.has_failed.fetch_or(outcome.is_none(), Relaxed);
        outcome
    }
}
