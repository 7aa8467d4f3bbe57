//! Recent reads, finished or under way, within a limit on their weight.

use std::{
    collections::{BTreeMap, HashMap},
    hash::Hash,
};

/// Whether an item is still needed, and the number of the call that last named it. The lowest rank is dropped first.
type Rank = (bool, u64);

struct Item<V> {
    value: V,
    rank: Rank,
    weight: u64,
    used: u64,
}

/// To make room it drops the items that have been used up, and then those that were asked for longest ago.
pub struct Cache<K, V> {
    items: HashMap<K, Item<V>>,
    order: BTreeMap<Rank, K>,
    capacity: u64,
    weight: u64,
    calls: u64,
}

impl<K: Copy + Eq + Hash, V: Clone> Cache<K, V> {
    pub fn new(capacity: u64) -> Self {
        Self { items: HashMap::new(), order: BTreeMap::new(), capacity, weight: 0, calls: 0 }
    }

    pub fn peek(&self, key: &K) -> Option<&V> {
        self.items.get(key).map(|item| &item.value)
    }

    /// An item is used up once the `used` of these calls add up to its weight.
    pub fn get(&mut self, key: K, used: u64) -> Option<V> {
        let item = self.items.get_mut(&key)?;
        self.order.remove(&item.rank);
        self.calls += 1;
        item.used = item.used.saturating_add(used);
        item.rank = (item.used < item.weight, self.calls);
        self.order.insert(item.rank, key);
        Some(item.value.clone())
    }

    pub fn insert(&mut self, key: K, value: V, weight: u64) {
        self.remove(&key);
        while self.weight + weight > self.capacity
            && let Some((_, &lowest)) = self.order.first_key_value()
        {
            self.remove(&lowest);
        }
        self.calls += 1;
        self.weight += weight;
        self.order.insert((true, self.calls), key);
        self.items.insert(key, Item { value, rank: (true, self.calls), weight, used: 0 });
    }

    /// Corrects a weight that was a guess. The next insertion makes room for it.
    pub fn reweigh(&mut self, key: &K, weight: u64) {
        if let Some(item) = self.items.get_mut(key) {
            self.weight = self.weight + weight - std::mem::replace(&mut item.weight, weight);
        }
    }

    fn remove(&mut self, key: &K) {
        if let Some(item) = self.items.remove(key) {
            self.order.remove(&item.rank);
            self.weight -= item.weight;
        }
    }
}

#[test]
fn what_is_used_up_goes_before_what_still_waits_for_its_reader() {
    let mut cache = Cache::new(30);
    (0..3).for_each(|key| cache.insert(key, (), 10));
    cache.get(1, 4);
    cache.get(2, 10);
    let mut held_after = |key| {
        cache.insert(key, (), 10);
        Vec::from_iter((0..5).filter(|key| cache.peek(key).is_some()))
    };
    assert_eq!([3, 4].map(&mut held_after), [[0, 1, 3], [1, 3, 4]]);
}
