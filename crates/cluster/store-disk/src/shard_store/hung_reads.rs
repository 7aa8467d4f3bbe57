//! The reads of shards that are under way. They hold no lock, so one that hangs need cost only its own shards.

use std::collections::BTreeMap;

use cairn_core::ObjectId;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Each ties up a thread. With more than this many, it is the disk that hangs.
const MOST_GIVEN_UP: usize = 4;

#[derive(Default)]
pub struct Reads {
    /// The number of the last read that began, and those that haven't ended.
    underway: Mutex<(u64, BTreeMap<u64, Read>)>,
    given_up: Notify,
}

struct Read {
    shards: Vec<ObjectId>,
    age: u32,
    is_given_up: bool,
}

/// The thread that reads holds it, so it outlasts a caller that has stopped waiting.
pub struct Underway<'a>(&'a Reads, u64);

impl Reads {
    pub fn begin(&self, shards: Vec<ObjectId>) -> Underway<'_> {
        let (last, reads) = &mut *self.underway.lock();
        *last += 1;
        reads.insert(*last, Read { shards, age: 0, is_given_up: false });
        Underway(self, *last)
    }

    /// Adds to the age of each read, and says whether one that is still awaited is now older than `limit`.
    pub fn age(&self, by: u32, limit: u32) -> bool {
        let reads = &mut self.underway.lock().1;
        reads.values_mut().for_each(|read| read.age = read.age.saturating_add(by));
        reads.values().any(|read| read.age > limit && !read.is_given_up)
    }

    /// Gives up the reads that are older than `limit`, and has `note` hear of their shards first. It says whether there were
    /// few enough for that.
    pub(super) fn give_up(&self, limit: u32, note: impl FnMut(ObjectId)) -> bool {
        let reads = &mut self.underway.lock().1;
        if reads.values().filter(|read| read.age > limit).count() > MOST_GIVEN_UP {
            return false;
        }
        let overdue = reads.values_mut().filter(|read| read.age > limit && !read.is_given_up);
        let shards = overdue.flat_map(|read| {
            read.is_given_up = true;
            read.shards.clone()
        });
        shards.for_each(note);
        self.given_up.notify_waiters();
        true
    }

    /// The shards of the reads that were given up, and still hang.
    pub(super) fn hung_shards(&self) -> Vec<ObjectId> {
        let reads = &self.underway.lock().1;
        reads.values().filter(|read| read.is_given_up).flat_map(|read| read.shards.clone()).collect()
    }

    pub(super) fn next_given_up(&self) -> impl Future<Output = ()> {
        self.given_up.notified()
    }
}

impl Drop for Underway<'_> {
    fn drop(&mut self) {
        self.0.underway.lock().1.remove(&self.1);
    }
}
