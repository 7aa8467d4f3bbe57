//! Proves that a sweep missed nothing, though folders changed in it.
//!
//! A sweep misses a file only if the name that it had at the start leaves its folder before that folder's turn is over. A ctime
//! can't tell that from a new name. The kernel can: it queues an event while it still holds the folder's lock, which a listing
//! needs too. So a sweep is *sound* if each folder that disturbed it was watched throughout, and whatever left a name in it was
//! saved by some look, is a new file, or has no name any more.

use std::{
    mem::{self, MaybeUninit},
    os::fd::{AsRawFd, BorrowedFd, OwnedFd},
    sync::Arc,
};

use cairn_source::patterns::{Patterns, Progress};
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::{
    fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags},
    io::Errno,
};

use super::{
    allowance::{Allowance, MOST_WATCHES},
    moment::Moment,
    moves::Place,
    sight::is_subvolume_stub,
    whereabouts::{Found, Whereabouts},
};

/// Among still folders, the events are read only once for this many.
const FOLDERS_PER_READ: u32 = 64;
/// With their names, at most some 10 MB.
const MOST_MOVERS: usize = 28_000;
/// Each takes a descriptor.
const MOST_HANDLES: usize = 128;
/// More movers may come while others are looked up.
const ROUNDS_OF_LOOKUPS: usize = 3;

/// A watch, and a name in its folder.
type Name = (i32, Vec<u8>);
/// A bit for each sweep.
type Sweeps = u128;

/// A file or folder that may be older than the pass, and isn't known to be saved.
#[derive(Clone, Copy)]
struct Mover {
    /// The look in which it came, or zero.
    since: u32,
    /// Events don't tell a new file from a link to an old one, so each is looked up once.
    was_looked_up: bool,
    /// It has its name only if another mover's last move was a swap.
    is_double: bool,
    /// The sweeps in which it left a name.
    dodged: Sweeps,
}

impl Mover {
    fn new(since: u32) -> Self {
        Self { since, was_looked_up: false, is_double: false, dodged: 0 }
    }
}

/// It may be the first half of a swap.
struct Arrival {
    name: Vec<u8>,
    /// What had the name, unless that is saved.
    met: Option<Mover>,
    /// It was read before the folder's lock was last taken, so a second half would have been queued by then.
    is_old: bool,
}

#[derive(Clone, Copy)]
struct Watch {
    /// The look in which it was set.
    since: u32,
    /// After this look, all in the folder is saved but the movers.
    listed_in: u32,
    /// Where its folder was first met, or zero.
    place: Place,
    /// The watch of the folder above that place.
    above: Option<i32>,
    /// Sweeps rely on it to tell them of any change. See [`super::itinerary`].
    is_guard: bool,
    /// This sweep has done so.
    is_passed_by: bool,
}

impl Watch {
    fn new(since: u32) -> Self {
        Self { since, listed_in: u32::MAX, place: 0, above: None, is_guard: false, is_passed_by: false }
    }
}

/// In any doubt, a name may have left.
#[derive(Default)]
pub struct Departures {
    queue: Option<OwnedFd>,
    allowance: Allowance,
    look: u32,
    /// By the folders' identities.
    numbers: FxHashMap<(u64, u64), i32>,
    watches: FxHashMap<i32, Watch>,
    /// The watches that have lost a name in this look.
    fired: FxHashSet<i32>,
    movers: FxHashMap<u64, Mover>,
    last_mover: u64,
    last_looked_up: u64,
    names: FxHashMap<Name, u64>,
    /// Of the movers that were looked up.
    handles: FxHashMap<u64, Arc<OwnedFd>>,
    /// The movers that are being looked up, unless their names change meanwhile.
    asked_for: FxHashMap<Name, u64>,
    whereabouts: Whereabouts,
    /// By the watches whose last event was a move to a name.
    just_arrived: FxHashMap<i32, Arrival>,
    /// The names that old folders have left, and in which sweeps. A folder may take a mover along.
    left_by_folders: FxHashMap<Name, Sweeps>,
    /// A file that is younger needn't be saved. Without it, no file is known to be new.
    pub new_since: Option<Moment>,
    /// What has left a name in this look, by the cookie that its arrival will have. `None` is saved.
    under_way: FxHashMap<u32, Option<u64>>,
    /// The cookies that were left over from the last look.
    overdue: FxHashSet<u32>,
    /// The movers that this look is saving, unless they slip away.
    sought: FxHashMap<Name, u64>,
    sweeps: u32,
    /// Zero in any other look.
    this_sweep: Sweeps,
    /// Those that are sound, if the movers that dodged them are saved.
    watched_sweeps: Sweeps,
    /// Whether a folder that is removed was watched, unless a watch was lacking.
    pub has_watched_all: bool,
    has_lacked_a_watch: bool,
    folders_met: u32,
    /// This look is a sweep that passes by the guarded folders.
    passes_by: bool,
    /// The guards that have had an event since the last sweep began.
    woken: Vec<i32>,
    /// No guard has counted since then.
    has_lost_guards: bool,
    /// Something has come to a folder that this sweep passes by, and may have set out before the sweep began.
    pub has_unseen_arrival: bool,
}

