//! Follows files by their handles, with one fanotify mark for each volume.
//!
//! A watch is then only a row in a table of ours, so it takes nothing from other programs or from the kernel. The kernel
//! reports a repeated event once, so no rule here depends on how often something happened. See `journal/marked-volumes.md`.

use std::{
    hash::{BuildHasher, RandomState},
    mem,
    os::fd::{AsFd, BorrowedFd},
};

use cairn_env::limits::Limits;
use cairn_source::{inspect::Status, trust::FileSystem};
use cairn_sys::fanotify::{Change, Event, Handle, Queue, VolumeId};
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::io::Errno;

use super::{
    Departures, MOST_EVENTS, MOST_MOVERS, Name, Sweeps, Visit,
    watches::{LookNumber, Number, Watch},
    whereabouts::Location,
};
use crate::moment::Birth;

/// Some 130 MB. It just fills a hash table of a power of two.
const MOST_FOLDERS: u64 = 3_670_000;
/// A folder takes under half of this.
const MEMORY_BYTES_PER_FOLDER: u64 = 96;

#[derive(Default)]
pub struct ByHandle {
    queue: Option<Queue>,
    /// By their devices. `None` is one that can't be marked.
    volumes: FxHashMap<u64, Option<Volume>>,
    /// By hashes of the folders' handles.
    numbers: FxHashMap<[u8; 8], Number>,
    hasher: RandomState,
    numbers_given: u64,
    most_numbers: u64,
    /// The folders that were made in this look, and those that were removed in it.
    made: FxHashSet<Number>,
    removed: Vec<[u8; 8]>,
    /// The files that may be older than the pass, and aren't known to be saved. Each has the sweeps in which it moved.
    pub movers: FxHashMap<Handle, Sweeps>,
    /// Those of them that the kernel has reported to be no more.
    ended: FxHashSet<Handle>,
    /// How many movers were left when they were last looked up.
    lasting_movers: usize,
    /// The movers that this look is saving, unless they slip away.
    pub sought: FxHashMap<Name, Handle>,
    /// While it is there, it has all of this look's events in the folders that have no watch, by their keys.
    backlog: Option<FxHashMap<[u8; 8], Vec<Change>>>,
    backlog_events: usize,
    /// Those of the folders that have got a watch since, and are still to be followed.
    replays: Vec<Change>,
}

struct Volume {
    id: VolumeId,
    marked_in: LookNumber,
    /// It isn't kept open, or the volume couldn't be unmounted.
    top: Location,
}

impl ByHandle {
    /// `None` if the folder's volume can't be marked.
    pub fn volume_of(&mut self, visit: &Visit, look: LookNumber) -> Option<VolumeId> {
        let (device, _) = visit.identity;
        if !self.volumes.contains_key(&device) {
            let volume = self.mark(visit, look);
            self.volumes.insert(device, volume);
        }
        Some(self.volumes[&device].as_ref()?.id)
    }

    fn mark(
        &mut self,
        &Visit { folder, top_of_volume, .. }: &Visit,
        marked_in: LookNumber,
    ) -> Option<Volume> {
        let kind = FileSystem::of(folder);
        // These are tested to give a file the same handle in every event and call.
        matches!(kind, FileSystem::Local("ext4" | "xfs" | "btrfs") | FileSystem::Memory).then_some(())?;
        let id =
            VolumeId::of(folder).ok().filter(|&id| self.volumes.values().flatten().all(|it| it.id != id))?;
        Handle::at(id, folder, b"").and_then(|handle| handle.open(folder)).ok()?;
        let top = top_of_volume()?;
        let top = Location::of(top.as_fd(), Status::of(top.as_fd()).ok()?.identity())?;
        if self.queue.is_none() {
            self.queue = Some(Queue::new().ok()?);
            self.most_numbers = (Limits::read(0).memory_bytes / MEMORY_BYTES_PER_FOLDER).min(MOST_FOLDERS);
        }
        // XFS sleeps for a tick when it is asked for an inode that is being freed or used again. Elsewhere asking is
        // cheap, and the room in the queue is worth more.
        let reports_ends = kind == FileSystem::Local("xfs");
        self.queue.as_ref()?.mark(folder, reports_ends).ok().map(|()| Volume { id, marked_in, top })
    }

    fn key(&self, folder: &Handle) -> [u8; 8] {
        self.hasher.hash_one(folder).to_ne_bytes()
    }

