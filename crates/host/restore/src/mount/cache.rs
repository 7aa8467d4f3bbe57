//! Recent reads, finished or under way.

use std::{
    collections::{HashMap, VecDeque},
    hash::Hash,
};

use cairn_core::Result;
use cairn_env::Task;
use futures::{FutureExt, future::Shared};
use parking_lot::Mutex;

type Read<V> = Shared<Task<Result<V>>>;

/// Drops its oldest read to make room.
pub struct Cache<K, V> {
    capacity: usize,
    held: Mutex<Held<K, V>>,
}

struct Held<K, V> {
    reads: HashMap<K, Read<V>>,
    order: VecDeque<K>,
}

impl<K: Copy + Eq + Hash, V: Clone> Cache<K, V> {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, held: Held { reads: HashMap::new(), order: VecDeque::new() }.into() }
    }

    /// The read of `key`, which is started unless it is known. One that has failed is started again.
    pub fn get(&self, key: K, start: impl FnOnce() -> Task<Result<V>>) -> Read<V> {
        let Held { reads, order } = &mut *self.held.lock();
        if let Some(known) = reads.get(&key).filter(|read| !matches!(read.peek(), Some(Err(_)))) {
            return known.clone();
        }
        let read = start().shared();
        if reads.insert(key, read.clone()).is_none() {
            order.push_back(key);
        }
        if order.len() > self.capacity {
            reads.remove(&order.pop_front().expect("it is over its capacity"));
        }
        read
    }
}
