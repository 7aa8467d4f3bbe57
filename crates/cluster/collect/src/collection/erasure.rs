//! When a pack must be rewritten for the sake of erasure, however little space that frees. No I/O.

use std::time::Duration;

use cairn_core::{ObjectId, Timestamp};
use serde::{Deserialize, Serialize};

use super::victims::{Candidate, Condition};

const DAY: Duration = Duration::from_secs(24 * 3600);
/// No chunk stays for longer than this after its last snapshot has gone. `docs/reference/collection.md` promises it.
const ERASE_WITHIN: Duration = DAY.saturating_mul(30);
/// For the sake of erasure, a day's rounds should copy at most this share of the live data. In a steady state they copy less.
const DAILY_DIVISOR: u64 = 20;
/// So little that no worker needs to spread it over several days.
const LEAST_DAILY_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Erasure {
    pub now: Timestamp,
    /// How long after it was first seen garbage is due.
    wait: Duration,
    /// Between two rounds, and at least a day.
    interval: Duration,
}

impl Erasure {
    /// Garbage may be one `interval` old when a round first sees it, may fall due just after another, and may be pinned
    /// in a third. Half a day more lets the last round end. Rounds that aren't scheduled are taken to be daily.
    pub fn new(now: Timestamp, interval: Option<Duration>, is_purge: bool) -> Self {
        let interval = interval.unwrap_or(DAY).max(DAY);
        let slack = interval.saturating_mul(3).saturating_add(DAY / 2);
        Self {
            now,
            wait: if is_purge { Duration::ZERO } else { ERASE_WITHIN.saturating_sub(slack) },
            interval,
        }
    }

    /// For a pack with garbage, which an earlier round may have `seen`. A date far ahead came from wrong clocks, so
    /// the garbage may be of any age.
    pub fn is_due(&self, seen: Option<Timestamp>) -> bool {
        let seen = seen.unwrap_or(self.now);
        self.now.since(seen) >= self.wait || seen.since(self.now) > DAY
    }

    /// Makes packs due early, the next in line first, as far as later rounds would otherwise have too much to copy. All of a
    /// store's old garbage gets one date at an upgrade or a recovery, and so does that of many snapshots forgotten at once.
    pub fn spread(
        &self,
        packs: &mut [Candidate],
        live_bytes: u64,
        seen: impl Fn(ObjectId) -> Option<Timestamp>,
    ) {
        let daily_bytes = (live_bytes / DAILY_DIVISOR).max(LEAST_DAILY_BYTES);
        let round_bytes = (daily_bytes as f64 * self.interval.div_duration_f64(DAY)) as u64;
        let waiting = packs.iter_mut().filter(|pack| !pack.is_due && pack.condition != Condition::Lost);
        let rounds_left = |seen| {
            self.wait.saturating_sub(self.now.since(seen)).div_duration_f64(self.interval).ceil() as u64
        };
        let mut line: Vec<_> =
            waiting.filter_map(|pack| Some((rounds_left(seen(pack.pack.id)?), pack))).collect();
        line.sort_unstable_by_key(|(rounds, pack)| (*rounds, pack.pack.id));
        let (mut owed_bytes, mut excess_bytes) = (0, 0);
        for (rounds, pack) in &line {
            owed_bytes += pack.live_bytes;
            excess_bytes = excess_bytes.max(owed_bytes.saturating_sub(rounds.saturating_mul(round_bytes)));
        }
        for (_, pack) in line {
            pack.is_due = excess_bytes > 0;
            excess_bytes = excess_bytes.saturating_sub(pack.live_bytes);
        }
    }
}

#[test]
fn garbage_goes_within_thirty_days_at_any_interval_and_no_sooner_than_that_needs() {
    let day = |number: u32| Timestamp((DAY * number).as_millis() as u64);
    for interval in 1..=29 {
        // The snapshot goes just after the round of day 0, so the next is the first to see its chunks as garbage.
        let is_due = |now| Erasure::new(day(now), Some(DAY * interval), false).is_due(Some(day(interval)));
        let erased = (1..).map(|round| round * interval).find(|&now| is_due(now)).unwrap();
        assert!(
            (erased + interval < 30 || erased == interval) && erased + 2 * interval >= 29,
            "on day {erased}, with a round every {interval}"
        );
    }
    assert!(Erasure::new(day(0), None, true).is_due(None));
    assert!(Erasure::new(day(0), None, false).is_due(Some(day(365))));
}

#[test]
fn garbage_of_one_date_is_rewritten_over_many_nights_and_a_little_is_left_until_its_last() {
    use cairn_core::{Code, GroupId, HostId, ObjectRef};
    let nightly_counts = |dirty: u64| {
        let pack = |id| Candidate {
            pack: ObjectRef { id: ObjectId(id), group: GroupId(0), len: 1 << 30 },
            host: HostId(1),
            code: Code { data: 4, parity: 2 },
            condition: Condition::Sound,
            live_bytes: 1 << 30,
            current_bytes: 0,
            is_due: false,
        };
        let mut packs: Vec<_> = (0..dirty).map(pack).collect();
        let night = |number: u32| {
            let erasure = Erasure::new(Timestamp((DAY * number).as_millis() as u64), None, false);
            packs.iter_mut().for_each(|pack| pack.is_due = erasure.is_due(Some(Timestamp(0))));
            erasure.spread(&mut packs, 1000 << 30, |_| Some(Timestamp(0)));
            packs.extract_if(.., |pack| pack.is_due).count()
        };
        (0..=27).map(night).collect::<Vec<_>>()
    };
    assert_eq!(nightly_counts(1000), [vec![0; 8], vec![50; 20]].concat());
    assert_eq!(nightly_counts(40), [vec![0; 27], vec![40]].concat());
}
