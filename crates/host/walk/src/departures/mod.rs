//! Proves that a sweep missed nothing, though folders changed in it.
//!
//! A sweep misses a file only if the name that it had at the start leaves its folder before that folder's turn is over. A ctime
//! can't tell that from a new name. The kernel can: it queues an event while it still holds the folder's lock, which a listing
//! needs too. So a sweep is *sound* if each folder that disturbed it was watched throughout, and whatever left a name in it was
//! saved by some look, is a new file, or has no name any more.
//!
//! Files are followed [`by_handle`] where the kernel allows that, and otherwise [`by_name`].

mod allowance;
mod by_handle;
mod by_name;
#[cfg(test)]
mod tests;
mod watches;
mod whereabouts;

use std::{
    mem,
    os::fd::{BorrowedFd, OwnedFd},
    sync::Arc,
};

use cairn_source::patterns::{Patterns, Progress};
use cairn_sys::fanotify::Handle;
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::allowance::Allowance;
use self::{
    by_handle::ByHandle,
    by_name::ByName,
    watches::{LookNumber, Number, Watch, Watches},
    whereabouts::Whereabouts,
};
use super::{moment::Moment, moves::Place};

/// Among still folders, the events are read only once for this many.
const FOLDERS_PER_READ: u32 = 64;
/// With their names, at most some 10 MB.
const MOST_MOVERS: usize = 28_000;
/// A folder could lose names as fast as they are read. The kernel's own queues are a quarter as long.
const MOST_EVENTS: usize = 1 << 16;

/// A watch, and a name in its folder.
type Name = (Number, Vec<u8>);
/// A bit for each sweep.
type Sweeps = u128;

/// A folder that has just been listed, or found not to need that. Only this kernel may write to it.
pub struct Visit<'a> {
    pub identity: (u64, u64),
    pub folder: BorrowedFd<'a>,
    /// Some watches are kept for the folders that have changed.
    pub has_changed: bool,
    pub progress: &'a Progress,
    /// The highest folder above it that has the same device.
    pub top_of_volume: &'a dyn Fn() -> Option<Arc<OwnedFd>>,
}

/// In any doubt, a name may have left.
#[derive(Default)]
pub struct Departures {
    by_handle: ByHandle,
    by_name: ByName,
    look: LookNumber,
    watches: Watches,
    /// The watches that have lost a name in this look.
    fired: FxHashSet<Number>,
    whereabouts: Whereabouts,
    /// The names that old folders have left, and in which sweeps. A folder may take a mover along.
    left_by_folders: FxHashMap<Name, Sweeps>,
    /// A file that is younger needn't be saved. Without it, no file is known to be new.
    pub new_since: Option<Moment>,
    sweeps: u32,
    /// Zero in any other look.
    this_sweep: Sweeps,
    /// Those that are sound, if the movers that dodged them are saved.
    watched_sweeps: Sweeps,
    /// Whether a folder that is removed was watched, unless a watch was lacking.
    pub has_watched_all: bool,
    has_lacked_a_watch: bool,
    folders_met: u32,
    /// Sweeps visit only the folders that have changed, so most of those get their watches late.
    pub is_guided: bool,
    /// This look is a sweep that passes by the guarded folders.
    passes_by: bool,
    /// The guards that have had an event since the last sweep began.
    woken: Vec<Number>,
    /// No guard has counted since then.
    has_lost_guards: bool,
    /// Some of this look's events may be missing.
    has_lost_track: bool,
    /// Something has come to a folder that this sweep passes by, and may have set out before the sweep began.
    pub has_unseen_arrival: bool,
}

impl Departures {
    pub fn new(new_since: Moment, allowance: Allowance) -> Self {
        Self { new_since: Some(new_since), by_name: ByName::new(allowance), ..Self::default() }
    }

    /// Returns the folder's watch, if it has one now.
    pub fn watch(&mut self, visit: &Visit) -> Option<Number> {
        self.folders_met = self.folders_met.wrapping_add(1);
        if visit.has_changed || self.folders_met.is_multiple_of(FOLDERS_PER_READ) {
            self.read_events();
        }
        let number = match self.by_handle.volume_of(visit, self.look) {
            Some(volume) => {
                Handle::at(volume, visit.folder, b"").ok().and_then(|it| self.watch_by_handle(&it))
            }
            None => self.watch_by_name(visit),
        };
        self.has_lacked_a_watch |= number.is_none();
        let number = number?;
        if number > 0 || visit.has_changed {
            self.whereabouts.note(number, visit);
        }
        let watch = self.watches.row(number).get_or_insert(Watch::new(self.look));
        if watch.since < self.look {
            watch.listed_in = watch.listed_in.min(self.look);
        }
        Some(number)
    }

    /// Notes the way to a watched folder. Returns false if the folder was first met elsewhere.
    pub fn locate(&mut self, number: Number, place: Place, above: Option<Number>) -> bool {
        let Some(watch) = self.watches.get_mut(number) else { return false };
        let is_first_view = [0, place].contains(&{ watch.place });
        if is_first_view {
            (watch.place, watch.above) = (place, above.unwrap_or(0));
        }
        watch.has_other_view |= !is_first_view;
        is_first_view
    }

    pub fn set_guard(&mut self, number: Number, is_guard: bool) {
        self.watches.get_mut(number).into_iter().for_each(|watch| watch.is_guard = is_guard);
    }

    /// Has the next sweep visit every folder.
    pub fn drop_guards(&mut self) {
        self.has_lost_guards = true;
    }

