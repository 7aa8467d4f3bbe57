//! What is known of each watched folder. There may be millions.

use rustc_hash::FxHashSet;

use crate::moves::Place;

/// That of inotify's watch, or a negative one for a folder on a marked volume.
pub type Number = i32;
/// A pass has some hundreds of looks at most.
pub type LookNumber = u16;

#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
pub struct Watch {
    /// The look in which it was set.
    pub since: LookNumber,
    /// After this look, all in the folder is saved but the movers.
    pub listed_in: LookNumber,
    /// Where its folder was first met, or zero.
    pub place: Place,
    /// The watch of the folder above that place, or zero.
    pub above: Number,
    /// Its folder was met in another place too.
    pub has_other_view: bool,
    /// Sweeps rely on it to tell them of any change. See [`crate::itinerary`].
    pub is_guard: bool,
    /// This sweep has done so.
    pub is_passed_by: bool,
}

impl Watch {
    pub fn new(since: LookNumber) -> Self {
        let (place, above, has_other_view, is_guard, is_passed_by) = Default::default();
        Self { since, listed_in: LookNumber::MAX, place, above, has_other_view, is_guard, is_passed_by }
    }
}

/// Both kinds of number count from one, so each kind has an array.
#[derive(Default)]
pub struct Watches([Vec<Option<Watch>>; 2]);

impl Watches {
    pub fn get(&self, number: Number) -> Option<&Watch> {
        self.0[usize::from(number < 0)].get(number.unsigned_abs() as usize)?.as_ref()
    }

    pub fn get_mut(&mut self, number: Number) -> Option<&mut Watch> {
        self.row(number).as_mut()
    }

    pub fn row(&mut self, number: Number) -> &mut Option<Watch> {
        let (rows, index) = (&mut self.0[usize::from(number < 0)], number.unsigned_abs() as usize);
        rows.resize(rows.len().max(index + 1), None);
        &mut rows[index]
    }

    pub fn all(&mut self) -> impl Iterator<Item = &mut Watch> {
        self.0.iter_mut().flatten().flatten()
    }

    /// The places of these folders, and of those above them.
    pub fn places_above(&self, mut ahead: Vec<Number>) -> FxHashSet<Place> {
        let (mut places, mut met) = (FxHashSet::default(), FxHashSet::default());
        while let Some(number) = ahead.pop() {
            // A folder that was removed has woken the one above it.
            if let Some(watch) = self.get(number).filter(|_| met.insert(number)) {
                places.insert(watch.place);
                ahead.push(watch.above);
            }
        }
        places
    }
}
