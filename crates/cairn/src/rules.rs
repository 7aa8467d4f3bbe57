//! Rules of retention, as `cairn policy` and `cairn forget` take and show them.

use std::time::Duration;

use cairn_ledger::Rules;
use cairn_upkeep::retention;
use serde_json::{Value, json};

use crate::units;

/// A snapshot stays if any rule keeps it. Each job is counted apart.
#[derive(clap::Args)]
#[group(id = "rules")]
pub struct RuleArgs {
    /// Keep the last N snapshots
    #[arg(long, value_name = "N")]
    keep_last: Option<u32>,
    /// Keep the last snapshot of each of the last N hours that have one
    #[arg(long, value_name = "N")]
    keep_hourly: Option<u32>,
    /// Keep the last snapshot of each of the last N days that have one
    #[arg(long, value_name = "N")]
    keep_daily: Option<u32>,
    /// Keep the last snapshot of each of the last N weeks that have one
    #[arg(long, value_name = "N")]
    keep_weekly: Option<u32>,
    /// Keep the last snapshot of each of the last N months that have one
    #[arg(long, value_name = "N")]
    keep_monthly: Option<u32>,
    /// Keep the last snapshot of each of the last N years that have one
    #[arg(long, value_name = "N")]
    keep_yearly: Option<u32>,
    /// Keep all snapshots from this long before a job's newest, such as 14d
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    keep_within: Option<Duration>,
    /// Where days begin, such as Europe/Berlin [default: the policy's, or UTC]
    #[arg(long, value_name = "ZONE", value_parser = parse_zone)]
    time_zone: Option<String>,
}

fn parse_zone(name: &str) -> Result<String, &'static str> {
    let name = retention::time_zone(Some(name)).and_then(|zone| Some(zone.iana_name()?.to_owned()));
    name.ok_or("write a name such as UTC or Europe/Berlin; see `timedatectl list-timezones`")
}

impl RuleArgs {
    pub fn over(&self, rules: Rules) -> Rules {
        Rules {
            keep_last: self.keep_last.unwrap_or(rules.keep_last),
            keep_hourly: self.keep_hourly.unwrap_or(rules.keep_hourly),
            keep_daily: self.keep_daily.unwrap_or(rules.keep_daily),
            keep_weekly: self.keep_weekly.unwrap_or(rules.keep_weekly),
            keep_monthly: self.keep_monthly.unwrap_or(rules.keep_monthly),
            keep_yearly: self.keep_yearly.unwrap_or(rules.keep_yearly),
            keep_within: self.keep_within.unwrap_or(rules.keep_within),
            end_after: rules.end_after,
            time_zone: self.time_zone.clone().or(rules.time_zone),
        }
    }
}

fn span(span: Duration) -> Option<String> {
    (!span.is_zero()).then(|| units::period(span))
}

pub fn to_json(rules: &Rules) -> Value {
    let mut value = json!(rules);
    value["keep_within"] = json!(span(rules.keep_within));
    value["end_after"] = json!(span(rules.end_after));
    value["time_zone"] = json!(rules.time_zone.as_deref().unwrap_or("UTC"));
    value
}

pub fn describe(rules: &Rules) -> String {
    let counts = retention::counts(rules).into_iter().filter(|&(_, count, _)| count > 0);
    let mut parts = Vec::from_iter(counts.map(|(reason, count, _)| format!("{count} {reason}")));
    parts.extend(span(rules.keep_within).map(|span| format!("all within {span}")));
    parts.extend(parts.is_empty().then(|| "every snapshot".into()));
    parts.extend(rules.time_zone.as_ref().map(|zone| format!("in {}", crate::output::escape(zone))));
    parts.extend(span(rules.end_after).map(|span| format!("until a job has stopped for {span}")));
    parts.join(", ")
}