    /// The folders whose guards have had an event, and those above them. `None` if that isn't known.
    pub fn take_woken(&mut self) -> Option<FxHashSet<Place>> {
        let woken = mem::take(&mut self.woken);
        if mem::take(&mut self.has_lost_guards) {
            self.watches.all().for_each(|watch| watch.is_guard = false);
            return None;
        }
        Some(self.watches.places_above(woken))
    }

    /// This sweep counts as having visited each guarded folder at its start.
    pub fn pass_by_guarded(&mut self) {
        self.passes_by = true;
        for watch in self.watches.all() {
            watch.is_passed_by = watch.is_guard;
            watch.listed_in = watch.listed_in.min(if watch.is_guard { self.look } else { LookNumber::MAX });
        }
    }

    /// The folder is still as this look has listed it.
    pub fn note_unchanged(&mut self, number: Number) {
        if let Some(watch) = self.watches.get_mut(number) {
            watch.listed_in = watch.listed_in.min(self.look);
        }
    }

    pub fn begin_look(&mut self, look: u32, is_sweep: bool) {
        self.end_look();
        self.fired.clear();
        self.by_name.begin_look();
        self.begin_look_by_handle();
        (self.passes_by, self.has_unseen_arrival, self.has_lost_track) = (false, false, false);
        self.look = look.try_into().expect("the schedule ends long before");
        self.this_sweep = if is_sweep { Sweeps::checked_shl(1, self.sweeps).unwrap_or(0) } else { 0 };
        self.sweeps += u32::from(is_sweep);
        self.watched_sweeps |= self.this_sweep;
    }

    pub fn end_look(&mut self) {
        self.read_events();
        self.end_look_by_handle();
        self.end_look_by_name();
    }

    /// What lies in an excluded folder is no part of the backup, wherever it goes.
    pub fn excuse_excluded_folders(&mut self, patterns: &Patterns) {
        self.left_by_folders.retain(|&(number, ref name), _| {
            // On a marked volume, a view of a folder is noted only once it has been met with a change.
            let may_lack_view =
                number < 0 && self.watches.get(number).is_none_or(|watch| watch.has_other_view);
            may_lack_view || !self.whereabouts.excludes_folder(patterns, number, name)
        });
    }

    /// Ask after [`Self::end_look`].
    pub fn has_sound_sweep(&self) -> bool {
        self.watched_sweeps & !self.dodged_sweeps() != 0
    }

    fn dodged_sweeps(&self) -> Sweeps {
        let others = self.by_handle.movers.values().chain(self.left_by_folders.values());
        others.fold(self.by_name.dodged_sweeps(), |all, dodged| all | dodged)
    }

    /// Call before the name is looked up in its open `folder`. What has it will count as saved.
    pub fn note_sought(&mut self, (number, name): (Number, &[u8]), device: u64, folder: BorrowedFd) {
        self.read_events();
        match number {
            ..0 => self.by_handle.note_sought((number, name), device, folder),
            0.. => self.by_name.note_sought((number, name.to_vec())),
        }
    }

    /// What was sought under this name wasn't saved after all.
    pub fn note_missed(&mut self, number: Number, name: &[u8]) {
        let name = (number, name.to_vec());
        self.by_handle.sought.remove(&name);
        self.by_name.sought.remove(&name);
    }

    /// A name may have left a folder since the look began. `number` is its watch, if it has one.
    pub fn note_disturbed(&mut self, number: Option<Number>) {
        self.read_events();
        if !number.is_some_and(|number| self.is_watched_throughout(number)) {
            self.watched_sweeps &= !self.this_sweep;
        }
    }

    /// For when what was saved may have been given up again.
    pub fn start_over(&mut self) {
        self.read_events();
        self.lose_track();
        (self.sweeps, self.watched_sweeps) = (0, 0);
    }

    /// Whether it is sure that no name has left the folder since this look began.
    pub fn has_kept_all_names(&mut self, number: Number) -> bool {
        self.read_events();
        self.is_watched_throughout(number) && !self.fired.contains(&number)
    }

    fn is_watched_throughout(&self, number: Number) -> bool {
        self.watches.get(number).is_some_and(|watch| watch.since < self.look)
    }

    fn was_listed(&self, number: Number) -> bool {
        self.watches.get(number).is_some_and(|watch| watch.listed_in < self.look)
    }

    fn is_passed_by(&self, number: Number) -> bool {
        self.passes_by && self.watches.get(number).is_some_and(|watch| watch.is_passed_by)
    }

    /// The folder has had an event.
    fn wake(&mut self, number: Number) {
        if self.watches.get_mut(number).is_some_and(|watch| mem::take(&mut watch.is_guard)) {
            self.woken.push(number);
        }
    }

    /// An old folder has left this name. It may take a mover along, or have let one go unwatched.
    fn note_folder_left(&mut self, name: Name, is_moved: bool) {
        if (is_moved || !self.has_watched_all || self.has_lacked_a_watch) && self.this_sweep != 0 {
            *self.left_by_folders.entry(name).or_default() |= self.this_sweep;
        }
    }

    fn lose_track(&mut self) {
        self.watched_sweeps &= !(self.dodged_sweeps() | self.this_sweep);
        self.by_handle.forget_movers();
        self.by_name.forget_movers();
        self.left_by_folders.clear();
        self.watches.all().for_each(|watch| (watch.since, watch.listed_in) = (self.look, LookNumber::MAX));
        self.has_lost_track = true;
    }

    fn lose_events(&mut self) {
        self.has_unseen_arrival |= self.passes_by;
        self.drop_guards();
        self.lose_track();
    }

    fn read_events(&mut self) {
        self.read_changes();
        self.read_named_events();
    }
}
