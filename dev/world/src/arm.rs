//! What a drive's work would cost a spinning disk, with nothing in the page cache.
//!
//! A read costs a seek unless it goes on from the last. Writes are paid for when they are synced: one seek, and two
//! more for the file system's journal if blocks or names have changed.

use std::time::Duration;

use tokio::time::Instant;

const SEEKS_A_SECOND: f64 = 150.0;
const BYTES_A_SECOND: f64 = 180e6;
pub const JOURNAL_SEEKS: u64 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cost {
    pub seeks: u64,
    pub bytes: u64,
}

impl Cost {
    pub fn time(self) -> Duration {
        Duration::from_secs_f64(self.seeks as f64 / SEEKS_A_SECOND + self.bytes as f64 / BYTES_A_SECOND)
    }
}

#[derive(Default)]
pub struct Arm {
    pub cost: Cost,
    /// When it will have done all that it was given. `None` if its work takes no time.
    pub free_at: Option<Instant>,
    /// The file that it read last, and where that read ended.
    position: Option<(usize, u64)>,
}

impl Arm {
    pub fn charge(&mut self, cost: Cost) {
        self.cost = Cost { seeks: self.cost.seeks + cost.seeks, bytes: self.cost.bytes + cost.bytes };
        self.free_at = self.free_at.map(|free_at| free_at.max(Instant::now()) + cost.time());
        self.position = None;
    }

    pub fn read(&mut self, file: usize, offset: u64, len: usize) {
        self.charge(Cost { seeks: (self.position != Some((file, offset))).into(), bytes: len as u64 });
        self.position = Some((file, offset + len as u64));
    }
}
