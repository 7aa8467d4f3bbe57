//! Rules of retention, as `cairn policy` and `cairn forget` take them.

use std::time::Duration;

use cairn_api::rules::{RuleChanges, Zone};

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
    #[arg(long, value_name = "ZONE")]
    time_zone: Option<Zone>,
}

impl From<RuleArgs> for RuleChanges {
    fn from(args: RuleArgs) -> Self {
        Self {
            keep_last: args.keep_last,
            keep_hourly: args.keep_hourly,
            keep_daily: args.keep_daily,
            keep_weekly: args.keep_weekly,
            keep_monthly: args.keep_monthly,
            keep_yearly: args.keep_yearly,
            keep_within: args.keep_within,
            time_zone: args.time_zone,
        }
    }
}
