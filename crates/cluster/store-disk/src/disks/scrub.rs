//! Reading every shard of a disk now and then, so that rot is found while it can still be mended.

use std::{convert::Infallible, time::Duration};

use cairn_core::{ObjectKind, ObjectRef};
use cairn_store_client::ShardHeader;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep},
};

use super::LoadedDisk;
use crate::shard_store::Lap;

/// The longest pause for one shard, as a share of the period. A young store may grow much during a longer one.
const LONGEST_PAUSE_SHARE: f64 = 1.0 / 1000.0;
/// Pauses are saved up to this length, so that small shards don't each cost a timer.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// The most that one read covers. A spinning disk takes a sixth of a second for it, which a backup may have to wait.
const STRETCH_BYTES: u64 = 32 << 20;
/// How often the cursor is saved. Nor does a read cover more than is due in this time.
const SAVE_EVERY: Duration = Duration::from_secs(20 * 60);

/// A pack whose shards may never have been compared, and where to say whether that is now done or needless.
pub type Unproved = (ObjectRef, oneshot::Sender<bool>);

/// It waits for `unproved` to judge the packs that it meets for the first time. One that can't be is met anew in the next lap.
pub async fn scrub(disk: &LoadedDisk, period: Duration, unproved: mpsc::Sender<Unproved>) -> Infallible {
    let rest = SHORTEST_PAUSE.max(period.mul_f64(LONGEST_PAUSE_SHARE));
    sleep(rest.min(SAVE_EVERY)).await;
    let (mut lap, mut saved_at) = (Lap::resume(disk.shard_store.clone()).await, Instant::now());
    let mut owed = Duration::ZERO;
    loop {
        disk.until_in_service().await;
        let (began, used_bytes) = (Instant::now(), disk.shard_store.used_bytes().max(1) as f64);
        let due_bytes = (used_bytes * SAVE_EVERY.div_duration_f64(period)) as u64;
        match lap.next(due_bytes.min(STRETCH_BYTES)) {
            None => owed = rest,
            Some(stretch) if stretch.bytes() == 0 => tokio::task::yield_now().await,
            Some(stretch) => {
                let share = |header: ShardHeader| {
                    (header.stored_bytes() as f64 / used_bytes).min(LONGEST_PAUSE_SHARE)
                };
                owed += period.mul_f64(stretch.headers().map(share).sum());
                let is_new_pack =
                    |header: &ShardHeader| header.kind == ObjectKind::Pack && lap.is_new(&stretch);
                let new_packs = Vec::from_iter(stretch.headers().filter(is_new_pack));
                let volume = stretch.volume_number();
                if let Err(error) = disk.verify_all(stretch).await {
                    tracing::warn!(%error, "can't scrub a shard");
                }
                for header in new_packs {
                    let (reply, is_proved) = oneshot::channel();
                    let _ = unproved.send((header.object, reply)).await;
                    if is_proved.await != Ok(true) {
                        lap.keep_new(volume);
                    }
                }
                owed = owed.saturating_sub(began.elapsed());
                if saved_at.elapsed() + owed >= SAVE_EVERY && disk.is_in_service() {
                    lap.save().await;
                    saved_at = Instant::now();
                }
            }
        }
        if owed >= SHORTEST_PAUSE {
            sleep(std::mem::take(&mut owed)).await;
        }
    }
}
