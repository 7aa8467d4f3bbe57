//! Which hosts may be connected when there are too many for the node's open files. No I/O.
//!
//! A backup needs connections to many nodes at once. If each node let in whoever came first, every host might hold some
//! places and wait for others, for ever. So all nodes prefer the same hosts: those that are at work, since the rest may be
//! waiting for them to end, and then those that were enrolled first.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cairn_core::HostId;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Names the hosts that have work open in the ledger.
pub(crate) type AtWork = Box<dyn Fn() -> BTreeSet<HostId> + Send + Sync>;

pub(crate) struct Places {
    most: usize,
    at_work: AtWork,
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
    pub fn new(most: usize, at_work: AtWork) -> Arc<Self> {
        Arc::new(Self { most, at_work, taken: Mutex::default() })
    }

    /// `None` if every place is taken by a host that comes first.
    pub fn take(self: &Arc<Self>, host: HostId) -> Option<Place> {
        let (mut taken, (keep, lost)) = (self.taken.lock(), oneshot::channel());
        taken.last_number += 1;
        let rank = (host, taken.last_number);
        taken.by_rank.insert(rank, keep);
        let evicted = (taken.by_rank.len() > self.most).then(|| self.evict(&mut taken)).flatten();
        (evicted != Some(rank)).then(|| Place { places: self.clone(), rank, lost })
    }

    fn evict(&self, taken: &mut Taken) -> Option<(HostId, u64)> {
        let (at_work, mut ranks) = ((self.at_work)(), taken.by_rank.keys().copied());
        // Operators count as host 0, and always come first.
        let idle = ranks.clone().rfind(|(host, _)| *host != HostId(0) && !at_work.contains(host));
        let last = idle.or_else(|| ranks.next_back())?;
        taken.by_rank.remove(&last).map(|_| last)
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

#[test]
fn operators_come_first_then_hosts_at_work_and_then_those_enrolled_first() {
    let places = Places::new(2, Box::new(|| [7, 8, 9].map(HostId).into()));
    let mut kept = Vec::new();
    let mut after = |host| {
        kept.extend(places.take(HostId(host)));
        Vec::from_iter(places.taken.lock().by_rank.keys().map(|(host, _)| host.0))
    };
    let expected: [&[_]; 8] = [&[8], &[3, 8], &[2, 8], &[2, 8], &[8, 9], &[8, 9], &[7, 8], &[0, 7]];
    assert_eq!([8, 3, 2, 4, 9, 1, 7, 0].map(&mut after), expected);
}
