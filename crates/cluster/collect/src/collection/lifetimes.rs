//! When each marked chunk is likely to die, so that survivors which die together share packs. A pack that mixes them begins
//! to spoil on the next night, and is soon copied again.
//!
//! A chunk that only older snapshots need dies with the last of them to expire. The first mark finds that at no extra walk:
//! it takes the snapshots in falling order of expiry, the newest of each series first, and gives each lot a layer of marks.
//! The result is advice, and nothing is freed on its word.

use std::{sync::Arc, time::Duration};

use cairn_core::{ChunkId, Result, SnapshotId, Timestamp};
use cairn_ledger::{Ledger, Retention, Scope, View};
use cairn_mark::{LAYERS, Share, Step};
use cairn_upkeep::retention::{self, Reason, Verdict};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::job::Collection;

pub const LAST_LAYER: usize = LAYERS - 1;
/// How many days a snapshot must have left to be in the layers after the first. Monthly snapshots get one each.
const LEAST_DAYS_LEFT: [u64; LAYERS - 2] = [332, 302, 272, 242, 212, 182, 152, 122, 92, 62, 32, 16, 8, 4];
const DAY: Duration = Duration::from_secs(24 * 3600);

pub type Roots = Vec<(SnapshotId, ChunkId)>;

/// The roots to walk from for each layer. The last has them all, so that none is missed whatever the others hold.
pub fn roots_by_layer(ledger: &Ledger, view: &View, now: Timestamp) -> Vec<Roots> {
    let (snapshots, policy) = (ledger.snapshots(), &ledger.retention());
    let listed = || snapshots.iter().filter(|snapshot| snapshot.committed <= view.position);
    let mut layers = FxHashMap::default();
    if policy.can_expire() {
        let judged = listed().map(|snapshot| (snapshot.clone(), snapshots.wholeness(&snapshot))).collect();
        for verdict in retention::plan(policy, judged, now) {
            let days = days_left(policy, &verdict, now);
            layers.insert(verdict.snapshot.id, 1 + LEAST_DAYS_LEFT.partition_point(|&least| days < least));
        }
    }
    let newest: FxHashMap<_, _> =
        listed().map(|snapshot| ((snapshot.host, snapshot.record.source), snapshot.id)).collect();
    layers.extend(newest.into_values().map(|id| (id, 0)));
    let mut roots = vec![Roots::new(); LAYERS];
    for root in &view.roots {
        roots[layers.get(&root.0).copied().unwrap_or(LAST_LAYER)].push(*root);
    }
    roots[LAST_LAYER].clone_from(&view.roots);
    roots
}

/// If its series goes on with a backup a day.
fn days_left(retention: &Retention, verdict: &Verdict, now: Timestamp) -> u64 {
    let policy = retention.rules_for(Scope::Job(verdict.snapshot.host, verdict.snapshot.record.source));
    let days_kept = verdict.reasons.iter().map(|reason| match reason {
        Reason::Last | Reason::Pace => u64::from(policy.keep_last),
        Reason::Daily => policy.keep_daily.into(),
        Reason::Weekly => u64::from(policy.keep_weekly) * 7,
        Reason::Monthly => u64::from(policy.keep_monthly) * 30,
        Reason::Hourly => policy.keep_hourly.div_ceil(24).into(),
        Reason::Yearly => u64::from(policy.keep_yearly) * 365,
        Reason::Within => policy.keep_within.as_secs() / DAY.as_secs(),
        Reason::Parent => 0,
        Reason::Floor => retention.daily_floor.into(),
        Reason::OnHold | Reason::NoRule | Reason::Mixed | Reason::Unproven => u64::MAX,
        Reason::Loss
        | Reason::Fullest
        | Reason::Held
        | Reason::Peak
        | Reason::Overlap
        | Reason::Sound
        | Reason::Place => 30,
    });
    days_kept
        .max()
        .unwrap_or(0)
        .saturating_sub(now.since(verdict.snapshot.record.time).as_secs() / DAY.as_secs())
}

/// Comes after a layer's roots have been walked.
#[derive(Serialize, Deserialize)]
pub struct EndLayer(pub usize);

impl Step<Collection> for EndLayer {
    const NAME: &'static str = "put its marks away";
    type Report = ();

    async fn run(self, share: Arc<Share<Collection>>) -> Result<()> {
        share.compute(move |share| share.absorb_new_marks_into(self.0)).await
    }
}
