//! What the commands share of mirrors: naming one, and saying how far it is behind.

use std::ffi::OsStr;

pub use cairn_api::mirrors::{ANY_ID, open};
use cairn_core::{Result, Timestamp};
use cairn_ledger::{MirrorLag, MirrorSchedule, Mirroring};
use cairn_mirror::Address;
use humantime::format_duration;
use serde_json::{Value, json};

use crate::{context::Context, exit::Exit, output, units};

/// Unlike clap's own parsers, it doesn't repeat what it refuses, which may hold a secret.
#[derive(Clone)]
pub struct AddressParser;

impl clap::builder::TypedValueParser for AddressParser {
    type Value = Address;

    fn parse_ref(
        &self,
        _: &clap::Command,
        _: Option<&clap::Arg>,
        text: &OsStr,
    ) -> Result<Address, clap::Error> {
        let refuse = |error| clap::Error::raw(clap::error::ErrorKind::ValueValidation, format!("{error}\n"));
        text.to_str().unwrap_or_default().parse().map_err(refuse)
    }
}

#[derive(clap::Args)]
#[group(skip)]
pub struct FromMirror {
    /// Read this mirror instead of the cluster: s3://BUCKET/PREFIX or file:///FOLDER
    #[arg(long, value_name = "URL", value_parser = AddressParser)]
    pub mirror: Option<Address>,
}

pub async fn pass_on_revocation(context: &Context) -> Result<Exit> {
    cairn_api::mirrors::pass_on_revocation(context).await.map(Exit::complete_if)
}

pub fn schedule_value(schedule: &MirrorSchedule) -> Value {
    json!({
        "url": schedule.url,
        "every": format_duration(schedule.every).to_string(),
        "delay": schedule.delay.map(|delay| format_duration(delay).to_string()),
        "limit_upload": schedule.bytes_per_second,
    })
}

pub fn describe_schedule(schedule: &MirrorSchedule) -> String {
    let rate = schedule.bytes_per_second.map(|rate| format!(", at up to {}/s", units::bytes(rate)));
    format!(
        "to {} every {}{}",
        output::escape(&schedule.url),
        format_duration(schedule.every),
        rate.unwrap_or_default()
    )
}

/// How the cluster's mirror stands.
pub struct Standing {
    pub mirroring: Mirroring,
    pub lag: MirrorLag,
    pub now: Timestamp,
}

impl Standing {
    pub fn lag_seconds(&self) -> u64 {
        self.lag.since.map_or(0, |since| self.now.since(since).as_secs())
    }

    pub fn value(&self) -> Value {
        let Mirroring { url: Some(url), schedule, last_push, failure, .. } = &self.mirroring else {
            return Value::Null;
        };
        json!({
            "url": url,
            "schedule": schedule.as_ref().map(schedule_value),
            "last_push": last_push.as_ref().map(|pushed| units::rfc3339(pushed.began)),
            "snapshots_behind": self.lag.snapshots,
            "lag_seconds": self.lag_seconds(),
            "failure": failure.as_ref().map(|(_, reason)| reason),
        })
    }

    pub fn lines(&self) -> Vec<(&'static str, String)> {
        let Mirroring { url, schedule, last_push, failure, .. } = &self.mirroring;
        let Some(url) = url else { return Vec::new() };
        let place = schedule
            .as_ref()
            .map_or_else(|| format!("to {} by hand", output::escape(url)), describe_schedule);
        let last = last_push
            .as_ref()
            .map_or("never pushed".into(), |pushed| format!("last push {}", units::local_time(pushed.began)));
        let lag = match (self.lag.snapshots, self.lag.since) {
            (0, _) => "has every snapshot".into(),
            (count, None) => format!("lacks {count} damaged snapshots"),
            (count, Some(since)) => {
                format!("lacks {count} snapshots, the first of {}", units::local_time(since))
            }
        };
        let failed = |(time, reason): &(Timestamp, String)| {
            format!("at {}: {}", units::local_time(*time), output::escape(reason))
        };
        [("Mirror", format!("{place}; {last}; {lag}"))]
            .into_iter()
            .chain(failure.iter().map(|failure| ("  failed", failed(failure))))
            .collect()
    }
}
