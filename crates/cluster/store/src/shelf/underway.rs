//! The reads that a disk has been given and hasn't answered. One may hang while the rest of the disk works.

use std::collections::BTreeSet;

use parking_lot::Mutex;

/// The number of the last read that began, and those that haven't ended.
#[derive(Default)]
pub struct Reads(Mutex<(u64, BTreeSet<u64>)>);

/// The thread that reads holds it, so it outlasts a caller that has given up.
pub struct Underway<'a>(&'a Reads, u64);

impl Reads {
    pub fn begin(&self) -> Underway<'_> {
        let (last, underway) = &mut *self.0.lock();
        *last += 1;
        underway.insert(*last);
        Underway(self, *last)
    }

    /// No number recurs.
    pub fn oldest(&self) -> Option<u64> {
        self.0.lock().1.first().copied()
    }
}

impl Drop for Underway<'_> {
    fn drop(&mut self) {
        self.0.0.lock().1.remove(&self.1);
    }
}
