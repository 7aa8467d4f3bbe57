//! Follows files from name to name, with an inotify watch on each folder. Its events don't say which file they are about.

use std::{
    mem::{self, MaybeUninit},
    os::fd::OwnedFd,
    sync::Arc,
    thread,
};

use rustc_hash::{FxHashMap, FxHashSet};
use rustix::{
    fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags},
    io::Errno,
    process::Uid,
};

use super::{
    Departures, MOST_EVENTS, MOST_MOVERS, Name, Sweeps, Visit,
    allowance::{Allowance, MOST_WATCHES},
    watches::{LookNumber, Number},
    whereabouts::{Found, link_to},
};
use crate::sight::is_subvolume_stub;

/// Each takes a descriptor.
const MOST_HANDLES: usize = 128;
/// More movers may come while others are looked up.
const ROUNDS_OF_LOOKUPS: usize = 3;
/// No account has this id, since it meant "none" to the calls with 16 bits.
const UNUSED_USER: Uid = Uid::from_raw_unchecked(65535);

/// A file or folder that may be older than the pass, and isn't known to be saved.
#[derive(Clone, Copy)]
struct Mover {
    /// The look in which it came, or zero.
    since: LookNumber,
    /// Events don't tell a new file from a link to an old one, so each is looked up once.
    was_looked_up: bool,
    /// It has its name only if another mover's last move was a swap.
    is_double: bool,
    /// The sweeps in which it left a name.
    dodged: Sweeps,
}

impl Mover {
    fn new(since: LookNumber) -> Self {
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

#[derive(Default)]
pub struct ByName {
    queue: Option<OwnedFd>,
    allowance: Allowance,
    /// By the folders' identities.
    numbers: FxHashMap<(u64, u64), Number>,
    /// The watches that haven't ended.
    held: FxHashSet<Number>,
    movers: FxHashMap<u64, Mover>,
    last_mover: u64,
    last_looked_up: u64,
    names: FxHashMap<Name, u64>,
    /// Of the movers that were looked up.
    handles: FxHashMap<u64, Arc<OwnedFd>>,
    /// The movers that are being looked up, unless their names change meanwhile.
    asked_for: FxHashMap<Name, u64>,
    /// By the watches whose last event was a move to a name.
    just_arrived: FxHashMap<Number, Arrival>,
    /// What has left a name in this look, by the cookie that its arrival will have. `None` is saved.
    under_way: FxHashMap<u32, Option<u64>>,
    /// The cookies that were left over from the last look.
    overdue: FxHashSet<u32>,
    /// The movers that this look is saving, unless they slip away.
    pub sought: FxHashMap<Name, u64>,
}

impl ByName {
    pub fn new(allowance: Allowance) -> Self {
        Self { allowance, ..Self::default() }
    }

    pub fn begin_look(&mut self) {
        self.allowance.ask_again();
        self.overdue = mem::take(&mut self.under_way).into_keys().collect();
    }

    pub fn note_sought(&mut self, name: Name) {
        self.sought.extend(self.names.get(&name).map(|&mover| (name, mover)));
    }

    pub fn dodged_sweeps(&self) -> Sweeps {
        self.movers.values().fold(0, |all, mover| all | mover.dodged)
    }

    pub fn forget_movers(&mut self) {
        (self.movers, self.names, self.under_way, self.sought) = Default::default();
        (self.handles, self.asked_for, self.just_arrived) = Default::default();
    }
}

/// The kernel counts a queue's watches against the user who made it. So root makes it as one who runs no other program.
pub fn new_queue() -> Option<OwnedFd> {
    let make = || {
        // This changes only the thread, which then ends. It fails for anyone but root.
        let _ = rustix::thread::set_thread_res_uid(None, UNUSED_USER, None);
        inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)
    };
    thread::Builder::new().spawn(make).ok()?.join().ok()?.ok()
}

impl Departures {
    /// Only the kernel knows whether a folder is watched. It may have the inode of one whose watch has ended, and the
    /// event that said so may be lost.
    pub(super) fn watch_by_name(&mut self, visit: &Visit) -> Option<Number> {
        let Visit { identity, folder, has_changed, .. } = *visit;
        // Most are new files, and needn't be kept.
        if self.by_name.last_mover - self.by_name.last_looked_up > MOST_MOVERS as u64 / 4 {
            self.settle_harmless();
            self.look_up_movers();
        }
        let former =
            self.by_name.numbers.get(&identity).copied().filter(|&number| self.watches.get(number).is_some());
        // Btrfs makes a stub anew for each lookup, so no watch of one would ever last.
        if former.is_some() && is_subvolume_stub(folder, identity.1) {
            return former;
        }
        if former.is_none()
            && (self.by_name.numbers.len() >= MOST_WATCHES
                || !self.by_name.allowance.has_room(self.by_name.held.len(), has_changed))
        {
            return None;
        }
        self.by_name.queue = self.by_name.queue.take().or_else(new_queue);
        // Without `MASK_ADD`, the kernel would clear the events of an existing watch for a moment.
        let events = WatchFlags::MOVE | WatchFlags::DELETE | WatchFlags::CREATE;
        let added = inotify::add_watch(
            self.by_name.queue.as_ref()?,
            link_to(folder),
            events | WatchFlags::ONLYDIR | WatchFlags::MASK_ADD,
        );
        if let Some(ended) = former.filter(|&former| added != Ok(former)) {
            self.end_watch(ended);
        }
        if added == Err(Errno::NOSPC) {
            self.give_half_back();
        }
        self.by_name.held.extend(added);
        added.ok().inspect(|&number| _ = self.by_name.numbers.insert(identity, number))
    }

