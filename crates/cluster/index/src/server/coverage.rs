//! Which of the listed segments a server has loaded for one range, and how far that makes it complete. No I/O.
//!
//! A segment that a swap replaces is kept until its replacements are loaded. So a swap never makes a server
//! less complete, and nobody waits for it.

use std::collections::BTreeMap;

use cairn_core::{IdRange, ObjectId, Position, WriterId};
use cairn_ledger::{Ledger, Listing};

use super::slice::is_on_demand;

/// A longer backlog is left to consolidation: following it would cost time under the ledger's lock.
const MAX_MISSING_DELTAS: usize = 1 << 14;

#[derive(Clone, Debug)]
pub struct Missing {
    pub listing: Listing,
    /// Why the last attempt to load it failed.
    pub failure: Option<Failure>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    /// The segment is damaged, or its nodes are down. No server can load it, so backups do without its entries.
    Unreadable,
    /// This server's disk or network is at fault, so another may well have it.
    Own,
}

impl Missing {
    pub fn writer(&self) -> WriterId {
        self.listing.segment.object.id.writer()
    }

    pub fn is_loadable(&self) -> bool {
        self.failure != Some(Failure::Unreadable)
    }
}

#[derive(Clone, Debug)]
struct Held {
    listing: Listing,
    is_listed: bool,
}

/// Segments in the order in which they were committed.
type ByAge = BTreeMap<(Position, ObjectId), Missing>;

/// It is public for the model check.
#[derive(Clone, Debug)]
pub struct Coverage {
    range: IdRange,
    /// Every segment committed up to here is held or missing, unless it was replaced.
    scanned: Position,
    /// Whether the scan got as far as the swaps that have been noted, and so knows all their outputs.
    is_scan_whole: bool,
    last_swap: Position,
    missing_deltas: ByAge,
    missing_others: ByAge,
    held: BTreeMap<ObjectId, Held>,
    /// Whether there may be a held segment that isn't needed any more.
    may_release: bool,
    /// It has every entry of a live pack that was committed up to here.
    pub complete: Position,
    /// The same, but for segments that can't be read. Backups don't wait for those.
    pub visible: Position,
    /// It has at some time had all but what is fetched on demand and what can't be read.
    pub is_warm: bool,
    /// `visible` is held back by a segment that this server has failed to load, so nobody should wait for it.
    pub is_hampered: bool,
    /// It keeps a large segment that has been replaced, and can let it go only once no possible replacement is missing.
    pub holds_large_replaced: bool,
}

fn age(listing: &Listing) -> (Position, ObjectId) {
    (listing.committed, listing.segment.object.id)
}

impl Coverage {
    pub fn new(range: IdRange) -> Self {
        Self {
            range,
            scanned: Position(0),
            is_scan_whole: false,
            last_swap: Position(0),
            missing_deltas: ByAge::new(),
            missing_others: ByAge::new(),
            held: BTreeMap::new(),
            may_release: false,
            complete: Position(0),
            visible: Position(0),
            is_warm: false,
            is_hampered: false,
            holds_large_replaced: false,
        }
    }

    /// Notes what the ledger has listed and unlisted since the last call.
    pub fn follow(&mut self, ledger: &Ledger) {
        let segments = ledger.segments();
        if self.last_swap != segments.last_swap() {
            (self.last_swap, self.may_release) = (segments.last_swap(), true);
            self.missing_deltas.retain(|&(_, id), _| segments.get(id).is_some());
            self.missing_others.retain(|&(_, id), _| segments.get(id).is_some());
            self.held.iter_mut().for_each(|(&id, held)| held.is_listed = segments.get(id).is_some());
        }
        for &listing in segments.since(self.scanned) {
            if listing.committed > self.scanned && self.missing_deltas.len() >= MAX_MISSING_DELTAS {
                self.is_scan_whole = false;
                return;
            }
            self.scanned = listing.committed;
            if listing.segment.range.overlaps(self.range) {
                self.missing_like(&listing).insert(age(&listing), Missing { listing, failure: None });
            }
        }
        (self.scanned, self.is_scan_whole) = (ledger.position(), true);
    }

    fn missing_like(&mut self, listing: &Listing) -> &mut ByAge {
        if listing.segment.level == 0 { &mut self.missing_deltas } else { &mut self.missing_others }
    }

