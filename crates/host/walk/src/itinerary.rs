//! Which folders a sweep must visit.
//!
//! A sweep finds nothing in a folder whose names are as they were saved. If a watch vouches for that, the folder is *guarded*,
//! and is passed by unless it leads to one that isn't. In any doubt the sweep visits all. See `journal/guarded-folders.md`.

use rustc_hash::FxHashSet;

use super::moves::{MOST_ROWS, Place};

pub struct Itinerary {
    /// For this sweep, with the folders above them. `None` stands for all.
    current: Option<FxHashSet<Place>>,
    next: Option<FxHashSet<Place>>,
    /// This sweep has set out to enter these, and has yet to.
    awaited: FxHashSet<Place>,
    /// An earlier sweep couldn't enter these, so it isn't known what is unguarded below them.
    missed: FxHashSet<Place>,
}

impl Default for Itinerary {
    fn default() -> Self {
        let (next, awaited, missed) = Default::default();
        Self { current: None, next: Some(next), awaited, missed }
    }
}

impl Itinerary {
    /// `woken` has the folders whose guards have seen a change, and those above them. With `None`, all are visited.
    pub fn begin_sweep(&mut self, woken: Option<FxHashSet<Place>>) {
        self.missed.extend(self.awaited.drain().take(MOST_ROWS.saturating_sub(self.missed.len())));
        let unguarded = self.next.replace(FxHashSet::default()).filter(|_| self.missed.len() < MOST_ROWS);
        self.current = unguarded.zip(woken).map(|(mut all, woken)| {
            all.extend(woken);
            all
        });
    }

    pub fn visit_all(&mut self) {
        self.current = None;
    }

    pub fn visits_all(&self) -> bool {
        self.current.is_none()
    }

    /// Ask for each saved folder that a sweep comes to.
    pub fn leads_into(&mut self, place: Place, mut above: impl Iterator<Item = Place>) -> bool {
        let is_due = self.current.as_ref().is_none_or(|current| current.contains(&place))
            || self.missed.contains(&place)
            || !self.missed.is_empty() && above.any(|above| self.missed.contains(&above));
        self.awaited.extend(is_due.then_some(place));
        is_due
    }

    pub fn note_entered(&mut self, place: Place) {
        self.awaited.remove(&place);
    }

    /// `chain` is the folder and those above it.
    pub fn note_unguarded(&mut self, mut chain: impl Iterator<Item = Place>) {
        if let Some(next) = &mut self.next {
            // Whatever is above a known folder is known too.
            chain.all(|place| next.insert(place));
        }
        self.next.take_if(|next| next.len() >= MOST_ROWS);
    }
}

#[test]
fn all_that_is_below_a_folder_which_a_sweep_missed_is_visited_from_then_on() {
    for is_entered in [true, false] {
        let mut itinerary = Itinerary::default();
        itinerary.note_unguarded([2, 1].into_iter());
        itinerary.begin_sweep(Some(FxHashSet::default()));
        assert!(itinerary.leads_into(1, [].into_iter()) && !itinerary.leads_into(3, [].into_iter()));
        is_entered.then(|| itinerary.note_entered(1));
        itinerary.begin_sweep(Some(FxHashSet::default()));
        assert_eq!(itinerary.leads_into(2, [1].into_iter()), !is_entered);
    }
}
