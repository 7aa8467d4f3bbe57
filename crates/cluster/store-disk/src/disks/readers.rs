//! The order in which one disk serves the reads of many restores.
//!
//! Readers that began at about the same time form a class, and the classes take turns. So a restore that has just begun
//! doesn't queue behind thousands that have run for an hour, and none of those starves. Within a class, reads go in the order of
//! the disk.

use std::{collections::BTreeMap, ops::Bound, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use super::schedule::SEEK_BYTES;

/// The reads under way, in bytes and seeks. That is sixteen shards of a full pack, which the disk's own queue sorts further.
const ROOM_BYTES: u64 = 32 << 20;
/// All who have read for this long are one class.
const OLD: Duration = Duration::from_secs(1024);

/// A volume's number, and an offset in it.
pub type Address = (u32, u64);

#[derive(Clone, Default)]
pub struct ReadQueue(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Those with reads waiting.
    classes: BTreeMap<ClassId, Class>,
    last_class: ClassId,
    first_read: Option<Instant>,
    admitted_bytes: u64,
    last_ticket: u64,
}

/// The length in seconds of the period in which its readers began, and that period's number. The length grows with their age,
/// so there are about twenty classes at most.
type ClassId = (u64, u64);
type Reads = BTreeMap<(Address, u64), (u64, oneshot::Sender<Admission>)>;

#[derive(Default)]
struct Class {
    /// Nothing joins a sweep that has begun, so each ends.
    this_sweep: Reads,
    next_sweep: Reads,
}

/// A place among the reads that are under way, until it is dropped.
pub struct Admission {
    queue: Option<ReadQueue>,
    cost_bytes: u64,
}

impl ReadQueue {
    /// `age` is for how long the reader has been reading.
    pub async fn enter(&self, age: Duration, address: Address, bytes: usize, seeks: usize) -> Admission {
        let (sender, admission) = oneshot::channel();
        {
            let mut state = self.0.lock();
            state.last_ticket += 1;
            let (key, class) = ((address, state.last_ticket), state.class_of(age));
            let cost_bytes = (bytes as u64 + seeks as u64 * SEEK_BYTES).min(ROOM_BYTES / 4);
            state.classes.entry(class).or_default().next_sweep.insert(key, (cost_bytes, sender));
            self.admit(&mut state);
        }
        admission.await.expect("the queue outlasts this call")
    }

    fn admit(&self, state: &mut State) {
        while state.admitted_bytes < ROOM_BYTES
            && let Some((cost_bytes, reader)) = state.next()
        {
            match reader.send(Admission { queue: Some(self.clone()), cost_bytes }) {
                Ok(()) => state.admitted_bytes += cost_bytes,
                Err(mut unwanted) => unwanted.queue = None,
            }
        }
    }
}

impl State {
    fn class_of(&mut self, age: Duration) -> ClassId {
        if age >= OLD {
            return (OLD.as_secs(), 0);
        }
        let began = self.first_read.get_or_insert_with(Instant::now).elapsed() + OLD - age;
        let length = 1 << age.as_secs().max(1).ilog2();
        (length, began.as_secs() / length)
    }

    fn next(&mut self) -> Option<(u64, oneshot::Sender<Admission>)> {
        let later = self.classes.range((Bound::Excluded(self.last_class), Bound::Unbounded));
        self.last_class = *later.chain(&self.classes).next()?.0;
        let Class { this_sweep, next_sweep } = self.classes.get_mut(&self.last_class)?;
        if this_sweep.is_empty() {
            std::mem::swap(this_sweep, next_sweep);
        }
        let (_, read) = this_sweep.pop_first()?;
        if this_sweep.is_empty() && next_sweep.is_empty() {
            self.classes.remove(&self.last_class);
        }
        Some(read)
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        if let Some(queue) = &self.queue {
            let mut state = queue.0.lock();
            state.admitted_bytes -= self.cost_bytes;
            queue.admit(&mut state);
        }
    }
}

#[test]
fn a_young_reader_overtakes_a_crowd_which_goes_in_the_order_of_the_disk() {
    use futures::{FutureExt, future::join_all};

    cairn_world::World::run(0, async |_| {
        let (queue, served) = (ReadQueue::default(), Mutex::new(Vec::new()));
        let read = async |seconds, offset| {
            let _admission = queue.enter(Duration::from_secs(seconds), (1, offset), 1 << 20, 1).await;
            served.lock().push(offset);
            tokio::time::sleep(Duration::from_millis(10)).await;
        };
        let customer = async {
            tokio::time::sleep(Duration::from_millis(15)).await;
            // Reads that are given up keep no room.
            (0..20).for_each(|_| assert!(read(20, 0).now_or_never().is_none()));
            read(20, 9999).await;
        };
        tokio::join!(join_all((0..300).map(|number| read(3600, number * 7 % 300))), customer);
        let mut served = served.into_inner();
        assert!(served.iter().position(|&offset| offset == 9999).unwrap() < 64);
        served.retain(|&offset| offset != 9999);
        assert!(served.len() == 300 && served[16..].is_sorted(), "{served:?}");
    });
}
