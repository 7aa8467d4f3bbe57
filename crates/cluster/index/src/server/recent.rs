//! The entries of deltas, in RAM until consolidation has gathered them.

use cairn_core::{ObjectId, Place};

use crate::segment::Key;

const NONE: u32 = u32::MAX;

struct Item {
    key: Key,
    place: Place,
    delta: ObjectId,
    /// The item before it in its bucket.
    previous: u32,
}

/// A hash multimap that only grows, or is rebuilt. Deltas come one by one and leave by the thousand.
pub(super) struct Recent {
    items: Vec<Item>,
    /// The last item of each bucket. Their number is a power of two.
    buckets: Vec<u32>,
    /// Random and odd. A host can make up ids, but can't aim them at one bucket.
    multiplier: u64,
}

impl Recent {
    pub fn new(seed: u64) -> Self {
        Self { items: Vec::new(), buckets: vec![NONE; 2], multiplier: seed | 1 }
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    fn bucket(&self, key: Key) -> usize {
        let mixed =
            (key as u64 ^ ((key >> 64) as u64).wrapping_mul(self.multiplier)).wrapping_mul(self.multiplier);
        (mixed >> (u64::BITS - self.buckets.len().ilog2())) as usize
    }

    pub fn insert(&mut self, delta: ObjectId, key: Key, place: Place) {
        self.items.push(Item { key, place, delta, previous: NONE });
        if self.items.len() > self.buckets.len() { self.relink() } else { self.link(self.items.len() - 1) }
    }

    pub fn retain(&mut self, mut keeps: impl FnMut(ObjectId) -> bool) {
        let mut last = None;
        self.items.retain(|item| {
            last.take_if(|(delta, _)| *delta != item.delta);
            last.get_or_insert_with(|| (item.delta, keeps(item.delta))).1
        });
        self.items.shrink_to(2 * self.items.len());
        self.relink();
    }

    fn relink(&mut self) {
        self.buckets = vec![NONE; (2 * self.items.len()).next_power_of_two().max(2)];
        (0..self.items.len()).for_each(|at| self.link(at));
    }

    fn link(&mut self, at: usize) {
        let bucket = self.bucket(self.items[at].key);
        self.items[at].previous = std::mem::replace(&mut self.buckets[bucket], at as u32);
    }

    pub fn places_of(&self, key: Key) -> impl Iterator<Item = Place> {
        let last = self.items.get(self.buckets[self.bucket(key)] as usize);
        let chain = std::iter::successors(last, |item| self.items.get(item.previous as usize));
        chain.filter(move |item| item.key == key).map(|item| item.place)
    }
}
