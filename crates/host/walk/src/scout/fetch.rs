//! Reads a batch of changed small files in the order of their addresses.

use std::{collections::VecDeque, os::fd::AsFd, sync::Arc};

use cairn_content::{
    folder::Folder,
    limit::Limit,
    read::{OpenFile, Wanted},
    store::{Outbox, Outboxes, Spool, cache::FileCache},
};
use cairn_format::{chunk::ChunkRef, tree::Extent};
use parking_lot::{Mutex, MutexGuard};
use rustix::{
    fs::FileType,
    process::{Resource, getrlimit},
};
use serde::{Deserialize, Serialize};

use super::{Scout, together};
use crate::{found::Found, readings::Subject, sight::Site};
use cairn_source::{device, inspect, page_cache::Medium, prefetch::Prefetch};

/// A larger file takes longer to read than to reach, and waits for its own turn at the head.
const LARGEST_FILE_BYTES: u64 = 2 << 20;
/// A batch ends after the round in which it comes to this many. A file takes 8 bytes of memory.
const MOST_FILES: Limit<usize> = Limit { usual: 750_000, small: 300 };
/// Addresses are kept in these units, which tell all of a 32 TiB disk apart. The kernel sorts the rest.
const ADDRESS_UNIT_BYTES: u64 = 8 << 10;
/// How far the requests run ahead of the cutting. The kernel queues 64, and the disk picks the nearest of 32.
const FILES_AHEAD: u64 = 128;
const BYTES_AHEAD: u64 = 16 << 20;
/// A thread's buffers are repaid by about this many files.
const FILES_PER_THREAD: usize = 100;
/// A batch with more files than this fills many packs, and gets [`Bins`]. A usual night fills too few to gain by them.
const FILES_WITHOUT_BINS: Limit<usize> = Limit { usual: 10_000, small: 50 };
/// A bin takes one and a half megabytes, and half that on two cores, where a backup has half the memory.
const BINS_PER_THREAD: usize = 8;
const MOST_BINS: usize = 32;
/// How many paths are looked at for each bin, to give all about as many files.
const SAMPLES_PER_BIN: usize = 8;

/// The files of a batch.
pub struct Changes {
    /// Each one's address, and where its [`Change`] is spooled.
    files: Vec<(u32, u32)>,
    /// Where the ways to their folders begin: at the mount, or behind a named symlink.
    starts: Vec<Arc<Folder>>,
    spool: Spool,
    /// How many more readings could be kept.
    room: usize,
}

#[derive(Serialize, Deserialize)]
struct Change {
    /// The folder's way, its inode, and whether it is public.
    folder: (usize, Vec<u8>, u64, bool),
    name: Vec<u8>,
    subject: Subject,
    old: Option<(u64, Option<ChunkRef>)>,
}

impl Change {
    /// Only for sorting.
    fn path(&self) -> Vec<u8> {
        [&self.folder.0.to_be_bytes()[..], &self.folder.1, b"/", &self.name].concat()
    }
}

impl Changes {
    pub fn new(cache: Option<&FileCache>, room: usize) -> Self {
        Self { files: Vec::new(), starts: Vec::new(), spool: Spool::new(cache.map(FileCache::folder)), room }
    }

    pub fn len(&self) -> usize {
        self.files.len()
    }

    pub fn is_full(&self) -> bool {
        self.room == 0 || self.files.len() >= MOST_FILES.get()
    }

    fn push(
        &mut self,
        address: u64,
        Found { folder, name, .. }: &Found,
        subject: Subject,
        old: Option<Extent>,
    ) {
        let (start, path) = folder.way();
        let number = self.starts.iter().rposition(|known| Arc::ptr_eq(known, start)).unwrap_or_else(|| {
            self.starts.push(start.clone());
            self.starts.len() - 1
        });
        let folder = (number, path, folder.status.stamp.inode, folder.is_public());
        let change = Change { folder, name: name.clone(), subject, old: old.map(|old| (old.len, old.chunk)) };
        let offset = (self.room > 0).then(|| self.spool.push(&change)).flatten();
        // On a larger disk, a sweep serves several stretches at once.
        self.files.extend(offset.map(|offset| ((address / ADDRESS_UNIT_BYTES) as u32, offset)));
        self.room = offset.map_or(0, |_| self.room - 1);
    }
}

/// An outbox for each range of paths. Chunks are packed as their outbox sends them, so one folder's files come to lie in a
/// few runs. With one outbox they would lie as on the host's disk, and restoring the folder would cost a seek for each.
/// See `journal/cold-restores.md`.
struct Bins<'a> {
    /// Where each range but the first begins.
    bounds: Vec<Vec<u8>>,
    outboxes: Vec<Mutex<Outbox<'a>>>,
}

impl<'a> Bins<'a> {
    fn new(changes: &Changes, count: usize, divisor: usize, outboxes: &'a Outboxes<'a>) -> Self {
        // Even steps could fall in with a program that writes to its folders by turns. The factor is a prime.
        let samples = (0..count * SAMPLES_PER_BIN).map(|at| changes.files[at * 1_000_003 % changes.len()]);
        let mut paths = Vec::from_iter(
            samples.filter_map(|(_, offset)| Some(changes.spool.get::<Change>(offset)?.path())),
        );
        paths.sort_unstable();
        let bounds = Vec::from_iter(paths.into_iter().step_by(SAMPLES_PER_BIN).skip(1));
        Self { outboxes: (0..=bounds.len()).map(|_| outboxes.open_smaller(divisor).into()).collect(), bounds }
    }

