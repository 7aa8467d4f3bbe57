//! What the looks of one pass remember about folders that change and files that move.
//!
//! Each table has a limit, beyond which looks cost more or a moved
//! file is saved under both its names.

use std::{
    collections::hash_map,
    hash::{BuildHasher, Hash, RandomState},
    mem,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use cairn_content::folder::{Folder, PathHash};
use cairn_format::tree::{Entry, Kind, Stamp, Time};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{
    crossings::Crossings,
    databases::Databases,
    departures::{Allowance, Departures, Visit},
    identity::{Border, Identity, Saved},
    itinerary::Itinerary,
    links::Links,
    looks::{Look, Outcome},
    moment::{Birth, Moment},
    rounds::Rounds,
    twins::Twins,
};
use cairn_source::{
    inspect::Status,
    patterns::{Patterns, Progress},
};

/// At most some 7 MB for each table. It just fills a hash table of a power of two.
pub const MOST_ROWS: usize = 114_000;
/// How many paths are kept to be named.
const MOST_PATHS: usize = 1000;
/// Each takes a descriptor.
const MOST_KEPT_MOUNTED: usize = 256;
/// A short-lived file can slip away a few times, since each new one may get the same inode.
const ESCAPES_TO_CHASE: u32 = 2;
const ESCAPES_TO_NAME: u32 = 6;

/// A view, a device and an inode. That is all that a listing tells of a file.
type Listed = (u64, u64, u64);
/// A hash of a path.
pub type Place = u64;

pub struct Moves {
    pub look: Look,
    pub last_look: Look,
    /// The looks before this one.
    pub number: u32,
    /// The rechecks that have begun.
    pub rechecks: u32,
    pub pass_start: Moment,
    /// The start of the pass, or of its last recheck. A file that is younger may be passed over.
    pub new_since: Moment,
    pub twins: Twins,
    pub links: Links,
    pub crossings: Crossings,
    pub rounds: Rounds,
    pub databases: Databases,
    look_start: Moment,
    /// A local folder has disturbed a look, so sweeps will follow, and the still folders are watched too.
    watches_all: AtomicBool,
    hasher: RandomState,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The folders that changed during the pass, each with its stamp if it held still while it was last read.
    changed: Table<Place, Option<Stamp>>,
    borders: Table<Place, Border>,
    /// A server's folders that a quick look found changed. The next sweep lists all that is below them.
    doubted: Table<Place, ()>,
    changed_on_server: Table<Place, ()>,
    kept_mounted: Table<Place, Arc<OwnedFd>>,
    /// The changed folders and the ones above them, each with whether one of them lies below it.
    ways: Table<Place, bool>,
    /// The stamps of the entries that were saved without one.
    unstamped: Table<Place, Stamp>,
    /// Where the tree has the files, and the folders, that may have moved.
    file_homes: Table<Identity, Place>,
    folder_homes: Table<Identity, Place>,
    /// The file that was last seen to have replaced a saved one, where it may or may not be new.
    newcomers: Table<Place, (u64, Time)>,
    /// The files that await a [`Look::Finish`], and the folders above them.
    successors: Table<Place, ()>,
    /// The saved folders that are kept though the last listing lacked their names.
    departed: Table<Place, ()>,
    /// Names that were reported, and aren't tried again.
    flawed: Table<Place, ()>,
    /// Files that were listed and then gone: how often, and where last. `None` once they were caught.
    fugitives: Table<Listed, Option<(u32, PathBuf)>>,
    /// Has the next look list every changed folder, also those that have been still since the last.
    must_list_again: bool,
    has_met_server: bool,
    departures: Departures,
    itinerary: Itinerary,
    /// A sweep has begun that watches every folder.
    has_swept_watching_all: bool,
    /// The folders that were made during this look, and so held nothing at its start.
    newborn: Table<(u64, u64), ()>,
    outcome: Outcome,
    /// Where this look met trouble.
    restless: Table<Place, PathBuf>,
}

struct Table<K, V> {
    rows: FxHashMap<K, V>,
    has_overflowed: bool,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { rows: FxHashMap::default(), has_overflowed: false }
    }
}

