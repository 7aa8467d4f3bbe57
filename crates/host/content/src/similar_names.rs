//! Names that look like each other's successors. They only suggest what to compare new data with, so that less is read and
//! sent, and which dumps of 0.4.0 may make a job mixed. They never decide a series or a loss, and let nothing expire.

use std::ops::Range;

/// What stays the same in a name that holds a date or a number.
pub fn without_digits(name: &[u8]) -> impl Iterator<Item = &u8> {
    name.iter().filter(|byte| !byte.is_ascii_digit())
}

/// `text` with a NUL in place of each date, such as `2027-01-05`, `20270105T0230` or seconds since 1970.
pub fn undated(mut text: &[u8]) -> Vec<u8> {
    let mut left = Vec::with_capacity(text.len());
    while let [first, rest @ ..] = text {
        let after = after_date(text).filter(|_| !left.last().is_some_and(u8::is_ascii_digit));
        left.push(if after.is_some() { 0 } else { *first });
        text = after.unwrap_or(rest);
    }
    left
}

/// What follows the date that `text` begins with, and its time of day.
fn after_date(text: &[u8]) -> Option<&[u8]> {
    let ends = |rest: &&[u8]| !rest.first().is_some_and(u8::is_ascii_digit);
    let calendar = || {
        let year = after_number(text, b"", 4, 1970..2200)?;
        let month = after_number(year, b"-_./", 2, 1..13)?;
        let day = after_number(month, b"-_./", 2, 1..32)?;
        let hour = after_number(day, b"T-_. ", 2, 0..24);
        let minute = hour.and_then(|rest| after_number(rest, b":-_.", 2, 0..60));
        let second = minute.and_then(|rest| after_number(rest, b":-_.", 2, 0..61));
        second.into_iter().chain(minute).chain([day]).find(ends)
    };
    after_number(text, b"", 10, 1_500_000_000..2_000_000_000).filter(ends).or_else(calendar)
}

/// One of `separators` may come first.
fn after_number<'t>(text: &'t [u8], separators: &[u8], digits: usize, range: Range<u64>) -> Option<&'t [u8]> {
    let start = usize::from(separators.contains(text.first()?));
    let (digits, rest) = text[start..].split_at_checked(digits)?;
    let value = digits
        .iter()
        .try_fold(0, |value, &digit| Some(value * 10 + u64::from(char::from(digit).to_digit(10)?)))?;
    range.contains(&value).then_some(rest)
}

#[test]
fn dates_are_left_out_and_other_numbers_stay() {
    for date in ["2027-01-04", "20270103", "2027/01/05", "2027-01-04T02:00:59", "202701040200", "1799028000"]
    {
        assert_eq!(undated(format!("db1-{date}.sql").as_bytes()), b"db1-\0.sql");
    }
    for other in ["vm101", "120270104", "202701049", "2027-13-04", "2027-01"] {
        assert_eq!(undated(other.as_bytes()), other.as_bytes());
    }
}