    fn number_of(&self, folder: &Handle) -> Option<Number> {
        self.numbers.get(&self.key(folder)).copied()
    }

    /// `None` if there is no room for another.
    pub fn watch(&mut self, folder: &Handle) -> Option<Number> {
        if self.numbers_given >= self.most_numbers {
            return self.number_of(folder);
        }
        Some(*self.numbers.entry(self.key(folder)).or_insert_with(|| {
            self.numbers_given += 1;
            -(self.numbers_given as Number)
        }))
    }

    pub fn note_sought(&mut self, (watch, name): (Number, &[u8]), device: u64, folder: BorrowedFd) {
        if !self.movers.is_empty()
            && let Some(Some(volume)) = self.volumes.get(&device)
            && let Ok(file) = Handle::at(volume.id, folder, name)
            && self.movers.contains_key(&file)
        {
            self.sought.insert((watch, name.to_vec()), file);
        }
    }

    /// Keeps each side of the change that lies in a folder without a watch.
    fn add_to_backlog(&mut self, Change { file, is_folder, is_rename, from, to }: &Change) {
        if self.backlog.is_none() {
            return;
        }
        for (name, is_from) in [(from, true), (to, false)] {
            let Some(key) =
                name.as_ref().map(|name| self.key(&name.0)).filter(|key| !self.numbers.contains_key(key))
            else {
                continue;
            };
            let (from, to) = if is_from { (name.clone(), None) } else { (None, name.clone()) };
            let side = Change { file: file.clone(), is_folder: *is_folder, is_rename: *is_rename, from, to };
            self.backlog.get_or_insert_default().entry(key).or_default().push(side);
            self.backlog_events += 1;
        }
        self.backlog.take_if(|_| self.backlog_events > MOST_MOVERS);
    }

    fn note_ended(&mut self, file: Handle) {
        self.ended.extend(self.movers.contains_key(&file).then_some(file));
    }

    /// Most movers are new files, and needn't be kept.
    pub fn has_many_new_movers(&self) -> bool {
        self.movers.len() > self.lasting_movers + MOST_MOVERS / 4
    }

    pub fn forget_movers(&mut self) {
        (self.movers, self.ended, self.sought, self.lasting_movers) = Default::default();
    }
}

impl Departures {
    /// The mark shows every folder of its volume. So a folder that gets its watch late counts as watched throughout this look,
    /// once the events that it has had so far are followed.
    pub(super) fn watch_by_handle(&mut self, folder: &Handle) -> Option<Number> {
        let number = self.watch_with_backlog(folder);
        self.follow_replays();
        number
    }

    fn watch_with_backlog(&mut self, folder: &Handle) -> Option<Number> {
        let has_backlog = self.has_backlog_of(folder);
        let number = self.by_handle.watch(folder)?;
        if has_backlog {
            *self.watches.row(number) = Some(Watch::new(self.look - 1));
            let key = self.by_handle.key(folder);
            let events = self.by_handle.backlog.as_mut().and_then(|backlog| backlog.remove(&key));
            self.by_handle.replays.extend(events.into_iter().flatten().rev());
        }
        Some(number)
    }

    fn has_backlog_of(&self, folder: &Handle) -> bool {
        let ByHandle { backlog, volumes, .. } = &self.by_handle;
        backlog.is_some()
            && !self.has_lost_track
            && self.by_handle.number_of(folder).is_none()
            && volumes.values().flatten().any(|it| it.id == folder.volume && it.marked_in < self.look)
    }

    fn follow_replays(&mut self) {
        while let Some(change) = self.by_handle.replays.pop() {
            self.follow_change(change);
        }
    }

    /// Follows all that came before this call. On a busy volume, a read that finds nothing may be long in coming.
    pub(super) fn read_changes(&mut self) {
        let mut count = 0;
        while let Some((events, has_more)) = self.by_handle.queue.as_ref().map(Queue::read) {
            count += events.len();
            for event in events {
                match event {
                    Event::Changed(change) => {
                        self.by_handle.add_to_backlog(&change);
                        self.follow_change(change);
                        self.follow_replays();
                    }
                    Event::Ended(file) => self.by_handle.note_ended(file),
                    Event::Gap => self.lose_events(),
                }
            }
            if self.by_handle.has_many_new_movers() {
                self.look_up_handles();
            }
            if self.by_handle.movers.len().max(self.left_by_folders.len()) >= MOST_MOVERS {
                self.lose_track();
            }
            if !has_more {
                return;
            }
            if count >= MOST_EVENTS {
                return self.lose_events();
            }
        }
    }