    /// The user has no watch left, so other programs' calls would fail.
    fn give_half_back(&mut self) {
        let kept = self.by_name.held.len() / 2;
        self.by_name.allowance.lower_to(kept);
        let mut numbers = Vec::from_iter(
            self.by_name.held.iter().map(|&number| (self.watches.get(number).map(|it| it.is_guard), number)),
        );
        numbers.sort_unstable();
        numbers[kept..].iter().for_each(|&(_, number)| self.end_watch(number));
        self.lose_events();
    }

    fn end_watch(&mut self, number: Number) {
        // The kernel may have ended it already.
        self.by_name.queue.iter().for_each(|queue| _ = inotify::remove_watch(queue, number));
        self.forget_watch(number);
        self.drop_guards();
    }

    fn forget_watch(&mut self, number: Number) {
        *self.watches.row(number) = None;
        self.by_name.held.remove(&number);
        self.whereabouts.forget(number);
    }

    pub(super) fn end_look_by_name(&mut self) {
        self.by_name.sought.drain().for_each(|(_, mover)| _ = self.by_name.movers.remove(&mover));
        self.by_name.names.retain(|_, mover| self.by_name.movers.contains_key(mover));
        self.settle_lost();
        self.rule_out_swaps();
        (0..ROUNDS_OF_LOOKUPS).for_each(|_| self.look_up_movers());
        self.settle_lost();
    }

    fn rule_out_swaps(&mut self) {
        let Some(new_since) = self.new_since else { return };
        for (&watch, arrival) in &mut self.by_name.just_arrived {
            arrival.is_old =
                !matches!(self.whereabouts.look_up(watch, &arrival.name, new_since), Found::Unknown);
        }
        self.read_named_events();
        self.by_name.just_arrived.retain(|_, arrival| !arrival.is_old);
    }

    /// A mover that has no name here has dodged its sweeps, unless it has none anywhere.
    fn settle_lost(&mut self) {
        let in_sight: FxHashSet<_> = self.by_name.names.values().collect();
        for (mover, lost) in self.by_name.movers.extract_if(|mover, _| !in_sight.contains(mover)) {
            let is_removed = |file: &Arc<OwnedFd>| rustix::fs::fstat(file).is_ok_and(|it| it.st_nlink == 0);
            if !self.by_name.handles.get(&mover).is_some_and(is_removed) {
                self.watched_sweeps &= !lost.dodged;
            }
        }
        self.by_name.handles.retain(|mover, _| self.by_name.movers.contains_key(mover));
    }