impl<K: Hash + Eq, V> Table<K, V> {
    /// `None` if the key is new and the table already has `most` rows.
    fn row(&mut self, key: K, most: usize) -> Option<hash_map::Entry<'_, K, V>> {
        let has_room = self.rows.len() < most || self.rows.contains_key(&key);
        self.has_overflowed |= !has_room;
        has_room.then(|| self.rows.entry(key))
    }

    fn set(&mut self, key: K, value: V) {
        self.row(key, MOST_ROWS).map(|row| row.insert_entry(value));
    }
}

impl Moves {
    pub fn new(cache_folder: Option<&Path>) -> Self {
        let (now, hasher) = (Moment::now(), RandomState::new());
        let departures = Departures::new(now, Allowance::shared_in(cache_folder));
        let state = Mutex::new(State { departures, ..State::default() });
        Self {
            look: Look::First,
            last_look: Look::First,
            number: 0,
            rechecks: 0,
            pass_start: now,
            new_since: now,
            twins: Twins::default(),
            links: Links::default(),
            crossings: Crossings::default(),
            rounds: Rounds::default(),
            databases: Databases::default(),
            look_start: now,
            watches_all: false.into(),
            hasher,
            state,
        }
    }

    pub fn end_look(&mut self, patterns: Option<&Patterns>) {
        let State { departures, outcome, .. } = self.state.get_mut();
        if let Some(start) = self.look_start.after_step_back() {
            // The changes since the step seem older than the look, and may seem older than the pass.
            self.pass_start.count_changes_from(start);
            (outcome.was_disturbed, outcome.was_disturbed_locally, *self.watches_all.get_mut()) =
                (true, true, true);
            departures.note_disturbed(None);
        }
        departures.end_look();
        patterns.inspect(|patterns| departures.excuse_excluded_folders(patterns));
    }

    pub fn outcome(&mut self) -> Outcome {
        let has_fugitive = self.fugitives(ESCAPES_TO_CHASE).next().is_some();
        let state = self.state.get_mut();
        let was_disturbed = state.outcome.was_disturbed || state.departures.has_unseen_arrival;
        let is_in_doubt = !state.departures.has_sound_sweep();
        let has_loose_ends = has_fugitive || state.must_list_again || state.has_met_server;
        Outcome {
            is_enough: state.departures.is_guided && !is_in_doubt && !has_loose_ends,
            has_fugitive,
            was_disturbed,
            is_unfinished: !state.successors.rows.is_empty() || self.links.has_any(),
            is_in_doubt,
            has_put_off: self.rounds.has_put_off(),
            ..state.outcome
        }
    }

    /// `is_guided` says that sweeps pass over the unchanged folders of some volume, which then have no watches.
    pub fn begin(&mut self, look: Look, is_guided: bool) {
        let state = self.state.get_mut();
        state.departures.is_guided = is_guided;
        if look == Look::Round {
            // A round drops names, so only the homes that the last one finds can be relied on.
            (state.file_homes, state.folder_homes) = Default::default();
        } else if look == Look::Sweep
            && matches!((self.last_look, self.look), (_, Look::Round) | (Look::Round, Look::Finish))
        {
            // The search takes the rounds' tree for a first look's. They may have left some of what they listed to it.
            (state.fugitives, state.successors) = Default::default();
            state.must_list_again = true;
        }
        if mem::take(&mut state.outcome).had_setback {
            // Files were passed over because they had a home, which may just have been given up.
            (state.file_homes, state.fugitives) = Default::default();
            state.departures.start_over();
            state.must_list_again = true;
        }
        if look == Look::Recheck {
            // A file that was made since the pass began may be the only copy of an older one. So the proof starts again.
            (self.new_since, self.rechecks) = (Moment::now(), self.rechecks + 1);
            state.departures.start_over();
            state.departures.new_since = Some(self.new_since);
        }
        // Earlier looks have passed over new files in the folders that changed.
        if mem::take(&mut state.must_list_again) || look == Look::Recheck {
            state.changed.rows.values_mut().for_each(|stamp| *stamp = None);
        }
        (state.restless, state.newborn) = Default::default();
        let knows_the_way = !state.ways.has_overflowed;
        self.last_look = self.look;
        self.look = if look == Look::Quick && !knows_the_way { Look::Sweep } else { look };
        // The look starts before the events are read, so that any later change disturbs it.
        (self.number, self.look_start) = (self.number + 1, Moment::now());
        let is_sweep = matches!(self.look, Look::Sweep | Look::Recheck);
        state.departures.begin_look(self.number, is_sweep);
        if is_sweep {
            state.departures.has_watched_all =
                mem::replace(&mut state.has_swept_watching_all, *self.watches_all.get_mut() && !is_guided)
                    && !is_guided;
            state.itinerary.begin_sweep(state.departures.take_woken().filter(|_| self.look != Look::Recheck));
            if !state.itinerary.visits_all() {
                state.departures.pass_by_guarded();
            }
        }
    }

