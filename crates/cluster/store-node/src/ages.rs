//! For how long each reader has been reading, which gives it its [class](cairn_store_disk::disks) at every disk.

use std::{collections::BTreeMap, time::Duration};

use cairn_core::{HostId, Principal};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A host that has read nothing here for this long begins anew.
const BREAK: Duration = Duration::from_secs(60);

/// Each host's first read since its last break, and its latest.
#[derive(Default)]
pub struct ReadersAges(Mutex<BTreeMap<HostId, (Instant, Instant)>>);

impl ReadersAges {
    /// A host counts as one reader, or one that restores its guests in turn would always be young. Other credentials are used
    /// on many machines at once, so they go by their connections.
    pub fn note_read(&self, peer: Principal) -> Duration {
        let Principal::Host { id, .. } = peer else { return cairn_env::serving::connection_age() };
        let (mut all, now) = (self.0.lock(), Instant::now());
        let (first, latest) = all.entry(id).or_insert((now, now));
        if now - std::mem::replace(latest, now) > BREAK {
            *first = now;
        }
        now - *first
    }
}
