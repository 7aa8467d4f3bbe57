//! Seeded randomness.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;

/// A SplitMix64 stream. It is written out here so that no library upgrade changes what a seed means.
/// Clones share the stream.
#[derive(Clone)]
pub struct Dice(Arc<Mutex<u64>>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(seed)))
    }

    /// An independent stream, whose use doesn't disturb this one.
    pub fn fork(&self) -> Self {
        Self::new(self.roll())
    }

    pub fn roll(&self) -> u64 {
        let mut state = self.0.lock();
        *state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (*state ^ *state >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    }

    /// A number in `0..bound`, or zero if that is empty.
    pub fn below(&self, bound: usize) -> usize {
        ((u128::from(self.roll()) * bound as u128) >> 64) as usize
    }

    pub fn chance(&self, probability: f64) -> bool {
        probability > 0.0 && (self.roll() as f64) < probability * u64::MAX as f64
    }

    /// Whole milliseconds, the resolution of tokio's timers.
    pub fn up_to(&self, most: Duration) -> Duration {
        Duration::from_millis(self.below(most.as_millis() as usize + 1) as u64)
    }

    pub fn pick<T>(&self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let items: Vec<T> = items.into_iter().collect();
        let index = self.below(items.len());
        items.into_iter().nth(index)
    }

    pub fn bytes(&self, len: usize) -> Vec<u8> {
        let words: Vec<_> = (0..len.div_ceil(8)).map(|_| self.roll().to_le_bytes()).collect();
        let mut bytes = words.into_flattened();
        bytes.truncate(len);
        bytes
    }
}