    /// Forgets the movers that have no name here, and haven't dodged a sweep.
    fn settle_harmless(&mut self) {
        let in_sight: FxHashSet<_> =
            self.by_name.names.values().chain(self.by_name.under_way.values().flatten()).collect();
        self.by_name.movers.retain(|number, mover| mover.dodged != 0 || in_sight.contains(number));
    }

    fn look_up_movers(&mut self) {
        self.by_name.last_looked_up = self.by_name.last_mover;
        let Some(new_since) = self.new_since else { return };
        let is_due = |mover: &u64| self.by_name.movers.get(mover).is_some_and(|mover| !mover.was_looked_up);
        self.by_name.asked_for = self
            .by_name
            .names
            .iter()
            .filter(|(_, mover)| is_due(mover))
            .map(|(name, mover)| (name.clone(), *mover))
            .collect();
        for name in Vec::from_iter(self.by_name.asked_for.keys().cloned()) {
            let found = self.whereabouts.look_up(name.0, &name.1, new_since);
            self.read_named_events();
            let Some(number) = self.by_name.asked_for.remove(&name) else { continue };
            let Some(mover) = self.by_name.movers.get_mut(&number) else { continue };
            mover.was_looked_up = true;
            let is_harmless = match found {
                Found::New => true,
                Found::Nothing => mover.is_double,
                Found::File(file) if self.by_name.handles.len() < MOST_HANDLES => {
                    self.by_name.handles.insert(number, file.into());
                    false
                }
                Found::File(_) | Found::Unknown => false,
            };
            if is_harmless {
                self.by_name.names.remove(&name);
                self.by_name.movers.remove(&number);
            }
        }
    }

    pub(super) fn read_named_events(&mut self) {
        let Some(queue) = self.by_name.queue.take() else { return };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&queue, &mut buffer);
        let has_read_all = (0..MOST_EVENTS).any(|_| {
            match events.next() {
                Err(Errno::AGAIN) => return true,
                Ok(event) if !event.events().contains(ReadFlags::QUEUE_OVERFLOW) => self.follow(&event),
                Ok(_) | Err(_) => self.lose_events(),
            }
            if self.by_name.movers.len().max(self.by_name.under_way.len()).max(self.left_by_folders.len())
                >= MOST_MOVERS
            {
                self.lose_track();
            }
            false
        });
        if !has_read_all {
            self.lose_events();
        }
        self.by_name.queue = Some(queue);
    }

    fn follow(&mut self, event: &inotify::Event) {
        let (kind, cookie) = (event.events(), event.cookie());
        let name = (event.wd(), event.file_name().map_or(Vec::new(), |it| it.to_bytes().into()));
        let just_arrived = self.by_name.just_arrived.remove(&name.0).filter(|arrival| arrival.name == name.1);
        self.by_name.asked_for.remove(&name);
        self.wake(name.0);
        if kind.contains(ReadFlags::IGNORED) {
            self.forget_watch(event.wd());
        } else if kind.contains(ReadFlags::CREATE) {
            // The name was free.
            if let Some(former) = self
                .by_name
                .names
                .get(&name)
                .filter(|it| self.by_name.movers.get(it).is_some_and(|it| it.is_double))
            {
                self.by_name.movers.remove(former);
            }
            let mover = self.add_mover(self.look);
            self.arrive(name, Some(mover));
        } else if kind.contains(ReadFlags::MOVED_TO) {
            // It may take the place of another.
            self.fired.insert(event.wd());
            let former = self.by_name.names.remove(&name).inspect(|&former| self.note_dodge(former));
            let unknown = (!self.was_listed(name.0)).then(|| Mover::new(0));
            let met = unknown.or(former.and_then(|former| self.by_name.movers.get(&former).copied()));
            self.by_name.just_arrived.insert(name.0, Arrival { name: name.1.clone(), met, is_old: false });
            let since = if self.by_name.overdue.contains(&cookie) { 0 } else { self.look };
            let mover = self
                .by_name
                .under_way
                .remove(&cookie)
                .unwrap_or_else(|| Some(self.add_from_unseen(name.0, since)));
            self.arrive(name, mover);
        } else if kind.intersects(ReadFlags::MOVED_FROM | ReadFlags::DELETE) {
            let (mut mover, is_moved) = (self.leave(&name), kind.contains(ReadFlags::MOVED_FROM));
            if let Some(Arrival { met, .. }) = just_arrived.filter(|_| is_moved) {
                mover = self.allow_for_swap(&name, mover, met);
            }
            self.by_name.under_way.extend(is_moved.then_some((cookie, mover)));
            let is_old =
                mover.and_then(|it| self.by_name.movers.get(&it)).is_none_or(|it| it.since < self.look);
            if kind.contains(ReadFlags::ISDIR) && is_old {
                self.note_folder_left(name, is_moved);
            }
        }
    }

