//! Lets the next guests read while earlier ones send their last packs and await their commits.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// One guest reads while the other waits for its agent or its QEMU. A third would pass a host's 256 MiB; see `journal/three-lanes.md`.
pub const READING: usize = 2;
/// With those that only await their commits, each of which has a keeper and little else.
pub const AT_ONCE: usize = 8;

pub struct Lanes {
    /// The first is for the guests that have chunks in memory, and the second for those of them that read.
    rooms: [Arc<Semaphore>; 2],
    /// Several guests at once take the memory that a lone backup may borrow.
    _spare_memory: Option<OwnedSemaphorePermit>,
}

/// One guest's hold on the lanes. The default never waits.
#[derive(Default)]
pub struct Lane(Vec<(Arc<Semaphore>, Mutex<Option<OwnedSemaphorePermit>>)>);

impl Lanes {
    /// The guests that read share all of a limit on uploads, so under one no other may send.
    pub fn new(guests: usize, is_limited: bool, spare_memory: Option<(Arc<Semaphore>, usize)>) -> Self {
        let take_all =
            |(free, bytes): (Arc<Semaphore>, usize)| free.try_acquire_many_owned(bytes as u32).ok();
        Self {
            rooms: [READING + usize::from(!is_limited), READING].map(|count| Semaphore::new(count).into()),
            _spare_memory: spare_memory.filter(|_| guests > 1).and_then(take_all),
        }
    }

    pub fn lane(&self) -> Lane {
        Lane(self.rooms.iter().map(|room| (room.clone(), Mutex::default())).collect())
    }
}

impl Lane {
    /// Waits until the guest may read. Guests get their turns in the order in which they ask.
    pub async fn enter(&self) {
        for (room, held) in &self.0 {
            if held.lock().is_none() {
                let permit = room.clone().acquire_owned().await.expect("the semaphore is never closed");
                *held.lock() = Some(permit);
            }
        }
    }

    pub fn stop_reading(&self) {
        self.0.last().inspect(|(_, held)| *held.lock() = None);
    }

    pub fn leave(&self) {
        self.0.iter().for_each(|(_, held)| *held.lock() = None);
    }
}

#[test]
fn only_a_lone_guest_may_borrow_memory_and_the_next_job_may_again() {
    const BYTES: usize = 64 << 20;
    let free = Arc::new(Semaphore::new(BYTES));
    let left_beside = |guests| {
        let _lanes = Lanes::new(guests, false, Some((free.clone(), BYTES)));
        free.available_permits()
    };
    assert_eq!([1, 2, 200, 1].map(left_beside), [BYTES, 0, 0, BYTES]);
}
