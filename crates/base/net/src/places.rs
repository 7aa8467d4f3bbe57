//! Which hosts may be connected when there are too many for the node's open files. No I/O.
//!
//! A backup needs connections to many nodes at once. If each node let in whoever came first, every host might hold some
//! places and wait for others, for ever. So all nodes prefer the same hosts: those that were enrolled first.

use std::{collections::BTreeMap, sync::Arc};

use cairn_core::HostId;
use parking_lot::Mutex;
use tokio::sync::oneshot;

pub(crate) struct Places {
    most: usize,
    taken: Mutex<Taken>,
}

#[derive(Default)]
struct Taken {
    last_number: u64,
    /// Dropping a sender tells its connection to go.
    by_rank: BTreeMap<(HostId, u64), oneshot::Sender<()>>,
}

/// One connection's place, until this is dropped.
pub(crate) struct Place {
    places: Arc<Places>,
    rank: (HostId, u64),
    lost: oneshot::Receiver<()>,
}

impl Places {
    pub fn new(most: usize) -> Arc<Self> {
        Arc::new(Self { most, taken: Mutex::default() })
    }

    /// `None` if every place is taken by a host that comes first.
    pub fn take(self: &Arc<Self>, host: HostId) -> Option<Place> {
        let (mut taken, (keep, lost)) = (self.taken.lock(), oneshot::channel());
        taken.last_number += 1;
        let rank = (host, taken.last_number);
        taken.by_rank.insert(rank, keep);
        let evicted = (taken.by_rank.len() > self.most).then(|| taken.by_rank.pop_last()).flatten();
        evicted.is_none_or(|(last, _)| last != rank).then(|| Place { places: self.clone(), rank, lost })
    }
}

impl Place {
    /// Waits until a host that comes first needs this place.
    pub async fn lost(&mut self) {
        let _ = (&mut self.lost).await;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.places.taken.lock().by_rank.remove(&self.rank);
    }
}
