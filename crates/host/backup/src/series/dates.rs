//! A date is the only change in a name that is forgiven. Any other number may tell two things apart.

use cairn_core::Timestamp;
use jiff::{
    civil::{Date, Time},
    tz::TimeZone,
};

/// Allows for any time zone, and for a dump that is saved the morning after.
const NEAR_SECONDS: u64 = 3 * 86_400;
/// Allows for a monthly dump.
const RECENT_SECONDS: u64 = 35 * 86_400;
/// How long before a run, and after it, a bare number may claim that the run's time of day was read.
const CLAIMED_SECONDS: std::ops::RangeInclusive<i64> = -60..=600;

/// `text` with a NUL in place of each date, such as `2027-01-05`, `20270105T0230` or seconds since 1970. With `near`,
/// only a date close to that counts: an archive of old days is no job that recurs.
/// A bare number after it, as in `2027-01-05-1001`, may be an account's, and counts only if it is the time that `near` is.
pub fn undated(text: &[u8], near: Option<Timestamp>) -> Vec<u8> {
    let is_near = |seconds: u64| near.is_none_or(|near| seconds.abs_diff(near.0 / 1000) <= NEAR_SECONDS);
    without(text, is_near, |time| near.is_none_or(|near| is_time_of(time, near)))
}

/// Whether `text` has a date of the last month or so.
pub fn has_recent_date(text: &[u8], now: Timestamp) -> bool {
    without(text, |seconds| seconds.abs_diff(now.0 / 1000) <= RECENT_SECONDS, |_| true) != text
}

/// In UTC, or in the host's time zone.
fn is_time_of(time: Time, run: Timestamp) -> bool {
    let Ok(run) = jiff::Timestamp::from_second((run.0 / 1000) as i64) else { return false };
    [TimeZone::UTC, TimeZone::system()].into_iter().any(|zone| {
        let ago = zone.to_datetime(run).time().duration_since(time).as_secs();
        [ago, ago + 86_400, ago - 86_400].iter().any(|ago| CLAIMED_SECONDS.contains(ago))
    })
}

fn without(mut text: &[u8], is_near: impl Fn(u64) -> bool, is_time: impl Fn(Time) -> bool) -> Vec<u8> {
    let mut left = Vec::with_capacity(text.len());
    while let [first, rest @ ..] = text {
        let starts_a_number = first.is_ascii_digit() && !left.last().is_some_and(u8::is_ascii_digit);
        let found =
            starts_a_number.then(|| date(text, &is_time)).flatten().filter(|&(seconds, _)| is_near(seconds));
        left.push(if found.is_some() { 0 } else { *first });
        text = found.map_or(rest, |(_, after)| after);
    }
    left
}

/// The seconds since 1970 of the date that `text` begins with, and what follows that and its time of day.
fn date<'t>(text: &'t [u8], is_time: &dyn Fn(Time) -> bool) -> Option<(u64, &'t [u8])> {
    let ends = |rest: &[u8]| !rest.first().is_some_and(u8::is_ascii_digit);
    let calendar = || {
        let (year, rest) = number(text, b"", 4, 1970..2200)?;
        let (month, rest) = number(rest, b"-_./", 2, 1..13)?;
        let (day, rest) = number(rest, b"-_./", 2, 1..32)?;
        let midnight = Date::new(year as i16, month as i8, day as i8).ok()?.to_zoned(TimeZone::UTC).ok()?;
        let hour = number(rest, b"T-_. ", 2, 0..24);
        let minute = hour.and_then(|(_, rest)| number(rest, b":-_.", 2, 0..60));
        let second = minute.and_then(|(_, rest)| number(rest, b":-_.", 2, 0..61));
        let is_bare = matches!(rest, [b'-' | b'_' | b'.' | b' ', _, _, b'0'..=b'9', ..]);
        let counts = hour.zip(minute).is_some_and(|((hour, _), (minute, _))| {
            !is_bare || is_time(jiff::civil::time(hour as i8, minute as i8, 0, 0))
        });
        let times = second.into_iter().chain(minute).filter(|_| counts).map(|(_, rest)| rest);
        Some((midnight.timestamp().as_second() as u64, times.chain([rest]).find(|rest| ends(rest))?))
    };
    number(text, b"", 10, 1_500_000_000..2_000_000_000).filter(|(_, rest)| ends(rest)).or_else(calendar)
}

/// One of `separators` may come first.
fn number<'t>(
    text: &'t [u8],
    separators: &[u8],
    digits: usize,
    range: std::ops::Range<u64>,
) -> Option<(u64, &'t [u8])> {
    let start = usize::from(separators.contains(text.first()?));
    let (digits, rest) = text[start..].split_at_checked(digits)?;
    let value = digits
        .iter()
        .try_fold(0, |value, &digit| Some(value * 10 + u64::from(char::from(digit).to_digit(10)?)))?;
    range.contains(&value).then_some((value, rest))
}