impl Departures {
    pub fn new(new_since: Moment, allowance: Allowance) -> Self {
        Self { new_since: Some(new_since), allowance, ..Self::default() }
    }

    /// Call after each listing, or on finding that none is needed. Only this kernel may write to the folder.
    /// Some watches are kept for those that have changed.
    pub fn watch(
        &mut self,
        identity: (u64, u64),
        folder: BorrowedFd,
        has_changed: bool,
        progress: &Progress,
    ) {
        self.folders_met = self.folders_met.wrapping_add(1);
        if has_changed || self.folders_met.is_multiple_of(FOLDERS_PER_READ) {
            self.read_events();
        }
        // Most are new files, and needn't be kept.
        if self.last_mover - self.last_looked_up > MOST_MOVERS as u64 / 4 {
            self.settle_harmless();
            self.look_up_movers();
        }
        let link = format!("/proc/self/fd/{}", folder.as_raw_fd());
        let Some(number) = self.ask_for_watch(identity, folder, &link, has_changed) else {
            self.has_lacked_a_watch = true;
            return;
        };
        self.whereabouts.note(number, identity, &link, progress, has_changed);
        let watch = self.watches.entry(number).or_insert(Watch::new(self.look));
        if watch.since < self.look {
            watch.listed_in = watch.listed_in.min(self.look);
        }
    }

    /// Only the kernel knows whether a folder is watched. It may have the inode of one whose watch has ended, and the
    /// event that said so may be lost.
    fn ask_for_watch(
        &mut self,
        identity: (u64, u64),
        folder: BorrowedFd,
        link: &str,
        has_changed: bool,
    ) -> Option<i32> {
        let former = self.numbers.get(&identity).copied().filter(|number| self.watches.contains_key(number));
        // Btrfs makes a stub anew for each lookup, so no watch of one would ever last.
        if former.is_some() && is_subvolume_stub(folder, identity.1) {
            return former;
        }
        if former.is_none()
            && (self.numbers.len() >= MOST_WATCHES
                || !self.allowance.has_room(self.watches.len(), has_changed))
        {
            return None;
        }
        self.queue =
            self.queue.take().or_else(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok());
        // Without `MASK_ADD`, the kernel would clear the events of an existing watch for a moment.
        let events = WatchFlags::MOVE | WatchFlags::DELETE | WatchFlags::CREATE;
        let added = inotify::add_watch(
            self.queue.as_ref()?,
            link,
            events | WatchFlags::ONLYDIR | WatchFlags::MASK_ADD,
        );
        if let Some(ended) = former.filter(|&former| added != Ok(former)) {
            self.end_watch(ended);
        }
        if added == Err(Errno::NOSPC) {
            self.give_half_back();
        }
        added.ok().inspect(|&number| _ = self.numbers.insert(identity, number))
    }

    /// The user has no watch left, so other programs' calls would fail.
    fn give_half_back(&mut self) {
        let kept = self.watches.len() / 2;
        self.allowance.lower_to(kept);
        let mut numbers =
            Vec::from_iter(self.watches.iter().map(|(&number, watch)| (watch.is_guard, number)));
        numbers.sort_unstable();
        numbers[kept..].iter().for_each(|&(_, number)| self.end_watch(number));
        self.lose_events();
    }

