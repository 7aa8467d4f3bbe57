//! The times at which a job may run, and must stop.

use std::{str::FromStr, time::Duration};

use cairn_core::{Error, error};
use jiff::{Timestamp, ToSpan, Zoned, civil, tz::TimeZone};

/// The clock is read this often, since it can be set, and a timer doesn't count the time that a machine sleeps.
const GLANCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub enum StopTime {
    /// The next time that the local clock shows this.
    Daily(civil::Time),
    Once(Timestamp),
}

impl FromStr for StopTime {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let local = || text.parse::<civil::DateTime>()?.to_zoned(TimeZone::system());
        match text.parse().or_else(|_| local().map(|time| time.timestamp())) {
            Ok(instant) => Ok(Self::Once(instant)),
            Err(_) => time_of_day(text).map(Self::Daily),
        }
    }
}

fn time_of_day(text: &str) -> Result<civil::Time, String> {
    let parse = |format| civil::Time::strptime(format, text.trim());
    parse("%H:%M").or_else(|_| parse("%H:%M:%S")).map_err(|_| "write a time of day such as 06:30".into())
}

impl StopTime {
    pub fn after(self, now: &Zoned) -> Timestamp {
        match self {
            Self::Once(instant) => instant,
            Self::Daily(time) => {
                let on = |days: i32| {
                    let time =
                        now.time_zone().to_ambiguous_timestamp((now.date() + days.days()).to_datetime(time));
                    // When the clocks go back, they show it twice.
                    [time.compatible(), time.later()]
                };
                let mut times = (0..3).flat_map(on).flatten();
                times.find(|time| *time > now.timestamp()).unwrap_or(Timestamp::MAX)
            }
        }
    }
}

/// The part of each day in which a job may run.
#[derive(Clone, Copy, Debug)]
pub struct Hours {
    pub start: civil::Time,
    pub end: civil::Time,
}

impl FromStr for Hours {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse =
            |(start, end)| Some(Self { start: time_of_day(start).ok()?, end: time_of_day(end).ok()? });
        let hours =
            text.split_once(['-', '\u{2013}']).and_then(parse).filter(|hours| hours.start != hours.end);
        hours.ok_or_else(|| "write two different times of day, such as 22:00-06:00".into())
    }
}

impl Hours {
    pub fn contain(self, time: civil::Time) -> bool {
        let Self { start, end } = self;
        if start < end { (start..end).contains(&time) } else { !(end..start).contains(&time) }
    }
}

/// Gives the reason to stop, once `signal` does or the `end` has come.
pub async fn stop_at(signal: impl Future<Output = Error>, end: Option<Timestamp>) -> Error {
    tokio::select! {
        cause = signal => cause,
        () = wait_until(end) => out_of_time(),
    }
}

/// How long a backup with these options may take, if that is limited.
pub(crate) fn time_left(options: &crate::Options) -> Option<Duration> {
    let now = Zoned::now();
    let end = options.share_ends.or_else(|| options.stop_at.map(|time| time.after(&now)))?;
    Some(now.timestamp().duration_until(end).try_into().unwrap_or_default())
}

fn out_of_time() -> Error {
    error!(OutOfTime, "stopped, as its time was up; the next backup carries on from here")
}

async fn wait_until(end: Option<Timestamp>) {
    let Some(end) = end else { return std::future::pending().await };
    while let Ok(left) = Duration::try_from(Timestamp::now().duration_until(end)) {
        tokio::time::sleep(left.min(GLANCE)).await;
    }
}

#[test]
fn a_time_of_day_is_its_next_occurrence_also_when_the_clocks_change() {
    let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
    let now = civil::date(2027, 3, 27).at(22, 0, 0, 0).to_zoned(zone).unwrap();
    let after = |text: &str| text.parse::<StopTime>().map(|time| time.after(&now).to_string());
    assert_eq!(after("23:30").unwrap(), "2027-03-27T22:30:00Z");
    assert_eq!(after("6:00").unwrap(), "2027-03-28T04:00:00Z");
    assert_eq!(after("02:30").unwrap(), "2027-03-28T01:30:00Z");
    assert_eq!(after("2027-04-01T00:00:00Z").unwrap(), "2027-04-01T00:00:00Z");
    let repeated = "2027-10-31T01:10:00Z".parse::<Timestamp>().unwrap().to_zoned(now.time_zone().clone());
    assert_eq!(
        StopTime::Daily(civil::time(2, 30, 0, 0)).after(&repeated).to_string(),
        "2027-10-31T01:30:00Z"
    );
    assert!(after("6pm").is_err() && after("25:00").is_err());
}

#[test]
fn hours_may_cross_midnight() {
    let open = |text: &str| {
        [0, 6, 12, 22]
            .map(|hour| text.parse::<Hours>().unwrap().contain(civil::Time::constant(hour, 0, 0, 0)))
    };
    assert_eq!(open("22:00-06:00"), [true, false, false, true]);
    assert_eq!(open("6:00 - 22:00"), [false, true, true, false]);
}
