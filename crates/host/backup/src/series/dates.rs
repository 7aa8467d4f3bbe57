//! A date is the only change in a name that is forgiven. Any other number may tell two things apart.

use cairn_core::Timestamp;
use jiff::{civil::Date, tz::TimeZone};

/// Allows for any time zone, and for a dump that is saved the morning after.
const NEAR_SECONDS: u64 = 3 * 86_400;

/// `text` with a NUL in place of each date, such as `2027-01-05`, `20270105T0230` or seconds since 1970. With `near`,
/// only a date close to that counts: an archive of old days is no job that recurs.
pub fn undated(mut text: &[u8], near: Option<Timestamp>) -> Vec<u8> {
    let is_near = |seconds: u64| near.is_none_or(|near| seconds.abs_diff(near.0 / 1000) <= NEAR_SECONDS);
    let mut left = Vec::with_capacity(text.len());
    while let [first, rest @ ..] = text {
        let starts_a_number = first.is_ascii_digit() && !left.last().is_some_and(u8::is_ascii_digit);
        let found = starts_a_number.then(|| date(text)).flatten().filter(|&(seconds, _)| is_near(seconds));
        left.push(if found.is_some() { 0 } else { *first });
        text = found.map_or(rest, |(_, after)| after);
    }
    left
}

/// The seconds since 1970 of the date that `text` begins with, and what follows that and its time of day.
fn date(text: &[u8]) -> Option<(u64, &[u8])> {
    let ends = |rest: &[u8]| !rest.first().is_some_and(u8::is_ascii_digit);
    let calendar = || {
        let (year, rest) = number(text, b"", 4, 1970..2200)?;
        let (month, rest) = number(rest, b"-_./", 2, 1..13)?;
        let (day, rest) = number(rest, b"-_./", 2, 1..32)?;
        let midnight = Date::new(year as i16, month as i8, day as i8).ok()?.to_zoned(TimeZone::UTC).ok()?;
        let minute = number(rest, b"T-_. ", 2, 0..24).and_then(|(_, rest)| number(rest, b":-_.", 2, 0..60));
        let second = minute.and_then(|(_, rest)| number(rest, b":-_.", 2, 0..61));
        let times = second.into_iter().chain(minute).map(|(_, rest)| rest);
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