    fn end_watch(&mut self, number: i32) {
        // The kernel may have ended it already.
        self.queue.iter().for_each(|queue| _ = inotify::remove_watch(queue, number));
        self.watches.remove(&number);
        self.whereabouts.forget(number);
        self.drop_guards();
    }

    /// Notes the way to a watched folder, and returns its watch. That is `None` if the folder was first met elsewhere.
    pub fn locate(&mut self, identity: (u64, u64), place: Place, above: Option<i32>) -> Option<i32> {
        let number = *self.numbers.get(&identity)?;
        let watch = self.watches.get_mut(&number).filter(|watch| [0, place].contains(&watch.place))?;
        (watch.place, watch.above) = (place, above);
        Some(number)
    }

    pub fn set_guard(&mut self, number: i32, is_guard: bool) {
        self.watches.entry(number).and_modify(|watch| watch.is_guard = is_guard);
    }

    /// Has the next sweep visit every folder.
    pub fn drop_guards(&mut self) {
        self.has_lost_guards = true;
    }

    /// The folders whose guards have had an event, and those above them. `None` if that isn't known.
    pub fn take_woken(&mut self) -> Option<FxHashSet<Place>> {
        let (mut places, mut ahead, mut met) =
            (FxHashSet::default(), mem::take(&mut self.woken), FxHashSet::default());
        if mem::take(&mut self.has_lost_guards) {
            self.watches.values_mut().for_each(|watch| watch.is_guard = false);
            return None;
        }
        while let Some(number) = ahead.pop() {
            // A folder that was removed has woken the one above it.
            if let Some(watch) = self.watches.get(&number).filter(|_| met.insert(number)) {
                places.insert(watch.place);
                ahead.extend(watch.above);
            }
        }
        Some(places)
    }

    /// This sweep counts as having visited each guarded folder at its start.
    pub fn pass_by_guarded(&mut self) {
        self.passes_by = true;
        for watch in self.watches.values_mut() {
            watch.is_passed_by = watch.is_guard;
            watch.listed_in = watch.listed_in.min(if watch.is_guard { self.look } else { u32::MAX });
        }
    }

    /// The folder is watched, and is still as this look has listed it.
    pub fn note_unchanged(&mut self, identity: (u64, u64)) {
        if let Some(watch) = self.numbers.get(&identity).and_then(|number| self.watches.get_mut(number)) {
            watch.listed_in = watch.listed_in.min(self.look);
        }
    }

    pub fn begin_look(&mut self, look: u32, is_sweep: bool) {
        self.end_look();
        self.fired.clear();
        self.allowance.ask_again();
        (self.passes_by, self.has_unseen_arrival) = (false, false);
        self.overdue = mem::take(&mut self.under_way).into_keys().collect();
        self.look = look;
        self.this_sweep = if is_sweep { Sweeps::checked_shl(1, self.sweeps).unwrap_or(0) } else { 0 };
        self.sweeps += u32::from(is_sweep);
        self.watched_sweeps |= self.this_sweep;
    }

    pub fn end_look(&mut self) {
        self.read_events();
        self.sought.drain().for_each(|(_, mover)| _ = self.movers.remove(&mover));
        self.names.retain(|_, mover| self.movers.contains_key(mover));
        self.settle_lost();
        self.rule_out_swaps();
        (0..ROUNDS_OF_LOOKUPS).for_each(|_| self.look_up_movers());
        self.settle_lost();
    }

    fn rule_out_swaps(&mut self) {
        let Some(new_since) = self.new_since else { return };
        for (&watch, arrival) in &mut self.just_arrived {
            arrival.is_old =
                !matches!(self.whereabouts.look_up(watch, &arrival.name, new_since), Found::Unknown);
        }
        self.read_events();
        self.just_arrived.retain(|_, arrival| !arrival.is_old);
    }

    /// A mover that has no name here has dodged its sweeps, unless it has none anywhere.
    fn settle_lost(&mut self) {
        let in_sight: FxHashSet<_> = self.names.values().collect();
        for (mover, lost) in self.movers.extract_if(|mover, _| !in_sight.contains(mover)) {
            let is_removed = |file: &Arc<OwnedFd>| rustix::fs::fstat(file).is_ok_and(|it| it.st_nlink == 0);
            if !self.handles.get(&mover).is_some_and(is_removed) {
                self.watched_sweeps &= !lost.dodged;
            }
        }
        self.handles.retain(|mover, _| self.movers.contains_key(mover));
    }

