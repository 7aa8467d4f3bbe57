//! Bounds the snapshots of a database's log, of which a host makes one each minute. Each holds all that its parent had,
//! unless it names that as spared. So the earlier ones only guard against a host that lies. That host can destroy less than an hour of its log.
//!
//! This needs no policy. A recovery or a fill may list more of these snapshots again, and the series' next commit thins them.

use cairn_core::{HostId, Level, SourceId, Timestamp};

use super::Ledger;

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
/// A restore that has just read the list may be about to pin one of these.
const NEWEST: usize = 3;

impl Ledger {
    /// The first snapshot of each hour stays for a day, as does one that the next doesn't carry on, and the first of each day
    /// stays for the daily floor. Those then go to the trash,
    /// where the lock covers them. The others are dropped at once, since the trash of a fleet would have no room for them.
    pub(super) fn thin_log(&mut self, time: Timestamp, host: HostId, source: SourceId) {
        if self.level() < Level::EIGHTH {
            return;
        }
        let series = self.snapshots.series(host, source);
        let logs = Vec::from_iter(series.filter(|it| it.public().is_log && !it.record.is_import()));
        let (mut dropped, mut forgotten, mut before) = (Vec::new(), Vec::new(), None);
        for [snapshot, next] in logs.array_windows().take(logs.len().saturating_sub(NEWEST)) {
            let is_carried = next.public().comparison.is_some_and(|it| {
                it.with == snapshot.record.writer && !it.spared.contains(&snapshot.lasting_id())
            });
            let (date, before) = (snapshot.record.time.0, before.replace(snapshot.record.time.0));
            let is_first_of = |period| before.is_none_or(|before: u64| before / period != date / period);
            let days = if is_first_of(DAY_MS) { self.keeping.daily_floor().max(1) } else { 1 };
            if self.holds().on(snapshot).is_some() {
                continue;
            }
            if is_carried && !is_first_of(HOUR_MS) {
                dropped.push(snapshot.id);
            } else if time.0.abs_diff(date) > u64::from(days) * DAY_MS {
                forgotten.push(snapshot.id);
            }
        }
        self.forget(time, &forgotten).expect("none of them is on hold");
        // They get no tombstones, or a fleet's logs would push out all others within the hour.
        for id in dropped {
            if let Some(snapshot) = self.snapshots.unlist(id) {
                self.snapshots.pinned.insert(id, (snapshot, self.position));
            }
        }
        self.release_snapshots();
    }
}