    /// `RENAME_EXCHANGE` shows as a move to a name, and then one from it. So the `arrival` may have stayed, and what it
    /// met there may be what leaves. Returns the mover that stands for whatever does.
    fn allow_for_swap(&mut self, name: &Name, arrival: Option<u64>, met: Option<Mover>) -> Option<u64> {
        let known = arrival.and_then(|it| Some((it, *self.by_name.movers.get(&it)?)));
        if let Some((number, mover)) = known {
            let double = self.add_mover(mover.since);
            self.by_name.movers.insert(double, Mover { was_looked_up: false, is_double: true, ..mover });
            self.by_name.handles.extend(self.by_name.handles.get(&number).map(|file| (double, file.clone())));
            self.by_name.names.insert(name.clone(), double);
        }
        let Some(met) = met else { return arrival };
        // It is as old as the older of the two.
        let other = arrival.and_then(|it| self.by_name.movers.remove(&it)).unwrap_or(met);
        let either = self.add_mover(met.since.min(other.since));
        self.by_name.movers.entry(either).and_modify(|mover| mover.dodged = met.dodged | other.dodged);
        self.note_dodge(either);
        Some(either)
    }

    fn add_mover(&mut self, since: LookNumber) -> u64 {
        self.by_name.last_mover += 1;
        self.by_name.movers.insert(self.by_name.last_mover, Mover::new(since));
        self.by_name.last_mover
    }

    /// For an arrival whose departure this look hasn't seen. The sweep has missed it if it passes its folder by.
    fn add_from_unseen(&mut self, watch: Number, since: LookNumber) -> u64 {
        let mover = self.add_mover(since);
        if self.is_passed_by(watch) {
            self.has_unseen_arrival = true;
            self.by_name.movers.entry(mover).and_modify(|mover| mover.dodged = self.this_sweep);
        }
        mover
    }

    fn arrive(&mut self, name: Name, mover: Option<u64>) {
        // The look may have met this one instead.
        if self.by_name.sought.get(&name) != mover.as_ref() {
            self.by_name.sought.remove(&name);
        }
        self.by_name.names.extend(mover.map(|mover| (name, mover)));
    }

    /// Returns what had the name, unless that is saved.
    fn leave(&mut self, name: &Name) -> Option<u64> {
        self.fired.insert(name.0);
        let was_listed = self.was_listed(name.0);
        let mover = self.by_name.names.remove(name).or_else(|| (!was_listed).then(|| self.add_mover(0)))?;
        self.by_name.movers.entry(mover).and_modify(|mover| mover.is_double = false);
        self.note_dodge(mover);
        Some(mover)
    }

    fn note_dodge(&mut self, mover: u64) {
        if let Some(mover) = self.by_name.movers.get_mut(&mover).filter(|mover| mover.since < self.look) {
            mover.dodged |= self.this_sweep;
        }
    }
}
