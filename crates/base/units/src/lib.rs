//! Quantities and names as people type and read them.

use std::time::Duration;

use bytesize::ByteSize;
use cairn_core::Timestamp;

/// Longer than anything is kept, and short enough to add to any time.
const LONGEST_DURATION: Duration = Duration::from_secs(1000 * 366 * 86_400);
const SHORTEST_MONTH: Duration = Duration::from_secs(28 * 86_400);

/// For clap: `500ms`, `30s`, `10min`, `24h`, `6months`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    parse_duration_up_to(LONGEST_DURATION, text)
}

/// In restic `6m` is six months, and as six minutes it would keep or lock next to nothing. So a bare `m` is taken only
/// where `longest` rules months out.
pub fn parse_duration_up_to(longest: Duration, text: &str) -> Result<Duration, String> {
    if longest >= SHORTEST_MONTH && text.split(|letter: char| !letter.is_alphabetic()).any(|unit| unit == "m")
    {
        return Err("`m` could be minutes or months; write `min` or `months`".into());
    }
    match humantime::parse_duration(text) {
        Ok(duration) if duration <= longest => Ok(duration),
        Ok(_) => Err(format!("it may be at most {}", period(longest))),
        Err(_) => Err("write a duration such as 500ms, 30s, 10min or 24h".into()),
    }
}

/// For clap: `65536`, `64KiB`, `10MB`.
pub fn parse_bytes(text: &str) -> Result<u64, String> {
    text.parse().map(|ByteSize(bytes)| bytes).map_err(|_| "write a size such as 65536, 64KiB or 10MB".into())
}

/// For clap: a date, with or without a time of day. Without an offset or a zone it is local.
pub fn parse_past_date(text: &str) -> Result<Timestamp, String> {
    let local = || text.parse::<jiff::civil::DateTime>()?.to_zoned(jiff::tz::TimeZone::system());
    let zoned = || if text.contains('[') { text.parse() } else { local() };
    let date = text.parse().or_else(|_| zoned().map(|date| date.timestamp()));
    let date =
        date.map_err(|_| "write a date such as 2026-03-01T02:00:00Z, or '2026-03-01 02:00' in local time")?;
    if date > jiff::Timestamp::now() {
        return Err("that is in the future; check its time zone".into());
    }
    date.as_millisecond().try_into().map(Timestamp).map_err(|_| "that is before 1970".into())
}

/// Like [`parse_past_date`], for an upper bound. Lists show whole seconds, so without a fraction it is the second's end.
pub fn parse_last_moment(text: &str) -> Result<Timestamp, String> {
    parse_past_date(text)
        .map(|Timestamp(start)| Timestamp(start + if text.contains(['.', ',']) { 0 } else { 999 }))
}

/// For clap: a failure domain.
pub fn parse_domain(text: &str) -> cairn_core::Result<String> {
    cairn_core::check_domain(text).map(|()| text.into())
}

/// For clap: the name of a host or node.
pub fn parse_name(text: &str) -> cairn_core::Result<String> {
    cairn_core::check_name(text).map(|()| text.into())
}

/// In a form that [`parse_duration`] reads back.
pub fn duration(duration: Duration) -> String {
    let text = humantime::format_duration(duration).to_string();
    let spell = |part: &str| if part.ends_with('m') { format!("{part}in") } else { part.to_owned() };
    Vec::from_iter(text.split(' ').map(spell)).join(" ")
}

/// Rounded up to a second.
pub fn period(period: Duration) -> String {
    let seconds = period.as_secs().saturating_add((period.subsec_nanos() > 0).into());
    let (days, rest) = (seconds / 86_400, duration(Duration::from_secs(seconds % 86_400)));
    // The library would speak of months and years, which aren't whole days.
    match (days, seconds % 86_400) {
        (0, _) => rest,
        (_, 0) => format!("{days}d"),
        _ => format!("{days}d {rest}"),
    }
}

pub fn bytes(bytes: u64) -> String {
    ByteSize(bytes).display().iec().to_string()
}

/// RFC 3339 in UTC, for JSON.
pub fn rfc3339(time: Timestamp) -> String {
    instant(time).to_string()
}

/// In the local time zone, for people.
pub fn local_time(time: Timestamp) -> String {
    instant(time).to_zoned(jiff::tz::TimeZone::system()).strftime("%Y-%m-%d %H:%M:%S").to_string()
}

fn instant(time: Timestamp) -> jiff::Timestamp {
    let millis = i64::try_from(time.0).unwrap_or(i64::MAX);
    jiff::Timestamp::from_millisecond(millis).unwrap_or(jiff::Timestamp::MAX)
}

#[test]
fn no_duration_is_ambiguous_or_endless_and_what_is_shown_can_be_typed() {
    let (minute, day) = (Duration::from_secs(60), Duration::from_secs(86_400));
    for text in ["6m", "1h 6m", "1y6m", "18446744073709551615s", "584542046090y", "6", ""] {
        assert!(parse_duration(text).is_err(), "{text}");
    }
    assert_eq!(parse_duration_up_to(day, "6m"), Ok(6 * minute));
    assert!(parse_duration_up_to(day, "25h").is_err());
    for span in [6 * minute, 61 * minute, 40 * day + minute, minute + Duration::from_secs(1)] {
        assert_eq!([period(span), duration(span)].map(|text| parse_duration(&text)), [Ok(span), Ok(span)]);
    }
}

#[test]
fn an_upper_bound_covers_its_whole_second_and_heeds_a_named_zone() {
    assert_eq!(parse_last_moment("1970-01-01T00:00:05Z"), Ok(Timestamp(5999)));
    assert_eq!(parse_last_moment("1970-01-01T00:00:05.000Z"), Ok(Timestamp(5000)));
    assert_eq!(parse_past_date("1970-01-01T09:17[+09:17]"), Ok(Timestamp(0)));
    assert!(parse_past_date("2024-06-01T14:00[Nowhere/Atall]").is_err());
}
