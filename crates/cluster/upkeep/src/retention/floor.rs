//! Keeps the first snapshot of each of the last days, whatever the rules say. No I/O.
//!
//! Every rule keeps the *last* snapshot of a period, which whoever has broken into a host can replace with one more backup. The
//! first of a day can't be replaced, since the cluster dates the snapshots.

use cairn_core::{SnapshotId, Timestamp};
use cairn_ledger::Rules;

use super::{
    rules::{self, Dated, Reason},
    selections::Selections,
};

/// Out of one series' `history`, oldest first. Today is one of the `days`. If a day's first is damaged, incomplete or in doubt, its first
/// sound one stays too. A host chooses its imports' dates, so those don't count.
///
/// Where the dates go back, nothing tells which of them are wrong. So each stretch of one day's dates keeps its first.
pub fn keep(days: u32, rules: &Rules, history: &[Dated], now: Timestamp) -> Vec<SnapshotId> {
    let Some(zone) = rules::time_zone(rules.time_zone.as_deref()).filter(|_| days > 0) else {
        return Vec::new();
    };
    let day = |snapshot: &Dated| Reason::Daily.period(snapshot, &zone);
    let today = day(&Dated { time: now, ..Dated::default() });
    let mut recent = Vec::from_iter(history.iter().filter(|it| !it.is_import()));
    recent.retain(|snapshot| !snapshot.is_in_future(now) && today - day(snapshot) < days.into());
    let days = Vec::from_iter(recent.iter().map(|snapshot| day(snapshot)));
    let firsts = Selections::of(&recent).pick(|places| {
        let firsts = places.chunk_by(|&a, &b| days[a] == days[b]).flat_map(|of_a_day| {
            let whole = || of_a_day.iter().filter(|&&at| !recent[at].is_damaged);
            let is_sound = |&&at: &&usize| !recent[at].is_flawed && recent[at].doubt.is_none();
            // Damage may pass, and may have hit only one file.
            [of_a_day.first(), of_a_day.iter().find(is_sound), whole().next(), whole().find(is_sound)]
        });
        firsts.flatten().copied().collect()
    });
    firsts.into_iter().map(|at| recent[at].id).collect()
}

#[cfg(test)]
mod tests {
    use cairn_format::series::Comparison;

    use super::*;

    fn at(hour: u64) -> Dated {
        Dated { id: SnapshotId(hour), time: Timestamp(hour * 3_600_000), ..Dated::default() }
    }

    fn kept(days: u32, zone: &str, history: &[Dated]) -> Vec<u64> {
        let rules = Rules { time_zone: Some(zone.into()), ..Rules::default() };
        let mut kept = Vec::from_iter(keep(days, &rules, history, at(239).time).iter().map(|id| id.0));
        kept.dedup();
        kept
    }

    #[test]
    fn the_first_of_each_recent_day_stays_however_many_follow_it() {
        let hourly = Vec::from_iter((0..240).map(at));
        assert_eq!(kept(7, "UTC", &hourly), [72, 96, 120, 144, 168, 192, 216]);
        assert_eq!(kept(2, "America/Lima", &hourly), [197, 221]);
        assert_eq!(kept(7, "UTC", &hourly[..100]), [72, 96]);
        assert_eq!(kept(0, "UTC", &hourly), [0; 0]);
    }

    #[test]
    fn no_import_and_no_damaged_or_flawed_snapshot_takes_the_place_of_a_days_first() {
        let mut history = Vec::from_iter((216..222).map(at));
        history[0].comparison = Some(Comparison { is_import: true, ..Comparison::default() });
        (history[1].is_damaged, history[2].is_flawed, history[3].is_flawed) = (true, true, true);
        assert_eq!(kept(7, "UTC", &history), [217, 218, 220]);
    }

    #[test]
    fn no_date_of_one_more_snapshot_costs_a_day_its_first() {
        let hourly = Vec::from_iter((0..240).map(at));
        for hour in 0..400 {
            let mut history = hourly.clone();
            history.insert(100, Dated { id: SnapshotId(1000), ..at(hour) });
            let kept = kept(7, "UTC", &history);
            assert!((72..240).step_by(24).all(|first| kept.contains(&first)), "hour {hour}: {kept:?}");
            assert!(kept.len() <= 10 && (hour < 240 || !kept.contains(&1000)), "hour {hour}: {kept:?}");
        }
    }
}