    fn of(&self, path: &[u8]) -> MutexGuard<'_, Outbox<'a>> {
        self.outboxes[self.bounds.partition_point(|bound| **bound <= *path)].lock()
    }
}

/// A file whose blocks the disk has been asked for.
struct Requested<'a> {
    folder: Arc<Folder>,
    file: OpenFile<'a>,
    path: Vec<u8>,
    _pages: Option<Prefetch>,
}

struct Queue<'a> {
    /// Sorted, the lowest address last.
    changes: Changes,
    requested: VecDeque<Requested<'a>>,
    requested_bytes: u64,
    most_files: usize,
    /// The last address, and what was requested there. The names of one file come one after the other.
    last: (u32, Vec<Subject>),
}

impl<'a> Scout<'_, 'a> {
    fn largest_bytes(&self) -> u64 {
        LARGEST_FILE_BYTES.min(self.stages.cutter.chunker.section_bytes())
    }

    /// A file that is cached is left to the walk, and so is anything that isn't a small file.
    pub(super) fn note_change(&self, site: &Site, found: &Found, changes: &Mutex<Changes>) {
        let Found { folder, name, status, standing, .. } = found;
        if status.file_type != FileType::RegularFile
            || !(1..=self.largest_bytes()).contains(&status.size)
            || standing.follows_symlink
        {
            return;
        }
        let subject = Subject::of(folder, name, status);
        if status.has_other_names && self.readings.has(subject) {
            return;
        }
        let Ok(file) = inspect::open_file(site.directory, name, false) else { return };
        let Ok(file) = Medium::new(file.into(), status) else { return };
        let first = device::extents::<1>(file.as_fd(), status.size, 0).map(|mut extents| extents.next());
        if matches!(first, Ok(None))
            || file.missing(&(0..status.size)).is_empty() && !self.stages.always_scouts
        {
            return;
        }
        let address = first
            .ok()
            .flatten()
            .map_or(status.stamp.inode.wrapping_mul(ADDRESS_UNIT_BYTES), |extent| extent.start);
        let old = self.forerunners().old_extent(found);
        changes.lock().push(address, found, subject, old);
    }

    pub(super) fn fetch(&self, mut changes: Changes) {
        changes.files.sort_unstable_by(|a, b| b.cmp(a));
        let threads = self.busy_threads.min(changes.len().div_ceil(FILES_PER_THREAD));
        // Each takes three descriptors.
        let most_files =
            FILES_AHEAD.min(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 12).max(1) as usize;
        let (requested, requested_bytes, last) = Default::default();
        let count = MOST_BINS.min(threads * BINS_PER_THREAD);
        let divisor = if self.busy_threads > 2 { 1 } else { 2 };
        let bins = (changes.len() > FILES_WITHOUT_BINS.get())
            .then(|| Bins::new(&changes, count, divisor, self.stages.outboxes));
        let queue = Mutex::new(Queue { changes, requested, requested_bytes, most_files, last });
        together(threads, || {
            let (mut own, mut buffer) = (self.stages.outboxes.open(), Vec::new());
            while let Some(Requested { folder, file, path, _pages }) = self.next_file(&queue) {
                let mut bin = bins.as_ref().map(|bins| bins.of(&path));
                let outbox = bin.as_deref_mut().unwrap_or(&mut own);
                let part = file.read(outbox, &mut buffer, 0..file.size());
                if let Ok((entry, None)) = part.and_then(|part| file.finish(outbox, &[part]))
                    && !self.readings.keep(&folder, file.status(), &entry)
                {
                    queue.lock().changes.files.clear();
                }
            }
        });
    }

    fn next_file(&self, queue: &Mutex<Queue<'a>>) -> Option<Requested<'a>> {
        let queue = &mut *queue.lock();
        while queue.requested.len() < queue.most_files
            && queue.requested_bytes < BYTES_AHEAD
            && !self.stages.report.is_stopped()
            && let Some(next) = queue.changes.files.pop()
        {
            // The readings grow as the changes go, and can have their memory.
            if queue.changes.files.len() < queue.changes.files.capacity() / 2 {
                queue.changes.files.shrink_to_fit();
            }
            let requested = self.request(queue, next);
            queue.requested_bytes += requested.as_ref().map_or(0, |requested| requested.file.size());
            queue.requested.extend(requested);
        }
        let next = queue.requested.pop_front().filter(|_| !self.stages.report.is_stopped())?;
        queue.requested_bytes -= next.file.size();
        Some(next)
    }

    fn request(&self, queue: &mut Queue, (address, offset): (u32, u32)) -> Option<Requested<'a>> {
        let change: Change = queue.changes.spool.get(offset)?;
        let path = change.path();
        let Change { folder: (start, way, inode, is_public), name, subject, old } = change;
        if queue.last.0 != address || queue.last.1.len() > 8 {
            queue.last = (address, Vec::new());
        }
        (!queue.last.1.contains(&subject)).then(|| queue.last.1.push(subject))?;
        let folder = queue.changes.starts.get(start)?.follow_way(&way, inode, is_public).ok()?;
        let old = old.map(|(len, chunk)| Extent { len, chunk });
        let wanted = Wanted {
            folder: folder.clone(),
            name,
            file_type: FileType::RegularFile,
            stand_in: None,
            follows_symlink: false,
            old,
        };
        let file = OpenFile::open(self.stages.reader, wanted).ok()?;
        // It may have grown, and a large file would wait for the turn that the scout holds.
        let _pages = (file.size() <= self.largest_bytes()).then(|| file.prefetch())?;
        Some(Requested { folder, file, path, _pages })
    }
}
