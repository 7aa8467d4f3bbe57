//! Locating chunks for a caller that can do nothing meanwhile. One of their servers may be busy with thousands of backups, above all
//! if it leads the ledger, and a restore that asks it at each level of its tree would wait for it every time.

use std::{collections::BTreeMap, time::Duration};

use cairn_core::{ChunkId, IdRange, Place, Position, Result};
use futures::future::try_join_all;

use super::{IndexClient, claims::second_server};
use crate::messages::{Locate, Question};

/// A server on the same site that isn't busy answers well within this.
const LATE: Duration = Duration::from_millis(50);

impl IndexClient {
    /// Like [`Self::locate`]. The ids of each first server that is late go to their second servers too, so it isn't for long work.
    pub async fn locate_in_a_hurry(&self, position: Position, ids: &[ChunkId]) -> Result<Vec<Vec<Place>>> {
        let (map, mut by_server) = (self.ledger.map().await?, BTreeMap::<_, Vec<usize>>::new());
        for (at, id) in ids.iter().enumerate() {
            let first = map.index_servers(IdRange::of(id, map.range_bits)).first().map(|node| node.id);
            by_server.entry(first).or_default().push(at);
        }
        let asking = by_server.values().map(|share| {
            let ids = Vec::from_iter(share.iter().map(|&at| ids[at]));
            async move {
                tokio::select! {
                    biased;
                    places = self.locate(position, &ids) => places,
                    Some(places) = self.locate_at_second_servers(position, &ids) => Ok(places),
                }
            }
        });
        let (found, mut places) = (try_join_all(asking).await?, vec![Vec::new(); ids.len()]);
        for (&at, found) in by_server.values().flatten().zip(found.into_iter().flatten()) {
            places[at] = found;
        }
        Ok(places)
    }

    /// `None` unless they answer for all.
    async fn locate_at_second_servers(&self, position: Position, ids: &[ChunkId]) -> Option<Vec<Vec<Place>>> {
        tokio::time::sleep(LATE).await;
        let request = |question| Locate(Question { is_last_resort: false, ..question });
        self.routing.ask(second_server, position, ids, request).await.answers.into_iter().collect()
    }
}
