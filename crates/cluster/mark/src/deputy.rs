//! A second copy of each worker's bookmark, on another worker: its *deputy*.
//!
//! If a worker stays away, its deputy loads both bookmarks into its one share, and takes both places in the roster. Every set
//! is a union of records, and the roster still sends each record to the same place, so nothing else changes.

use std::sync::Arc;

use bytes::Bytes;
use cairn_core::{NodeId, Result};
use cairn_ledger::ClusterMap;
use serde::{Deserialize, Serialize};

use crate::{
    bookmark::BookmarkId,
    calls::call,
    job::Job,
    messages::{Fetch, For},
    pace::is_nearly_full,
    roster::Peer,
    share::{Share, Step},
};

pub const PART_BYTES: usize = 4 << 20;

/// How many places after its deputy each worker comes. A deputy is best in another rack, which may fail as one, but in the
/// same site, since the link between sites is thin. There is none for a lone worker.
pub fn distance(map: &ClusterMap, workers: &[NodeId]) -> Option<usize> {
    let domains = Vec::from_iter(workers.iter().map(|&node| map.domain_of(node)));
    let has_sites = map.has_sites();
    (1..workers.len()).min_by_key(|&distance| {
        let pairs = domains.iter().zip(domains.iter().cycle().skip(distance));
        pairs.filter(|(deputy, worker)| (deputy == worker) != has_sites).count()
    })
}

/// A copy that fails costs only the chance to go on without that worker, so it doesn't fail the step.
#[derive(Serialize, Deserialize)]
pub struct CopyBookmark {
    pub id: BookmarkId,
    pub distance: usize,
}

impl<J: Job> Step<J> for CopyBookmark {
    const NAME: &'static str = "copy another node's bookmark";
    type Report = ();

    async fn run(self, share: Arc<Share<J>>) -> Result<()> {
        let members = Vec::from_iter(share.roster().members());
        let own = members.iter().position(|peer| peer.node == share.replica.node());
        let worker = members[(own.expect("a worker is on its roster") + self.distance) % members.len()];
        // The round's own sets have the first claim on a disk that is short of room.
        if share.replica.report(|report| is_nearly_full(report)) {
            return Ok(());
        }
        let (id, node, bookmarks) = (self.id, worker.node, share.lasting.bookmarks.clone());
        let copying = share.replica.wait_on(node, J::PURPOSE("send its bookmark"), copy(&share, worker, id));
        let copied = copying.await;
        let ended = share.cluster.env.blocking(move || bookmarks.end_copy(id, node, copied)).await;
        ended.unwrap_or_else(|error| tracing::warn!(%error, "can't keep a copy of another node's marks"));
        Ok(())
    }
}

async fn copy<J: Job>(share: &Share<J>, worker: &Peer, id: BookmarkId) -> Result<()> {
    let (env, node, mut offset) = (&share.cluster.env, worker.node, 0);
    loop {
        let ((), part) =
            call(env, &worker.endpoint, &For::<J, _>::from(Fetch { id, offset }), Bytes::new()).await?;
        let (bookmarks, len) = (share.lasting.bookmarks.clone(), part.len());
        env.blocking(move || bookmarks.write_copy(id, node, offset, &part)).await?;
        if len < PART_BYTES {
            return Ok(());
        }
        offset += len as u64;
    }
}
