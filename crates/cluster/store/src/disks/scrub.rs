//! Reading every shard of a disk now and then, so that rot is found while it can still be mended.

use std::{convert::Infallible, ops::Bound, time::Duration};

use cairn_core::ObjectId;
use tokio::time::sleep;

use super::LoadedDisk;

/// The longest pause, as a share of the period. A young store may grow much during a longer one.
const LONGEST_PAUSE_SHARE: f64 = 1.0 / 1000.0;
/// Pauses are saved up to this length, so that small shards don't each cost a timer.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);

/// `draw` picks the first shard, so that a node that restarts often doesn't check only its oldest.
pub async fn scrub(disk: &LoadedDisk, period: Duration, draw: u64) -> Infallible {
    let mut after = Bound::Included(ObjectId(draw % disk.shelf.last_id().0.max(1)));
    let mut owed = period.mul_f64(LONGEST_PAUSE_SHARE);
    loop {
        if owed >= SHORTEST_PAUSE {
            sleep(std::mem::take(&mut owed)).await;
        }
        disk.until_in_service().await;
        let Some(header) = disk.shelf.list((after, Bound::Unbounded), 1).pop() else {
            (after, owed) = (Bound::Unbounded, SHORTEST_PAUSE.max(period.mul_f64(LONGEST_PAUSE_SHARE)));
            continue;
        };
        if let Err(error) = disk.verify(header).await {
            tracing::warn!(%error, "can't scrub a shard");
        }
        let share = header.stored_bytes() as f64 / disk.shelf.used_bytes().max(1) as f64;
        owed += period.mul_f64(share.min(LONGEST_PAUSE_SHARE));
        after = Bound::Excluded(header.object.id);
    }
}
