//! Keeps the peaks of shrinking paths from filling a host's room for records, which would have its backups refused.
//!
//! Nobody has asked for those snapshots, so they give way. Each series names its peaks in the order of their worth, and all
//! series of a crowded host keep the same number of theirs.

use std::time::Duration;

use cairn_core::Timestamp;
use cairn_ledger::{Retention, Snapshot, Wholeness};

use super::Verdict;

/// Room is left for the backups until expiry runs again, and for this long at least.
const BETWEEN_EXPIRIES: Duration = Duration::from_secs(86_400);

/// Otherwise the host keeps all its peaks, so its series can be judged one by one.
pub fn is_crowded(used_bytes: u64, room_bytes: u64) -> bool {
    used_bytes > room_bytes / 2
}

/// `snapshots` are one host's. `judge` gives their verdicts if each series keeps at most so many peaks.
pub fn with_peaks_that_fit(
    retention: &Retention,
    snapshots: &[(Snapshot, Wholeness)],
    now: Timestamp,
    judge: impl Fn(usize) -> Vec<Verdict>,
) -> Vec<Verdict> {
    let all = || snapshots.iter().map(|(snapshot, _)| snapshot);
    let room_bytes = retention.room_for_records(snapshots[0].0.host);
    if !is_crowded(all().map(Snapshot::bytes_of_record).sum(), room_bytes) {
        return judge(usize::MAX);
    }
    let period = retention.expires_every.unwrap_or_default().max(BETWEEN_EXPIRIES);
    let recent = all().filter(|it| now.since(it.record.time) < period);
    let spare_bytes = recent.map(Snapshot::bytes_of_record).sum::<u64>().max(room_bytes / 4);
    let fits = |&most_peaks: &usize| {
        let kept = judge(most_peaks).into_iter().filter(|verdict| !verdict.reasons.is_empty());
        kept.map(|verdict| verdict.snapshot.bytes_of_record()).sum::<u64>() + spare_bytes <= room_bytes
    };
    let named = all().filter_map(|it| Some(it.public().comparison?.declines.len())).max().unwrap_or(0);
    judge(Vec::from_iter(1..=named).partition_point(fits))
}