    /// Forgets the movers that have no name here, and haven't dodged a sweep.
    fn settle_harmless(&mut self) {
        let in_sight: FxHashSet<_> = self.names.values().chain(self.under_way.values().flatten()).collect();
        self.movers.retain(|number, mover| mover.dodged != 0 || in_sight.contains(number));
    }

    fn look_up_movers(&mut self) {
        self.last_looked_up = self.last_mover;
        let Some(new_since) = self.new_since else { return };
        let is_due = |mover: &u64| self.movers.get(mover).is_some_and(|mover| !mover.was_looked_up);
        self.asked_for = self
            .names
            .iter()
            .filter(|(_, mover)| is_due(mover))
            .map(|(name, mover)| (name.clone(), *mover))
            .collect();
        for name in Vec::from_iter(self.asked_for.keys().cloned()) {
            let found = self.whereabouts.look_up(name.0, &name.1, new_since);
            self.read_events();
            let Some(number) = self.asked_for.remove(&name) else { continue };
            let Some(mover) = self.movers.get_mut(&number) else { continue };
            mover.was_looked_up = true;
            let is_harmless = match found {
                Found::New => true,
                Found::Nothing => mover.is_double,
                Found::File(file) if self.handles.len() < MOST_HANDLES => {
                    self.handles.insert(number, file.into());
                    false
                }
                Found::File(_) | Found::Unknown => false,
            };
            if is_harmless {
                self.names.remove(&name);
                self.movers.remove(&number);
            }
        }
    }

    /// What lies in an excluded folder is no part of the backup, wherever it goes.
    pub fn excuse_excluded_folders(&mut self, patterns: &Patterns) {
        self.left_by_folders
            .retain(|(watch, name), _| !self.whereabouts.excludes_folder(patterns, *watch, name));
    }

    /// Ask after [`Self::end_look`].
    pub fn has_sound_sweep(&self) -> bool {
        let dodged = self.movers.values().map(|mover| &mover.dodged).chain(self.left_by_folders.values());
        dodged.fold(self.watched_sweeps, |sound, dodged| sound & !dodged) != 0
    }

    /// Call before the name is looked up. What has it will count as saved.
    pub fn note_sought(&mut self, identity: (u64, u64), name: &[u8]) {
        let Some(&number) = self.numbers.get(&identity) else { return };
        self.read_events();
        if let Some((name, mover)) = self.names.get_key_value(&(number, name.to_vec())) {
            self.sought.insert(name.clone(), *mover);
        }
    }

    /// What was sought under this name wasn't saved after all.
    pub fn note_missed(&mut self, identity: (u64, u64), name: &[u8]) {
        if let Some(&number) = self.numbers.get(&identity) {
            self.sought.remove(&(number, name.to_vec()));
        }
    }

