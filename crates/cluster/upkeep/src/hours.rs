//! The hours in which scheduled collection may begin. No I/O.

use std::time::Duration;

use cairn_core::Timestamp;
use cairn_ledger::Hours;
use jiff::{civil::Time, tz::TimeZone};

const DAY_MINUTES: u16 = 24 * 60;
/// The length of hours that are given by their start. It outlasts an election, and the hour that is skipped in spring.
const USUAL_MINUTES: u16 = 120;
/// The clock is read this often, since it can be set, and the time zone changed.
const GLANCE: Duration = Duration::from_secs(20);

fn minute_of(time: Time) -> u16 {
    time.hour() as u16 * 60 + time.minute() as u16
}

/// `22:00` or `22:00-04:00`.
pub fn parse(text: &str) -> Option<Hours> {
    let minute = |text: &str| Time::strptime("%H:%M", text.trim()).ok().map(minute_of);
    let (from, until) = match text.split_once('-') {
        Some((from, until)) => (minute(from)?, minute(until)?),
        None => minute(text).map(|from| (from, (from + USUAL_MINUTES) % DAY_MINUTES))?,
    };
    (from != until).then_some(Hours { from, until })
}

pub fn describe(Hours { from, until }: Hours) -> String {
    format!("{:02}:{:02}-{:02}:{:02}", from / 60, from % 60, until / 60, until % 60)
}

/// How long to wait before asking again, or zero to begin. `elapsed` is the time since the last collection. An unknown
/// `zone` is UTC.
pub fn wait(
    hours: Hours,
    zone: Option<TimeZone>,
    now: Timestamp,
    every: Duration,
    elapsed: Duration,
) -> Duration {
    let now = jiff::Timestamp::from_millisecond(now.0 as i64).unwrap_or_default();
    let zone = zone.unwrap_or(TimeZone::UTC);
    let local = zone.to_datetime(now);
    let time = local.time();
    let since_start =
        |minute: u16| (i64::from(minute) - i64::from(hours.from)).rem_euclid(DAY_MINUTES.into()) as u64;
    if since_start(minute_of(time)) >= since_start(hours.until) {
        return GLANCE;
    }
    // What falls due before the hours next begin is done in these. Otherwise a daily collection would come a little later
    // each night, until it missed one.
    let by_the_clock = Duration::from_secs(since_start(minute_of(time)) * 60 + time.second() as u64);
    // An hour that comes twice in autumn began the first time.
    let opened = zone.to_timestamp(local.saturating_sub(by_the_clock)).unwrap_or(now);
    let open_for =
        Duration::try_from(now.duration_since(opened)).unwrap_or_default() + Duration::from_secs(1);
    let is_due_today = elapsed > open_for
        && (elapsed - open_for).saturating_add(Duration::from_mins(DAY_MINUTES.into())) > every;
    if is_due_today { Duration::ZERO } else { every.saturating_sub(elapsed).min(GLANCE) }
}

#[test]
fn collection_begins_in_its_hours_on_every_night_that_it_is_due() {
    let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
    // For 400 days from noon on 1 January 2027, with a leader that asks every seven minutes.
    let starts = |hours: &str, every_hours: u64| {
        let (hours, every) = (parse(hours).unwrap(), Duration::from_hours(every_hours));
        let (mut last, mut starts) = (Timestamp(0), Vec::new());
        for now in (0..400 * 1440).step_by(7).map(|minute| Timestamp(1_798_801_200_000 + minute * 60_000)) {
            if wait(hours, Some(zone.clone()), now, every, now.since(last)).is_zero() {
                starts
                    .push(zone.to_datetime(jiff::Timestamp::from_millisecond(now.0 as i64).unwrap()).hour());
                last = now;
            }
        }
        let count = starts.len();
        starts.sort_unstable();
        starts.dedup();
        (count, starts)
    };
    assert_eq!(starts("23:00", 24), (400, vec![23]));
    assert_eq!(starts("02:00", 24), (400, vec![2, 3]));
    assert_eq!(starts("22:00-04:00", 168), (58, vec![22]));
    assert_eq!(starts("22:00-04:00", 4), (800, vec![2, 3, 22]));
    assert!(["", "25:00", "6pm", "02:00-02:00", "02:00-"].iter().all(|text| parse(text).is_none()));
}