    /// Has this look, or else the next sweep, visit every folder that no guide speaks for.
    pub fn forget_itinerary(&mut self) {
        let state = self.state.get_mut();
        match self.look {
            Look::Sweep | Look::Recheck => state.itinerary.visit_all(),
            Look::First | Look::Round | Look::Quick | Look::Finish => state.departures.drop_guards(),
        }
    }

    /// The files that were listed again and again and never saved.
    pub fn uncaught(&mut self) -> Vec<PathBuf> {
        self.fugitives(ESCAPES_TO_NAME).cloned().collect()
    }

    fn fugitives(&mut self, least_escapes: u32) -> impl Iterator<Item = &PathBuf> {
        let fugitives = self.state.get_mut().fugitives.rows.values().flatten();
        fugitives.filter_map(move |(escapes, path)| (*escapes >= least_escapes).then_some(path))
    }

    /// Where the last look met trouble. `/` stands for any that there was no room for.
    pub fn restless(&mut self) -> Vec<PathBuf> {
        let Table { rows, has_overflowed } = mem::take(&mut self.state.get_mut().restless);
        rows.into_values().chain(has_overflowed.then(|| "/".into())).collect()
    }

    fn place(&self, folder: &Folder, name: &[u8]) -> Place {
        self.hasher.hash_one(folder.path_hash.of(name))
    }

    pub fn place_of(&self, folder: &Folder) -> Place {
        self.hasher.hash_one(folder.path_hash)
    }

    /// Whether the folder may hold other names than the last look saved, when it had `old_stamp`. It is compared with
    /// itself, so no clock matters. Nothing is above `/`.
    pub fn has_changed(
        &self,
        above: Option<&Folder>,
        name: &[u8],
        old_stamp: Option<Stamp>,
        now: &Status,
    ) -> bool {
        let path = above.map(|above| above.path_hash).unwrap_or_default().of(name);
        let changed = &self.state.lock().changed;
        match changed.rows.get(&self.hasher.hash_one(path)) {
            Some(stamp) => *stamp != Some(now.stamp),
            None => {
                old_stamp != Some(now.stamp) || changed.has_overflowed && self.may_have_moved(now.stamp.ctime)
            }
        }
    }

    /// Whether this look must list all that is below a server's folder. Where numbers belong to paths, two trees that
    /// swap their names may differ in nothing but their files. Quick looks leave that work to the next sweep.
    pub fn settle_doubt(&self, folder: &Folder, may_hide_swap: bool) -> bool {
        let (place, doubted) = (self.place_of(folder), &mut self.state.lock().doubted);
        if self.look != Look::Quick {
            return doubted.rows.remove(&place).is_some() || doubted.has_overflowed || may_hide_swap;
        }
        may_hide_swap.then(|| doubted.set(place, ()));
        false
    }

    /// A server's folder has another stamp than it had in the last look.
    pub fn note_change_on_server(&self, folder: &Folder) {
        let mut state = self.state.lock();
        state.outcome.found_change_on_server = true;
        state.changed_on_server.set(self.place_of(folder), ());
    }

    /// Whether a name in this folder of a server has come, gone or been replaced since the folder was first listed.
    pub fn has_changed_on_server(&self, folder: &Folder) -> bool {
        let changed = &self.state.lock().changed_on_server;
        changed.has_overflowed || changed.rows.contains_key(&self.place_of(folder))
    }

    /// Keeps an automounter from taking a share away before the last look.
    pub fn keep_mounted(&self, root: &Folder, open: Arc<OwnedFd>) {
        self.state
            .lock()
            .kept_mounted
            .row(self.place_of(root), MOST_KEPT_MOUNTED)
            .map(|row| row.or_insert(open));
    }