    /// Oldest first.
    pub fn missing_deltas(&self) -> impl ExactSizeIterator<Item = &Missing> {
        self.missing_deltas.values()
    }

    /// Oldest first.
    pub fn missing_others(&self) -> impl DoubleEndedIterator<Item = &Missing> {
        self.missing_others.values()
    }

    /// Whether a gathered segment that is fetched on demand, and was committed by `position`, has entries that it lacks.
    pub fn lacks_gathered(&self, position: Position) -> bool {
        self.missing_others().any(|Missing { listing, failure }| {
            failure.is_none()
                && listing.committed <= position
                && listing.newest > self.visible
                && is_on_demand(&listing.segment, self.range)
        })
    }

    pub fn holds(&self, id: ObjectId) -> bool {
        self.held.contains_key(&id)
    }

    /// Notes that a segment is loaded. False if it wasn't missing, and so mustn't be kept.
    pub fn note_loaded(&mut self, listing: &Listing) -> bool {
        let was_missing = self.missing_like(listing).remove(&age(listing)).is_some();
        if was_missing {
            self.held.insert(listing.segment.object.id, Held { listing: *listing, is_listed: true });
            self.may_release |= listing.newest < listing.committed;
        }
        was_missing
    }

    pub fn note_failed(&mut self, listing: &Listing, failure: Failure) {
        self.missing_like(listing).entry(age(listing)).and_modify(|missing| missing.failure = Some(failure));
    }

    /// Notes that the local copy of a segment is gone.
    pub fn note_lost(&mut self, id: ObjectId) {
        let Some(Held { listing, is_listed }) = self.held.remove(&id) else { return };
        (self.complete, self.visible) = (Position(0), Position(0));
        if is_listed {
            self.missing_like(&listing).insert(age(&listing), Missing { listing, failure: None });
        }
    }

    /// Moves `complete` and `visible` as far as what is held allows.
    pub fn advance(&mut self) {
        if self.is_scan_whole {
            self.complete = self.reach(self.complete, |_| true);
            self.visible = self.reach(self.visible, |missing| missing.is_loadable());
        }
        let may_lack =
            |missing: &Missing| !missing.is_loadable() || is_on_demand(&missing.listing.segment, self.range);
        self.is_warm |= self.is_scan_whole && self.missing_others().all(may_lack);
        let holds_back = |missing: &Missing| {
            missing.failure == Some(Failure::Own) && missing.listing.newest > self.visible
        };
        let is_hampered = self
            .missing_others()
            .chain(self.missing_deltas().find(|delta| delta.is_loadable()))
            .any(holds_back);
        self.is_hampered = is_hampered;
    }

    /// What `visible` would be if these writers' deltas were loaded.
    pub fn visible_but_for(&self, is_excused: impl Fn(WriterId) -> bool) -> Position {
        let matters = |missing: &&Missing| {
            missing.is_loadable() && !(missing.listing.segment.level == 0 && is_excused(missing.writer()))
        };
        if self.is_scan_whole { self.reach(self.visible, matters) } else { self.visible }
    }

    fn reach(&self, reached: Position, matters: impl Fn(&&Missing) -> bool) -> Position {
        let first_delta = self.missing_deltas().find(&matters);
        let needed = self.missing_others().filter(&matters).chain(first_delta).map(|missing| missing.listing);
        // A swap's output may hold entries from any earlier position.
        let limit = |listing: Listing| match listing.newest == listing.committed {
            true => Position(listing.committed.0 - 1),
            false => reached,
        };
        let limits = needed.filter(|listing| listing.newest > reached).map(limit);
        limits.min().unwrap_or(self.scanned).max(reached)
    }

    /// Lets go of the segments whose replacements are all held, and says whether there were any.
    pub fn release(&mut self) -> bool {
        if !self.is_scan_whole || !std::mem::take(&mut self.may_release) {
            return false;
        }
        let (before, missing) = (self.held.len(), &self.missing_others);
        let may_replace = |output: &Listing, input: &Listing| {
            output.newest < output.committed
                && output.newest >= input.newest
                && output.segment.range.overlaps(input.segment.range)
        };
        self.held.retain(|_, held| {
            held.is_listed || missing.values().any(|missing| may_replace(&missing.listing, &held.listing))
        });
        self.holds_large_replaced = self
            .held
            .values()
            .any(|held| !held.is_listed && !is_on_demand(&held.listing.segment, self.range));
        self.held.len() < before
    }
}