    /// A name may have left this folder since the look began.
    pub fn note_disturbed(&mut self, identity: (u64, u64)) {
        if self.watched_throughout(identity).is_none() {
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
    pub fn has_kept_all_names(&mut self, identity: (u64, u64)) -> bool {
        self.watched_throughout(identity).is_some_and(|number| !self.fired.contains(&number))
    }

    fn watched_throughout(&mut self, identity: (u64, u64)) -> Option<i32> {
        self.read_events();
        let number = *self.numbers.get(&identity)?;
        (self.watches.get(&number)?.since < self.look).then_some(number)
    }

    fn lose_track(&mut self) {
        let dodged = self.movers.drain().fold(self.this_sweep, |all, (_, mover)| all | mover.dodged);
        self.watched_sweeps &= !self.left_by_folders.drain().fold(dodged, |all, (_, sweeps)| all | sweeps);
        (self.names, self.under_way, self.sought) = Default::default();
        (self.handles, self.asked_for, self.just_arrived) = Default::default();
        self.watches.values_mut().for_each(|watch| (watch.since, watch.listed_in) = (self.look, u32::MAX));
    }

    fn lose_events(&mut self) {
        self.has_unseen_arrival |= self.passes_by;
        self.drop_guards();
        self.lose_track();
    }

    fn read_events(&mut self) {
        let Some(queue) = self.queue.take() else { return };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&queue, &mut buffer);
        // A folder could lose names as fast as they are read. The kernel's own queue is a quarter as long.
        let has_read_all = (0..1 << 16).any(|_| {
            match events.next() {
                Err(Errno::AGAIN) => return true,
                Ok(event) if !event.events().contains(ReadFlags::QUEUE_OVERFLOW) => self.follow(&event),
                Ok(_) | Err(_) => self.lose_events(),
            }
            if self.movers.len().max(self.under_way.len()).max(self.left_by_folders.len()) >= MOST_MOVERS {
                self.lose_track();
            }
            false
        });
        if !has_read_all {
            self.lose_events();
        }
        self.queue = Some(queue);
    }

    fn follow(&mut self, event: &inotify::Event) {
        let (kind, cookie) = (event.events(), event.cookie());
        let name = (event.wd(), event.file_name().map_or(Vec::new(), |it| it.to_bytes().into()));
        let just_arrived = self.just_arrived.remove(&name.0).filter(|arrival| arrival.name == name.1);
        self.asked_for.remove(&name);
        if self.watches.get_mut(&name.0).is_some_and(|watch| mem::take(&mut watch.is_guard)) {
            self.woken.push(name.0);
        }
        if kind.contains(ReadFlags::IGNORED) {
            self.watches.remove(&event.wd());
            self.whereabouts.forget(event.wd());
        } else if kind.contains(ReadFlags::CREATE) {
            // The name was free.
            if let Some(former) =
                self.names.get(&name).filter(|it| self.movers.get(it).is_some_and(|it| it.is_double))
            {
                self.movers.remove(former);
            }
            let mover = self.add_mover(self.look);
            self.arrive(name, Some(mover));
        } else if kind.contains(ReadFlags::MOVED_TO) {
            // It may take the place of another.
            self.fired.insert(event.wd());
            let former = self.names.remove(&name).inspect(|&former| self.note_dodge(former));
            let unknown = (!self.was_listed(name.0)).then(|| Mover::new(0));
            let met = unknown.or(former.and_then(|former| self.movers.get(&former).copied()));
            self.just_arrived.insert(name.0, Arrival { name: name.1.clone(), met, is_old: false });
            let since = if self.overdue.contains(&cookie) { 0 } else { self.look };
            let mover =
                self.under_way.remove(&cookie).unwrap_or_else(|| Some(self.add_from_unseen(name.0, since)));
            self.arrive(name, mover);
        } else if kind.intersects(ReadFlags::MOVED_FROM | ReadFlags::DELETE) {
            let (mut mover, is_moved) = (self.leave(&name), kind.contains(ReadFlags::MOVED_FROM));
            if let Some(Arrival { met, .. }) = just_arrived.filter(|_| is_moved) {
                mover = self.allow_for_swap(&name, mover, met);
            }
            self.under_way.extend(is_moved.then_some((cookie, mover)));
            // A folder may take a mover along, or have let one go unwatched.
            let is_old = mover.and_then(|it| self.movers.get(&it)).is_none_or(|it| it.since < self.look);
            if kind.contains(ReadFlags::ISDIR)
                && is_old
                && (is_moved || !self.has_watched_all || self.has_lacked_a_watch)
                && self.this_sweep != 0
            {
                *self.left_by_folders.entry(name).or_default() |= self.this_sweep;
            }
        }
    }

    /// `RENAME_EXCHANGE` shows as a move to a name, and then one from it. So the `arrival` may have stayed, and what it
    /// met there may be what leaves. Returns the mover that stands for whatever does.
    fn allow_for_swap(&mut self, name: &Name, arrival: Option<u64>, met: Option<Mover>) -> Option<u64> {
        let known = arrival.and_then(|it| Some((it, *self.movers.get(&it)?)));
        if let Some((number, mover)) = known {
            let double = self.add_mover(mover.since);
            self.movers.insert(double, Mover { was_looked_up: false, is_double: true, ..mover });
            self.handles.extend(self.handles.get(&number).map(|file| (double, file.clone())));
            self.names.insert(name.clone(), double);
        }
        let Some(met) = met else { return arrival };
        // It is as old as the older of the two.
        let other = arrival.and_then(|it| self.movers.remove(&it)).unwrap_or(met);
        let either = self.add_mover(met.since.min(other.since));
        self.movers.entry(either).and_modify(|mover| mover.dodged = met.dodged | other.dodged);
        self.note_dodge(either);
        Some(either)
    }

    fn add_mover(&mut self, since: u32) -> u64 {
        self.last_mover += 1;
        self.movers.insert(self.last_mover, Mover::new(since));
        self.last_mover
    }

    /// For an arrival whose departure this look hasn't seen. The sweep has missed it if it passes its folder by.
    fn add_from_unseen(&mut self, watch: i32, since: u32) -> u64 {
        let mover = self.add_mover(since);
        if self.passes_by && self.watches.get(&watch).is_some_and(|watch| watch.is_passed_by) {
            self.has_unseen_arrival = true;
            self.movers.entry(mover).and_modify(|mover| mover.dodged = self.this_sweep);
        }
        mover
    }

    fn was_listed(&self, watch: i32) -> bool {
        self.watches.get(&watch).is_some_and(|watch| watch.listed_in < self.look)
    }

    fn arrive(&mut self, name: Name, mover: Option<u64>) {
        // The look may have met this one instead.
        if self.sought.get(&name) != mover.as_ref() {
            self.sought.remove(&name);
        }
        self.names.extend(mover.map(|mover| (name, mover)));
    }

    /// Returns what had the name, unless that is saved.
    fn leave(&mut self, name: &Name) -> Option<u64> {
        self.fired.insert(name.0);
        let was_listed = self.was_listed(name.0);
        let mover = self.names.remove(name).or_else(|| (!was_listed).then(|| self.add_mover(0)))?;
        self.movers.entry(mover).and_modify(|mover| mover.is_double = false);
        self.note_dodge(mover);
        Some(mover)
    }

    fn note_dodge(&mut self, mover: u64) {
        if let Some(mover) = self.movers.get_mut(&mover).filter(|mover| mover.since < self.look) {
            mover.dodged |= self.this_sweep;
        }
    }
}

#[test]
fn only_a_folder_that_was_watched_all_through_a_look_and_lost_no_name_has_kept_them() {
    use std::{fs, os::fd::AsFd};

    let (folder, mut departures) = (tempfile::tempdir().unwrap(), Departures::default());
    let path = |name| folder.path().join(name);
    let open = fs::File::open(folder.path()).unwrap();
    departures.watch((1, 1), open.as_fd(), true, &Progress::default());
    assert!(!departures.has_kept_all_names((1, 1)) && !departures.has_kept_all_names((1, 2)));
    let changes: [(&dyn Fn() -> _, _); 5] = [
        (&|| fs::write(path("a"), ""), true),
        (&|| fs::rename(path("a"), path("b")), false),
        (&|| fs::hard_link(path("b"), path("c")), true),
        (&|| fs::remove_file(path("b")), false),
        (&|| fs::remove_dir_all(folder.path()), false),
    ];
    for (look, (change, has_kept_all)) in (1..).zip(changes) {
        departures.begin_look(look, true);
        change().unwrap();
        assert_eq!(departures.has_kept_all_names((1, 1)), has_kept_all, "{look}");
    }
    departures.begin_look(9, true);
    // The kernel ends the watch only once no process has the folder open, which a child of another test may have.
    assert!(departures.has_kept_all_names((1, 1)));
    inotify::remove_watch(departures.queue.as_ref().unwrap(), departures.numbers[&(1, 1)]).unwrap();
    assert!(!departures.has_kept_all_names((1, 1)), "a new folder may get its inode");
}

#[test]
fn a_sweep_is_sound_only_if_all_that_left_in_it_is_saved_or_new() {
    use std::{fs, os::fd::AsFd, process::Command};

    use rustix::fs::{CWD, RenameFlags, renameat_with};

    let identity_of =
        |path: &std::path::Path| rustix::fs::stat(path).map(|it| (it.st_dev, it.st_ino)).unwrap();
    // What happens in a look, and then in a sweep; which name the next look saves; and whether the sweep is sound.
    let cases = [
        (":", "mv saved b", "", true),
        (":", "rm saved", "", true),
        ("echo >a", "rm a", "", true),
        (":", "mv ../outside a; mv a b", "", true),
        ("mv ../outside a", "mv a b", "", false),
        ("mv ../outside a", "mv a b", "b", true),
        ("mv ../outside a", "mv a b; mv saved a", "a", false),
        ("mv ../outside a; echo >>a", "mv a ..", "", false),
        ("ln ../outside a", "ln a b; rm a", "", false),
        ("ln ../outside a; echo >>a", "ln a b; rm a; echo >>b", "", false),
        ("mv ../outside a", "rm a", "", true),
        ("mv ../outside a", "swap a saved", "a", false),
        ("mv ../outside a", "swap saved a", "a", false),
        ("mv ../outside a", "mv a b; mv b a", "a", true),
        (":", "for i in 1 2 3; do echo >t; mv t job; mv job run; rm run; done", "", true),
        ("echo >t; mv t job; echo >t; mv t job", "mv job run; rm run", "", true),
        (":", "mv folder b", "b", false),
    ];
    for (before, during, saved, is_sound) in cases {
        let top = tempfile::tempdir().unwrap();
        let path = top.path().join("watched");
        fs::create_dir(&path).unwrap();
        fs::write(top.path().join("outside"), "").unwrap();
        let (mut departures, identity) =
            (Departures::new(Moment::now(), Allowance::default()), identity_of(&path));
        let steps = ["mkdir folder; touch saved", before, during];
        for (look, step) in (0..).zip(steps) {
            departures.begin_look(look, look == 2);
            if let ["swap", one, other] = Vec::from_iter(step.split(' '))[..] {
                renameat_with(CWD, path.join(one), CWD, path.join(other), RenameFlags::EXCHANGE).unwrap();
            } else {
                assert!(
                    Command::new("sh").args(["-ec", step]).current_dir(&path).status().unwrap().success()
                );
            }
            departures.watch(identity, fs::File::open(&path).unwrap().as_fd(), true, &Progress::default());
            departures.note_disturbed(identity);
        }
        departures.begin_look(3, false);
        departures.note_sought(identity, saved.as_bytes());
        departures.end_look();
        assert_eq!(departures.has_sound_sweep(), is_sound, "{before}; {during}");
    }
}

#[test]
fn what_leaves_a_folder_that_was_listed_only_once_is_saved_if_the_folder_held_still_until_its_watch() {
    use std::{fs, os::fd::AsFd};

    for held_still in [true, false] {
        let (folder, mut departures) = (tempfile::tempdir().unwrap(), Departures::default());
        fs::write(folder.path().join("file"), "").unwrap();
        departures.watch((1, 1), fs::File::open(folder.path()).unwrap().as_fd(), true, &Progress::default());
        held_still.then(|| departures.note_unchanged((1, 1)));
        departures.begin_look(1, true);
        fs::remove_file(folder.path().join("file")).unwrap();
        departures.end_look();
        assert_eq!(departures.has_sound_sweep(), held_still);
    }
}

#[test]
fn a_watch_that_ended_while_the_queue_was_full_vouches_for_nothing() {
    use std::{fs, os::fd::AsFd};

    let (top, mut departures) = (tempfile::tempdir().unwrap(), Departures::default());
    let folder = top.path().join("folder");
    let watch = |departures: &mut Departures| {
        departures.watch((1, 1), fs::File::open(&folder).unwrap().as_fd(), true, &Progress::default())
    };
    fs::create_dir(&folder).unwrap();
    watch(&mut departures);
    fs::write(folder.join("0"), "").unwrap();
    let room = fs::read_to_string("/proc/sys/fs/inotify/max_queued_events").unwrap();
    for turn in 0..=room.trim().parse::<usize>().unwrap() / 2 {
        fs::rename(folder.join(["0", "1"][turn % 2]), folder.join(["1", "0"][turn % 2])).unwrap();
    }
    fs::remove_dir_all(&folder).unwrap();
    fs::create_dir_all(folder.join("leaver")).unwrap();
    departures.begin_look(1, true);
    fs::remove_dir(folder.join("leaver")).unwrap();
    watch(&mut departures);
    assert!(!departures.has_kept_all_names((1, 1)));
}
