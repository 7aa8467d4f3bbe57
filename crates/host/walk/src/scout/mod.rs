//! Goes ahead of the walk on a cold spinning disk, in the order of the disk and not of the names.
//!
//! The walk would seek for each folder, inode and small file. Once it has lost some time that way, it stands
//! still while the scout does a batch: it [`scan`]s folders and inodes, which leaves them in the kernel's caches, and
//! [`fetch`]es the small files that have changed, which leaves [`Readings`]. The walk then examines every name as
//! ever, and finds most of the waiting done.
//!
//! So the scout decides nothing and reports nothing. What it misses, or can't read, or what changes behind it, costs
//! the walk a seek. See `journal/disk-order.md`.

mod fetch;
mod layout;
mod scan;
mod sweep;
mod unlisted;

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use cairn_content::{folder::Folder, stages::Stages};
use cairn_format::chunk::ChunkRef;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use self::{fetch::Changes, scan::Frontier, unlisted::Unlisted};
use super::{
    following::Following,
    guide::Guide,
    old::OldTrees,
    read_ahead::ReadAhead,
    readings::{MOST_READINGS, Readings},
    scope::{Scope, Standing},
};
use cairn_source::{patterns::Progress, spindle::Spindle};

/// Many SSDs call themselves spinning disks, and the scout would only cost them processor time. So it comes in once the
/// walk's steps that read have taken this much longer than an SSD's would. That takes two steps at least,
/// since one may have waited for a core or the cluster.
const MICROSECONDS_BEFORE_SCOUTING: u32 = 40_000;
const FAST_STEP_MICROSECONDS: u32 = 1000;
const SLOW_STEP_MICROSECONDS: u32 = 25_000;
/// About 1 MB.
const MOST_WALKED_FOLDERS: usize = 114_000;
/// Twice what the kernel needs to cache an inode and its name, so that the scout takes half of what is to spare.
const MEMORY_BYTES_PER_NAME: u64 = 2600;
/// The scout's threads hold few buffers, and never recurse.
const STACK_BYTES: usize = 512 << 10;

/// What the scout works with.
#[derive(Clone, Copy)]
pub struct Scout<'w, 'a> {
    pub stages: &'a Stages<'a>,
    pub scope: &'a Scope<'a>,
    pub following: &'w Following<'a>,
    pub old_trees: &'w OldTrees<'a>,
    pub read_ahead: &'w ReadAhead,
    pub readings: &'w Readings,
    /// How many threads may compute, and how many may wait for the disk.
    pub busy_threads: usize,
    pub waiting_threads: usize,
}

/// The folders of one mount on a spinning disk.
pub struct Territory<'a> {
    spindle: &'static Spindle,
    /// What the walk has lost to seeks since the last batch.
    lost_microseconds: AtomicU32,
    walked_names: AtomicU64,
    /// The inodes of the folders whose files the walk has read by itself, so that a late scout doesn't read them again.
    walked_folders: Mutex<FxHashSet<u64>>,
    /// The walk stands still while this is set, by waiting for `frontier`.
    is_scouting: AtomicBool,
    frontier: Mutex<Frontier<'a>>,
}

impl<'a> Territory<'a> {
    /// `old` is the listing of `top` in the parent snapshot, with its guide.
    pub fn new(
        spindle: &'static Spindle,
        top: Arc<Folder>,
        standing: Standing<'a>,
        progress: Progress,
        old: (Option<ChunkRef>, Option<Arc<Guide>>),
    ) -> Self {
        let frontier = Mutex::new(Frontier::new(Unlisted::new(top, standing, progress, old)));
        Self {
            spindle,
            lost_microseconds: 0.into(),
            walked_names: 0.into(),
            walked_folders: Mutex::default(),
            is_scouting: false.into(),
            frontier,
        }
    }

    pub fn note_walked(&self, names: usize) {
        self.walked_names.fetch_add(names as u64, Relaxed);
    }

    pub fn note_finished(&self, folder: &Folder) {
        let mut folders = self.walked_folders.lock();
        (folders.len() < MOST_WALKED_FOLDERS).then(|| folders.insert(folder.status.stamp.inode));
    }

    /// Returns when the walk may go on, and whether it stood still. `wait` is how long its last step waited, if that read
    /// from a disk.
    pub fn give_way(&self, scout: Scout<'_, 'a>, wait: Option<Duration>) -> bool {
        if let Some(wait) = wait {
            let wait = wait.as_micros().min(SLOW_STEP_MICROSECONDS.into()) as u32;
            let add = |lost: u32| Some(lost.saturating_add(wait).saturating_sub(FAST_STEP_MICROSECONDS));
            self.lost_microseconds.fetch_update(Relaxed, Relaxed, add).ok();
        }
        let always = scout.stages.always_scouts;
        let is_cold = || {
            always || wait.is_some() && self.lost_microseconds.load(Relaxed) >= MICROSECONDS_BEFORE_SCOUTING
        };
        if !is_cold() && !self.is_scouting.load(Relaxed) {
            return false;
        }
        let mut frontier = self.frontier.lock();
        // A walk that waits far behind the scout is short of cache, and another batch would push out more.
        let has_caught_up = self.walked_names.load(Relaxed) >= frontier.names / 2;
        if is_cold() && has_caught_up && !frontier.is_empty() {
            self.is_scouting.store(true, Relaxed);
            let _turn = self.spindle.turn();
            frontier.begin_batch(mem::take(&mut self.walked_folders.lock()));
            scout.do_batch(&mut frontier);
            self.lost_microseconds.store(0, Relaxed);
            self.is_scouting.store(false, Relaxed);
        }
        true
    }
}

impl<'a> Scout<'_, 'a> {
    fn do_batch(&self, frontier: &mut Frontier<'a>) {
        let most_names = (cairn_env::limits::spare_memory_bytes() / MEMORY_BYTES_PER_NAME).max(1);
        let (first_name, room) = (frontier.names, MOST_READINGS.saturating_sub(self.readings.len()));
        let changes = Mutex::new(Changes::new(self.stages.parent.cache, room));
        while !frontier.is_empty()
            && frontier.names - first_name < most_names
            && !changes.lock().is_full()
            && !self.stages.report.is_stopped()
        {
            self.scan_round(frontier, most_names - (frontier.names - first_name), &changes);
        }
        tracing::debug!(names = frontier.names - first_name, changes = changes.lock().len(), "scouted");
        self.fetch(changes.into_inner());
    }
}

/// Runs `work` on this thread, and on as many more as the system gives, up to `threads` in all.
fn together(threads: usize, work: impl Fn() + Sync) {
    thread::scope(|scope| {
        for _ in 1..threads {
            let _ = thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, &work);
        }
        work();
    });
}

/// Starts the items in order, so that the disk's queue is full and holds neighbours.
fn in_order<T>(threads: usize, items: impl ExactSizeIterator<Item = T> + Send, work: impl Fn(T) + Sync) {
    let (threads, items) = (threads.min(items.len()), Mutex::new(items));
    together(threads, || std::iter::from_fn(|| items.lock().next()).for_each(&work));
}
