//! Reading every shard now and then, so that rot is found while it can still be mended.

use std::{ops::Bound, sync::Arc, time::Duration};

use cairn_core::{ObjectId, WriterId};
use tokio::time::sleep;

use super::Store;

/// The longest pause, as a share of the period. A young store may grow much during a longer one.
const LONGEST_PAUSE_SHARE: f64 = 1.0 / 1000.0;
/// Pauses are saved up to this length, so that small shards don't each cost a timer.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);

impl Store {
    pub(super) async fn scrub(self: Arc<Self>) {
        // A random start, so that a node that restarts often doesn't check only its oldest shards.
        let first = WriterId(self.env.random() % (self.replica.read().last_writer().0 + 1));
        let mut after = Bound::Included(ObjectId::new(first, 0));
        let mut owed = self.options.scrub_period.mul_f64(LONGEST_PAUSE_SHARE);
        loop {
            if owed >= SHORTEST_PAUSE {
                sleep(std::mem::take(&mut owed)).await;
            }
            let Some(header) = self.shelf.list((after, Bound::Unbounded), 1).pop() else {
                (after, owed) = (
                    Bound::Unbounded,
                    SHORTEST_PAUSE.max(self.options.scrub_period.mul_f64(LONGEST_PAUSE_SHARE)),
                );
                continue;
            };
            if let Err(error) = self.verify(header).await {
                tracing::warn!(%error, "can't scrub a shard");
            }
            let share = header.stored_bytes() as f64 / self.shelf.used_bytes().max(1) as f64;
            owed += self.options.scrub_period.mul_f64(share.min(LONGEST_PAUSE_SHARE));
            after = Bound::Excluded(header.object.id);
        }
    }
}