    /// `held_still` says that the listing is sure to be whole, and that any later change will move the ctime.
    /// `is_whole` says that no page of it is still to be read.
    pub fn note_listed(&self, folder: &Arc<Folder>, held_still: bool, is_whole: bool) {
        let Stamp { ctime, .. } = folder.status.stamp;
        let stamp = held_still.then_some(folder.status.stamp);
        if folder.ground().has_foreign_clock() {
            // A server's ctime doesn't tell whether a change came before this look or in it. So only a later look that
            // finds every such folder as it was listed proves that nothing is missing.
            let mut state = self.state.lock();
            (state.outcome.was_disturbed, state.has_met_server) = (true, true);
            drop(state);
            if self.look != Look::First || !held_still {
                self.note_change(folder, stamp, true);
            }
        } else if self.pass_start.may_precede(ctime) || !held_still {
            let is_disturbing = (!held_still || self.look_start.may_precede(ctime))
                && (self.look == Look::Round || !self.has_only_gained(folder, is_whole));
            self.note_change(folder, stamp, is_disturbing);
        } else if self.look != Look::First
            && let Some(row) = self.state.lock().changed.rows.get_mut(&self.place_of(folder))
        {
            *row = stamp;
        }
    }

    /// Whether every name that the folder had when this look began was still there when its listing ended.
    fn has_only_gained(&self, folder: &Arc<Folder>, is_whole: bool) -> bool {
        is_whole
            && folder.ground().shows_all_changes()
            && folder.watch.get().is_some_and(|&watch| self.state.lock().departures.has_kept_all_names(watch))
    }

    /// Call once the folder is listed, or found not to need that. See [`Self::note_listed`] for `held_still`.
    pub fn watch(&self, folder: &Arc<Folder>, held_still: bool, progress: &Progress) {
        let has_changed = self.may_have_moved(folder.status.stamp.ctime);
        let is_due = (has_changed || self.watches_all.load(Relaxed)) && !folder.ground().has_foreign_clock();
        let Some(Ok(open)) = is_due.then(|| folder.descriptor()) else {
            return self.note_entered(folder, false);
        };
        let is_newborn = has_changed && self.look_start.birth_of(open.as_fd(), b".") == Birth::After;
        // No event tells of a mount that goes.
        let may_guard = !has_changed && !folder.is_mount_root && folder.ground().shows_all_changes();
        let identity = folder.status.identity();
        let above = folder.chain().nth(1).and_then(|above| above.located_watch.get().copied());
        let top_of_volume = || {
            let on_volume = folder.chain().take_while(|above| above.status.device == folder.status.device);
            folder.ancestor(on_volume.count() - 1)?.descriptor().ok()
        };
        let visit =
            Visit { identity, folder: open.as_fd(), has_changed, progress, top_of_volume: &top_of_volume };
        let mut state = self.state.lock();
        let watch = state.departures.watch(&visit).inspect(|&number| _ = folder.watch.set(number));
        let located = watch.filter(|&number| state.departures.locate(number, self.place_of(folder), above));
        let guard = located.filter(|_| may_guard && above.is_some());
        if let Some(number) = located {
            folder.located_watch.get_or_init(|| number);
            state.departures.set_guard(number, guard.is_some());
        }
        drop(state);
        // A change between the listing and the watch has left no event.
        let is_as_listed =
            held_still && Status::of(open.as_fd()).is_ok_and(|now| now.stamp == folder.status.stamp);
        if is_as_listed {
            watch.inspect(|&number| self.state.lock().departures.note_unchanged(number));
        } else if let Some(number) = guard {
            self.state.lock().departures.set_guard(number, false);
        }
        if is_newborn {
            self.state.lock().newborn.set(identity, ());
        }
        self.note_entered(folder, is_as_listed && guard.is_some());
    }

    /// Call for each folder that a look opens, unless [`Self::watch`] is. The next sweep visits those that aren't guarded.
    pub fn note_entered(&self, folder: &Folder, is_guarded: bool) {
        let (place, itinerary) = (self.place_of(folder), &mut self.state.lock().itinerary);
        itinerary.note_entered(place);
        if !is_guarded {
            itinerary.note_unguarded(folder.chain().map(|folder| self.place_of(folder)));
        }
    }

