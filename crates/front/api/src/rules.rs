//! Rules of retention, as requests change them and replies show them.

use std::time::Duration;

use cairn_core::{Result, error, escape};
use cairn_ledger::Rules;
use cairn_units as units;
use cairn_upkeep::retention;
use serde::{Serialize, Serializer};

/// `None` leaves a rule as it is, and zero turns it off. [`Rules`] says what each means.
#[derive(Clone, Default)]
pub struct RuleChanges {
    pub keep_last: Option<u32>,
    pub keep_hourly: Option<u32>,
    pub keep_daily: Option<u32>,
    pub keep_weekly: Option<u32>,
    pub keep_monthly: Option<u32>,
    pub keep_yearly: Option<u32>,
    pub keep_within: Option<Duration>,
    pub time_zone: Option<Zone>,
}

/// The IANA name of a time zone that this machine knows.
#[derive(Clone)]
pub struct Zone(String);

impl std::str::FromStr for Zone {
    type Err = cairn_core::Error;

    fn from_str(name: &str) -> Result<Self> {
        let name = retention::time_zone(Some(name)).and_then(|zone| Some(zone.iana_name()?.to_owned()));
        name.map(Self).ok_or_else(|| {
            error!(Invalid, "write a name such as UTC or Europe/Berlin; see `timedatectl list-timezones`")
        })
    }
}

impl RuleChanges {
    pub(crate) fn over(&self, rules: Rules) -> Rules {
        Rules {
            keep_last: self.keep_last.unwrap_or(rules.keep_last),
            keep_hourly: self.keep_hourly.unwrap_or(rules.keep_hourly),
            keep_daily: self.keep_daily.unwrap_or(rules.keep_daily),
            keep_weekly: self.keep_weekly.unwrap_or(rules.keep_weekly),
            keep_monthly: self.keep_monthly.unwrap_or(rules.keep_monthly),
            keep_yearly: self.keep_yearly.unwrap_or(rules.keep_yearly),
            keep_within: self.keep_within.unwrap_or(rules.keep_within),
            end_after: rules.end_after,
            time_zone: self.time_zone.clone().map(|zone| zone.0).or(rules.time_zone),
        }
    }
}

fn span(span: Duration) -> Option<String> {
    (!span.is_zero()).then(|| units::period(span))
}

pub(crate) fn serialize<S: Serializer>(rules: &Rules, serializer: S) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    struct Shown<'a> {
        keep_last: u32,
        keep_hourly: u32,
        keep_daily: u32,
        keep_weekly: u32,
        keep_monthly: u32,
        keep_yearly: u32,
        keep_within: Option<String>,
        end_after: Option<String>,
        time_zone: &'a str,
    }
    let Rules { keep_last, keep_hourly, keep_daily, keep_weekly, keep_monthly, keep_yearly, .. } = *rules;
    let (keep_within, end_after) = (span(rules.keep_within), span(rules.end_after));
    let time_zone = rules.time_zone.as_deref().unwrap_or("UTC");
    Shown {
        keep_last,
        keep_hourly,
        keep_daily,
        keep_weekly,
        keep_monthly,
        keep_yearly,
        keep_within,
        end_after,
        time_zone,
    }
    .serialize(serializer)
}

/// In words.
pub fn describe(rules: &Rules) -> String {
    let counts = retention::counts(rules).into_iter().filter(|&(_, count, _)| count > 0);
    let mut parts = Vec::from_iter(counts.map(|(reason, count, _)| format!("{count} {reason}")));
    parts.extend(span(rules.keep_within).map(|span| format!("all within {span}")));
    parts.extend(parts.is_empty().then(|| "every snapshot".into()));
    parts.extend(rules.time_zone.as_ref().map(|zone| format!("in {}", escape(zone))));
    parts.extend(span(rules.end_after).map(|span| format!("until a job has stopped for {span}")));
    parts.join(", ")
}
