//! What the commands share of mirrors: naming one, opening it, and saying how far it is behind.

use std::{ffi::OsStr, ops::RangeInclusive, sync::Arc};

use cairn_core::{ErrorKind, Result, SnapshotId, Timestamp, ensure};
use cairn_ledger::{MirrorLag, MirrorSchedule, Mirroring, queries::GetMirroring};
use cairn_mirror::{
    Address, Buckets, Mirror, Site, SnapshotRow,
    push::{Untold, tell_mirrors},
};
use cairn_restore::read::{Latest, Wanted};
use humantime::format_duration;
use serde_json::{Value, json};

use crate::{buckets::RealBuckets, context::Context, exit::Exit, output, units};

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

impl FromMirror {
    pub async fn open(&self, context: &Context) -> Result<Option<Arc<Mirror>>> {
        match &self.mirror {
            Some(address) => open(context, address).await.map(Some),
            None => Ok(None),
        }
    }
}

pub async fn open(context: &Context, address: &Address) -> Result<Arc<Mirror>> {
    ensure!(
        context.credential()?.excerpts()?.is_none(),
        Denied,
        "a credential for one folder can't read a mirror; use the host's or the admin's"
    );
    let access = if matches!(address, Address::S3 { .. }) { RealBuckets.own_access()? } else { None };
    let credential = context.credential()?;
    let site = Site::open(&credential.env()?, Arc::new(RealBuckets), address, access, false).await?;
    let mirror = Mirror::open(site.for_a_command()).await?;
    // This is no barrier: the credential has its keys, and only the bucket can keep another program out.
    if credential.admin().is_err()
        && let Some(remnant) = mirror.hosts().await
    {
        ensure!(
            !remnant.has_revoked(credential.principal()?),
            Revoked,
            "this credential was revoked; use its successor, or the admin's"
        );
    }
    Ok(mirror)
}

pub const ANY_ID: RangeInclusive<SnapshotId> = SnapshotId(0)..=SnapshotId(u64::MAX);

/// The snapshots that the credential may see, of one host or all, oldest first.
pub async fn snapshots(
    context: &Context,
    mirror: &Mirror,
    host: Option<&str>,
    ids: RangeInclusive<SnapshotId>,
) -> Result<Vec<SnapshotRow>> {
    let credential = context.credential()?;
    credential.check_has_keys_of(host)?;
    let (reader, is_admin) = (credential.principal()?, credential.admin().is_ok());
    let name = host.or((!is_admin).then(|| credential.name()));
    let hosts = if name.is_some() { mirror.hosts().await } else { None };
    let is_wanted = |row: &SnapshotRow| {
        let is_of = |name| match hosts {
            Some(hosts) => hosts.host_meant(reader, name) == Some(hosts.owner_of(row.host, &row.record)),
            None if is_admin => row.record.host == name,
            None => row.host == reader.host(),
        };
        ids.contains(&row.record.id()) && name.is_none_or(is_of)
    };
    mirror.snapshots(is_wanted).await
}

/// Ends a revocation. It is incomplete while the cluster's mirror lacks it, or a recovery may drop it.
pub async fn pass_on_revocation(context: &Context) -> Result<Exit> {
    let ledger = context.ledger()?;
    let is_halted = ledger.ask(cairn_ledger::messages::GetStatus).await?.summary.halted;
    if is_halted {
        output::note(
            "warning: the ledger has halted, and a recovery that is under way may not see this; revoke the credential \
             again once `cairn recover` has ended",
        );
    }
    let lent = context.credential()?.admin().ok().and_then(|_| RealBuckets.own_access().ok()?);
    let untold = match tell_mirrors(&ledger, lent).await {
        Ok(untold) => untold,
        // As from a leader of an earlier release, or of one that has no mirrors.
        Err(cause) => match ledger.ask(GetMirroring).await {
            Err(error) if error.is(ErrorKind::Newer) => Vec::new(),
            answer => Vec::from_iter(answer?.0.url.map(|url| Untold {
                url,
                is_watched: true,
                reason: cause.message,
            })),
        },
    };
    for Untold { url, reason, .. } in &untold {
        output::note(&format!(
            "warning: the mirror {} wasn't told ({}). A cluster that is filled from it would let the credential in, until \
             the admin runs `cairn mirror push`",
            output::escape(url),
            output::escape(reason)
        ));
    }
    Ok(if is_halted || untold.iter().any(|untold| untold.is_watched) {
        Exit::Incomplete
    } else {
        Exit::Complete
    })
}

/// What `latest` means. A forgotten snapshot counts only if no listed one is of the host or job that was asked for.
pub async fn find_latest(
    context: &Context,
    mirror: &Arc<Mirror>,
    wanted: &Wanted<'_>,
    host: Option<&str>,
) -> Result<Latest> {
    let (credential, rows) = (context.credential()?, snapshots(context, mirror, host, ANY_ID).await?);
    let (listed, forgotten): (Vec<_>, _) = rows.into_iter().partition(|row| row.forgotten.is_none());
    let find = |rows: Vec<SnapshotRow>| {
        wanted.find_among(
            rows.into_iter().map(Into::into).collect(),
            mirror.reader(),
            host.map(Into::into),
            |record| credential.keys_for(record),
        )
    };
    match find(listed).await {
        Err(error) if error.is(ErrorKind::NotFound) => {
            let latest = find(forgotten).await?;
            let id = latest.chosen.id;
            output::note(&format!(
                "warning: using snapshot {id}, which the cluster had forgotten, since no other fits"
            ));
            Ok(latest)
        }
        found => found,
    }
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