    /// A later look is about to save what has this name, unless that is saved already.
    pub fn note_sought(&self, folder: &Folder, open: BorrowedFd, name: &[u8]) {
        if let Some(&watch) = folder.watch.get() {
            self.state.lock().departures.note_sought((watch, name), folder.status.device, open);
        }
    }

    /// It hasn't, after all.
    pub fn note_missed(&self, folder: &Folder, name: &[u8]) {
        self.rounds.note_missed();
        folder.watch.get().inspect(|&&watch| self.state.lock().departures.note_missed(watch, name));
    }

    /// A name in the folder is no longer what its listing said.
    pub fn note_disturbed(&self, folder: &Folder) {
        self.note_change(folder, None, true);
    }

    fn note_change(&self, folder: &Folder, stamp: Option<Stamp>, is_disturbing: bool) {
        let state = &mut *self.state.lock();
        if is_disturbing && !state.newborn.rows.contains_key(&folder.status.identity()) {
            state.departures.note_disturbed(folder.watch.get().copied());
        }
        state.outcome.found_new_change |= !state.changed.rows.contains_key(&self.place_of(folder));
        state.changed.set(self.place_of(folder), stamp);
        if is_disturbing {
            state.outcome.was_disturbed = true;
            state.outcome.was_disturbed_locally |= !folder.ground().has_foreign_clock();
            self.watches_all.fetch_or(state.outcome.was_disturbed_locally, Relaxed);
            state
                .restless
                .row(self.place_of(folder), MOST_PATHS)
                .map(|row| row.or_insert_with(|| folder.path()));
        }
        self.mark_way(state, folder, false);
    }

    fn mark_way(&self, state: &mut State, folder: &Folder, mut is_above: bool) {
        for folder in folder.chain() {
            let Some(row) = state.ways.row(self.place_of(folder), MOST_ROWS) else { return };
            let was_known = matches!(row, hash_map::Entry::Occupied(_));
            *row.or_default() |= is_above;
            if was_known {
                return;
            }
            is_above = true;
        }
    }

    /// `None` if this look passes the folder by. Otherwise, whether it must be entered even if it hasn't changed.
    pub fn way_into(&self, folder: &Folder, name: &[u8], is_guided: bool) -> Option<bool> {
        let (place, above) = (self.place(folder, name), folder.chain().map(|above| self.place_of(above)));
        match self.look {
            Look::First | Look::Round => Some(true),
            Look::Finish => (self.links.has_any() || self.leads_to_successor(folder, name)).then_some(true),
            Look::Quick => self.state.lock().ways.rows.get(&place).copied(),
            // The guide has had its say.
            Look::Sweep | Look::Recheck if is_guided => Some(true),
            Look::Sweep | Look::Recheck => {
                self.state.lock().itinerary.leads_into(place, above).then_some(true)
            }
        }
    }

    /// Whether any look has found a change in the folder of this name, or below it.
    pub fn has_seen_change_in(&self, folder: &Folder, name: &[u8]) -> bool {
        let ways = &self.state.lock().ways;
        ways.has_overflowed || ways.rows.contains_key(&self.place(folder, name))
    }

    /// Notes whether a listing has lacked the name of a saved folder.
    pub fn set_departed(&self, folder: &Folder, name: &[u8], is_gone: bool) {
        let (place, departed) = (self.place(folder, name), &mut self.state.lock().departed);
        match is_gone {
            true => departed.set(place, ()),
            false => _ = departed.rows.remove(&place),
        }
    }

    /// Whether it is no news that this name leads nowhere.
    pub fn has_departed(&self, folder: &Folder, name: &[u8]) -> bool {
        self.state.lock().departed.rows.contains_key(&self.place(folder, name))
    }

    /// Returns whether the name is reported for the first time.
    pub fn note_flaw(&self, folder: &Folder, name: &[u8]) -> bool {
        let is_new = !self.is_flawed(folder, name);
        self.state.lock().flawed.set(self.place(folder, name), ());
        is_new
    }

    pub fn is_flawed(&self, folder: &Folder, name: &[u8]) -> bool {
        self.state.lock().flawed.rows.contains_key(&self.place(folder, name))
    }