    fn follow_change(&mut self, Change { file, is_folder, is_rename, from, to }: Change) {
        let [from, to] = [from, to]
            .map(|name| name.and_then(|(folder, name)| Some((self.by_handle.number_of(&folder)?, name))));
        from.iter().chain(&to).for_each(|name| self.wake(name.0));
        // A rename may take the place of another file.
        self.fired.extend(from.iter().chain(to.iter().filter(|_| is_rename)).map(|name| name.0));
        if let Some(name) = to.as_ref().filter(|name| self.by_handle.sought.get(name) != Some(&file)) {
            // The look may have met this one instead.
            self.by_handle.sought.remove(name);
        }
        let is_saved = from.as_ref().is_some_and(|name| self.was_listed(name.0))
            && !self.by_handle.movers.contains_key(&file);
        self.has_unseen_arrival |= is_rename
            && (is_folder || !is_saved)
            && to.as_ref().is_some_and(|name| self.is_passed_by(name.0));
        if is_folder {
            self.follow_folder(&file, is_rename, from, to.is_some());
        } else if !is_saved && (from.is_some() || to.is_some()) {
            *self.by_handle.movers.entry(file).or_default() |= self.this_sweep;
        }
    }

    fn follow_folder(&mut self, folder: &Handle, is_rename: bool, from: Option<Name>, has_arrived: bool) {
        let is_made = has_arrived && !is_rename && !self.has_lost_track;
        if let Some(number) = is_made.then(|| self.watch_with_backlog(folder)).flatten() {
            // The events of all that it will ever hold are still to come.
            let watch = self.watches.row(number).get_or_insert(Watch::new(0));
            (watch.since, watch.listed_in) = (0, 0);
            self.by_handle.made.insert(number);
        }
        let Some(name) = from else { return };
        if !is_rename && self.has_backlog_of(folder) {
            self.watch_with_backlog(folder);
        }
        let own = self.by_handle.number_of(folder);
        self.by_handle.removed.extend(own.filter(|_| !is_rename).map(|_| self.by_handle.key(folder)));
        let is_harmless =
            |own| self.by_handle.made.contains(&own) || !is_rename && self.is_watched_throughout(own);
        if !own.is_some_and(is_harmless) {
            self.note_folder_left(name, is_rename);
        }
    }

    pub(super) fn end_look_by_handle(&mut self) {
        let ByHandle { queue, volumes, numbers, movers, sought, .. } = &mut self.by_handle;
        sought.drain().for_each(|(_, file)| _ = movers.remove(&file));
        let marked = volumes.values().flatten().count();
        if queue.take_if(|queue| queue.marks().ok() != Some(marked)).is_some() {
            // A volume was unmounted. It may be back, without its mark.
            volumes.clear();
            numbers.drain().for_each(|(_, number)| *self.watches.row(number) = None);
            (self.has_unseen_arrival, self.has_lacked_a_watch) = (true, true);
            self.lose_events();
        }
        self.look_up_handles();
    }

    pub(super) fn begin_look_by_handle(&mut self) {
        self.by_handle.made.clear();
        (self.by_handle.backlog, self.by_handle.backlog_events) =
            (self.is_guided.then(FxHashMap::default), 0);
        for key in mem::take(&mut self.by_handle.removed) {
            self.by_handle
                .numbers
                .remove(&key)
                .into_iter()
                .for_each(|number| *self.watches.row(number) = None);
        }
    }

    /// Forgets the movers that are new, or have no name any more.
    fn look_up_handles(&mut self) {
        let ByHandle { volumes, movers, ended, lasting_movers, .. } = &mut self.by_handle;
        ended.drain().for_each(|file| _ = movers.remove(&file));
        let Some(new_since) = self.new_since else { return };
        for Volume { id, top, .. } in volumes.values().flatten() {
            let has_movers = movers.keys().any(|file| file.volume == *id);
            let Some(top) = has_movers.then(|| top.open()).flatten() else { continue };
            let is_harmless = |file: &Handle| match file.open(top.as_fd()) {
                Ok(file) => {
                    rustix::fs::fstat(&file).is_ok_and(|found| found.st_nlink == 0)
                        || new_since.birth_of(file.as_fd(), b"") == Birth::After
                }
                Err(cause) => cause == Errno::STALE,
            };
            movers.retain(|file, _| file.volume != *id || !is_harmless(file));
        }
        *lasting_movers = movers.len();
    }
}
