//! When each part of one disk was last written. Nothing here does I/O.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::unchanged::list::append;

const LEAST_GRAIN_BYTES: u64 = 4096;
/// That is 128 MiB, if the whole disk is written. A disk of over 256 GiB gets coarser grains.
const MOST_GRAINS: u64 = 1 << 26;

/// A moment in one unbroken record.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    record: u64,
    number: u16,
}

impl Mark {
    /// `None` if the record was broken between the two.
    pub fn earlier(self, other: Self) -> Option<Self> {
        (self.record == other.record).then(|| Self { number: self.number.min(other.number), ..self })
    }
}

pub struct Record {
    newest: Mark,
    grain_bytes: u64,
    /// The number of the newest mark at each grain's last write.
    grains: Vec<u16>,
}

impl Record {
    /// No other record may ever have had this `id`.
    pub fn new(id: u64, disk_bytes: u64) -> Self {
        let grain_bytes = disk_bytes.div_ceil(MOST_GRAINS).next_power_of_two().max(LEAST_GRAIN_BYTES);
        let grains = vec![0; disk_bytes.div_ceil(grain_bytes) as usize];
        Self { newest: Mark { record: id, number: 0 }, grain_bytes, grains }
    }

    /// `None` once the numbers have run out.
    pub fn mark(&mut self) -> Option<Mark> {
        self.newest.number = self.newest.number.checked_add(1)?;
        Some(self.newest)
    }

    fn grains_of(&self, bytes: &Range<u64>) -> Range<usize> {
        let grains = [bytes.start / self.grain_bytes, bytes.end.max(bytes.start).div_ceil(self.grain_bytes)];
        let [first, end] = grains.map(|grain| grain.min(self.grains.len() as u64) as usize);
        first..end
    }

    pub fn note_write(&mut self, bytes: Range<u64>) {
        let grains = self.grains_of(&bytes);
        self.grains[grains].fill(self.newest.number);
    }

    /// The parts of `bytes` that nothing was written to after `mark`, counted from its start.
    pub fn unwritten(&self, mark: Mark, bytes: &Range<u64>) -> Vec<Range<u64>> {
        let (grains, mut unwritten) = (self.grains_of(bytes), Vec::new());
        if mark.record != self.newest.record || bytes.is_empty() {
            return unwritten;
        }
        let offset =
            |grain: usize| (grain as u64 * self.grain_bytes).clamp(bytes.start, bytes.end) - bytes.start;
        for grain in grains.filter(|&grain| self.grains[grain] < mark.number) {
            append(&mut unwritten, offset(grain)..offset(grain + 1));
        }
        unwritten
    }
}

#[test]
fn only_what_was_seen_to_stay_unwritten_is_vouched_for() {
    let mut record = Record::new(1, 40960);
    record.note_write(0..512);
    let first = record.mark().unwrap();
    record.note_write(8191..8193);
    let second = record.mark().unwrap();
    record.note_write(20480..24576);
    record.note_write(36864..u64::MAX);
    assert_eq!(record.unwritten(first, &(1000..99999)), [0..3096, 11288..19480, 23576..35864]);
    assert_eq!(record.unwritten(second, &(0..30000)), [0..20480, 24576..30000]);
    assert_eq!(Record::new(2, 40960).unwritten(first, &(0..4096)), []);
    assert_eq!(std::iter::from_fn(|| record.mark()).count(), 65533);
}