    pub fn note_unstamped(&self, folder: &Folder, name: &[u8], stamp: Stamp) {
        self.rounds.note_unstamped(folder, stamp.inode);
        // On some file systems nothing gets a stamp. Room is kept for what is changing, which needs it most.
        let most = if self.may_have_moved(stamp.ctime) { MOST_ROWS } else { MOST_ROWS / 2 };
        let place = self.place(folder, name);
        self.state.lock().unstamped.row(place, most).map(|row| row.insert_entry(stamp));
    }

    pub fn note_border(&self, folder: &Folder, border: Option<Border>) {
        match border {
            Some(border) => self.state.lock().borders.set(self.place_of(folder), border),
            None if self.look != Look::First => {
                _ = self.state.lock().borders.rows.remove(&self.place_of(folder))
            }
            None => {}
        }
    }

    /// For an entry that the last look has in `folder`.
    pub fn stamp_of(&self, folder: &Folder, entry: &Entry) -> Option<Stamp> {
        entry
            .stamp
            .map(cairn_source::trust::first_sight::unmarked)
            .or_else(|| self.state.lock().unstamped.rows.get(&self.place(folder, &entry.name)).copied())
    }

    pub fn saved(&self, folder: &Folder, entry: Entry) -> Saved {
        let border = || self.state.lock().borders.rows.get(&self.place(folder, &entry.name)).copied();
        let border = matches!(entry.kind, Kind::Directory(_)).then(border).flatten();
        Saved { stamp: self.stamp_of(folder, &entry), border, entry }
    }

    /// Whether a file that is saved now may be met again under another name.
    pub fn may_have_moved(&self, ctime: Time) -> bool {
        self.pass_start.may_precede(ctime)
    }

    pub fn set_file_home(&self, folder: &Folder, name: &[u8], status: &Status) {
        if let Some(file) = Identity::of(folder, status) {
            self.state.lock().file_homes.set(file, self.place(folder, name));
        }
    }

    pub fn has_home_elsewhere(&self, folder: &Folder, name: &[u8], file: Identity) -> bool {
        let home = self.state.lock().file_homes.rows.get(&file).copied();
        home.is_some_and(|home| home != self.place(folder, name))
    }

    /// Makes its saved name the file's home, unless it has another. One lock covers both, or two of its names could each
    /// be given up for the other.
    pub fn claim_file_home(&self, folder: &Folder, old: &Saved) -> bool {
        old.stamp.inspect(|stamp| self.note_caught(folder, stamp.inode));
        let (place, mut state) = (self.place(folder, &old.entry.name), self.state.lock());
        let row = old.identity(folder).and_then(|file| state.file_homes.row(file, MOST_ROWS));
        row.is_none_or(|row| *row.or_insert(place) == place)
    }

    /// The file's saved name leads elsewhere now, and the tree will give it up. So it is saved wherever it is met next.
    pub fn release_file_home(&self, folder: &Folder, old: &Saved) {
        old.identity(folder).map(|file| self.state.lock().file_homes.rows.remove(&file));
    }

    /// A recheck has given up the saved version of this name for one that may not be complete yet.
    pub fn note_successor(&self, folder: &Folder, name: &[u8]) {
        let (above, successors) =
            (folder.chain().map(|it| self.place_of(it)), &mut self.state.lock().successors);
        above.chain([self.place(folder, name)]).for_each(|place| successors.set(place, ()));
    }

    /// Has the next [`Look::Finish`] enter these folders, and read no successor.
    pub fn lead_only_to(&mut self, folders: &[PathBuf]) {
        let places = folders.iter().flat_map(|path| PathHash::along(path));
        let rows = places.map(|hash| (self.hasher.hash_one(hash), ())).collect();
        self.state.get_mut().successors = Table { rows, has_overflowed: false };
    }

    /// Only once, since a file may be replaced all the time.
    pub fn note_named_file_replaced(&self) {
        self.state.lock().outcome.owes_recheck |= self.rechecks == 1;
    }

    pub fn leads_to_successor(&self, folder: &Folder, name: &[u8]) -> bool {
        let successors = &self.state.lock().successors;
        successors.has_overflowed || successors.rows.contains_key(&self.place(folder, name))
    }

    /// `is_arrival` says that the last look didn't have the folder here.
    pub fn set_folder_home(&self, above: &Folder, name: &[u8], status: &Status, is_arrival: bool) {
        let state = &mut *self.state.lock();
        if let Some(identity) = Identity::of(above, status) {
            state.folder_homes.set(identity, self.place(above, name));
        }
        if is_arrival {
            // Its old name may have been kept, in a folder that would not be listed again.
            (state.must_list_again, state.outcome.was_disturbed) = (true, true);
        }
    }

