//! Which site a reader is in. A node knows its own. A host tells by how quickly each site answers, so it needs no setting.

use std::{sync::Arc, time::Duration};

use cairn_ledger::{ClusterMap, Node, messages::WhoLeads};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::{Located, Objects, objects::Errand};

/// The first call may pay for a handshake, and any may wait behind others.
const CALLS: usize = 4;
/// A site is near if every other takes this many times as long to answer.
const FACTOR: u32 = 2;
/// An outage or a burst of load may be why no site seemed near.
const MEASURE_AGAIN_AFTER: Duration = Duration::from_secs(60);
/// The longest that a read waits for a measurement.
const PATIENCE: Duration = Duration::from_millis(500);
/// A smaller read takes less time than a measurement.
const LEAST_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Nearness {
    /// When the sites were last timed. It is held while they are.
    measured: tokio::sync::Mutex<Option<Instant>>,
    /// The quickest answer of each site, quickest first.
    round_trips: Mutex<Vec<(Duration, Arc<str>)>>,
}

impl Objects {
    /// All slots, in the order to read the `wanted` ones from them.
    ///
    /// Parity in this site comes before data in another only where `k` shards are read anyway. For less, it would cost the disks
    /// `k` reads in place of one. Plain copies keep their order, since hosts verify the one that restores read.
    pub(super) fn sources(&self, at: Located<'_>, wanted: &[u8]) -> Vec<u8> {
        let (mut slots, k) = (self.preference(at, wanted), usize::from(at.group.data_shards));
        let is_repair = matches!(self.errand, Errand::Repair { .. });
        if is_repair && k > 1 {
            // A rebuild can do without some shards. It spares the busiest nodes.
            slots.sort_by_cached_key(|&slot| {
                let awaited = self.health.awaited_from(at.likeliest_holder(slot));
                (self.outlook(at, slot), !wanted.contains(&slot), awaited)
            });
        }
        let Some(site) = (k > 1 || is_repair).then(|| self.near_site(at.map)).flatten() else { return slots };
        let any_will_do = k == 1 || (wanted.len() >= k && !self.cross_checks);
        slots.sort_by_cached_key(|&slot| {
            let is_far = at.map.domain_of(at.likeliest_holder(slot)) != Some(&site);
            (self.outlook(at, slot), !(any_will_do || wanted.contains(&slot)), is_far)
        });
        slots
    }

    fn near_site(&self, map: &ClusterMap) -> Option<Arc<str>> {
        if let Some(node) = self.ledger.node() {
            return map.domain_of(node).filter(|_| map.has_sites()).map(Into::into);
        }
        match &self.nearness.round_trips.lock()[..] {
            [(quickest, site), (next, _), ..] if *quickest * FACTOR < *next => Some(site.clone()),
            _ => None,
        }
    }

    /// Has a host time the sites, if that is due and a read of `bytes` is worth the wait.
    pub(super) async fn find_near_site(&self, map: &ClusterMap, bytes: usize) {
        if bytes < LEAST_BYTES || self.ledger.node().is_some() || !map.has_sites() {
            return;
        }
        let mut measured = self.nearness.measured.lock().await;
        if measured.is_none_or(|last| last.elapsed() > MEASURE_AGAIN_AFTER) && self.near_site(map).is_none() {
            let sample = |mut nodes: Vec<&Node>| {
                nodes.retain(|node| !self.health.is_suspect(map, node.id));
                nodes.get((self.env.random() as usize).checked_rem(nodes.len())?).copied().cloned()
            };
            let _ =
                timeout(PATIENCE, self.measure(map.sites().into_values().filter_map(sample).collect())).await;
            *measured = Some(Instant::now());
        }
    }

    async fn measure(&self, nodes: Vec<Node>) {
        let time = async |node: &Node| {
            let mut quickest = Duration::MAX;
            for _ in 0..CALLS {
                let began = Instant::now();
                self.env.call(&node.endpoint(), &WhoLeads).await.ok()?;
                quickest = quickest.min(began.elapsed());
            }
            Some((quickest, Arc::from(node.spec.rack())))
        };
        let mut round_trips = Vec::from_iter(join_all(nodes.iter().map(time)).await.into_iter().flatten());
        round_trips.sort();
        *self.nearness.round_trips.lock() = round_trips;
    }
}