    pub fn has_folder_moved(&self, above: &Folder, old: &Saved) -> bool {
        let home = old.identity(above).and_then(|it| self.state.lock().folder_homes.rows.get(&it).copied());
        home.is_some_and(|home| home != self.place(above, &old.entry.name))
    }

    /// Leaves a file that has replaced another to the next look, unless the last look has done so already.
    pub fn put_off(&self, folder: &Folder, name: &[u8], file: (u64, Time)) -> bool {
        let mut state = self.state.lock();
        let is_first_sight = match state.newcomers.row(self.place(folder, name), MOST_ROWS) {
            Some(hash_map::Entry::Occupied(row)) if *row.get() == file => false,
            row => row.map(|row| row.insert_entry(file)).is_some(),
        };
        drop(state);
        if is_first_sight {
            self.note_disturbed(folder);
        }
        is_first_sight
    }

    /// What was saved under this name is given up, though it isn't known to be saved elsewhere or deleted.
    pub fn note_setback(&self, folder: &Folder, name: &[u8]) {
        let mut state = self.state.lock();
        state.outcome.had_setback = true;
        state
            .restless
            .row(self.place(folder, name), MOST_PATHS)
            .map(|row| row.insert_entry(folder.path_of(name)));
    }

    /// A saved folder is given up. The watches below it no longer stand for what the tree has.
    pub fn note_folder_given_up(&self) {
        self.state.lock().departures.drop_guards();
    }

    /// The name was listed with this inode, and was gone when its turn came.
    pub fn note_escape(&self, folder: &Folder, name: &[u8], inode: u64) {
        self.note_missed(folder, name);
        self.note_disturbed(folder);
        let mut state = self.state.lock();
        if self.look != Look::First
            && inode != 0
            && let Some(row) =
                state.fugitives.row((folder.view(), folder.status.device, inode), 10 * MOST_PATHS)
            && let Some((escapes, path)) = row.or_insert(Some(Default::default()))
        {
            (*escapes, *path) = (*escapes + 1, folder.path_of(name));
        }
    }

    /// The file with this inode is saved, or needn't be.
    pub fn note_caught(&self, folder: &Folder, inode: u64) {
        if self.look != Look::First {
            let mut state = self.state.lock();
            let row = state.fugitives.row((folder.view(), folder.status.device, inode), 10 * MOST_PATHS);
            row.map(|row| row.insert_entry(None));
        }
    }
}

#[test]
fn a_servers_folder_is_compared_with_itself_and_not_with_our_clock() {
    use std::{os::unix::ffi::OsStrExt, thread::sleep, time::Duration};

    let share = tempfile::tempdir().unwrap();
    // A folder without a ground counts as a server's.
    let open = || {
        Folder::open(None, share.path().as_os_str().as_bytes(), None, rustix::fs::OFlags::RDONLY, |_| Ok(()))
            .unwrap()
            .0
    };
    let before = open();
    sleep(Duration::from_millis(30));
    std::fs::write(share.path().join("mail"), "").unwrap();
    sleep(Duration::from_millis(30));
    // By our clock, both states now date from before the pass.
    let (after, mut moves) = (open(), Moves::new(None));
    moves.note_listed(&before, true, true);
    assert!(moves.outcome().was_disturbed);
    moves.begin(Look::Sweep, false);
    let has_changed = |moves: &Moves, now: &Folder| {
        moves.has_changed(None, now.name(), Some(before.status.stamp), &now.status)
    };
    assert!(!has_changed(&moves, &before) && has_changed(&moves, &after));
    moves.note_listed(&after, true, true);
    assert!(moves.outcome().was_disturbed && !has_changed(&moves, &after));
}

#[test]
fn a_look_proves_nothing_if_the_clock_was_set_back_during_it() {
    let mut moves = Moves::new(None);
    moves.end_look(None);
    assert!(!moves.outcome().was_disturbed);
    let start = Moment::now().before_step_back(60);
    (moves.pass_start, moves.look_start) = (start, start);
    moves.end_look(None);
    assert!(moves.outcome().was_disturbed && moves.may_have_moved(Moment::now().time()));
}
