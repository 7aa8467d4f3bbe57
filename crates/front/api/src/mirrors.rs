//! What operations share of mirrors: opening one, and finding snapshots in it.

use std::{collections::BTreeSet, fmt, ops::RangeInclusive, sync::Arc, time::Duration};

use cairn_buckets::RealBuckets;
use cairn_core::{ErrorKind, Result, SnapshotId, ensure, escape};
use cairn_ledger::{MirrorSchedule, queries::GetMirroring};
use cairn_mirror::{
    Address, Buckets, Mirror, Site, SnapshotRow,
    push::{Untold, tell_mirrors},
};
use cairn_snapshot::read::{Latest, Wanted};
use humantime::format_duration;
use serde::{Serialize, Serializer};

use crate::{Call, Topic};

/// How long a mirror keeps a snapshot that the cluster has forgotten.
#[derive(Serialize)]
pub struct Delay {
    pub url: String,
    /// `None` if only the mirror knows it, until its next push.
    #[serde(serialize_with = "in_words")]
    pub delay: Option<Duration>,
}

/// How the cluster pushes by itself. It displays as "to URL every 1day".
#[derive(Clone, Serialize)]
pub struct Schedule {
    pub url: String,
    #[serde(serialize_with = "in_words")]
    pub every: Duration,
    /// How long the mirror keeps a snapshot that the cluster has forgotten, if the cluster knows that.
    #[serde(serialize_with = "in_words")]
    pub delay: Option<Duration>,
    /// In bytes a second.
    pub limit_upload: Option<u64>,
}

fn in_words<S: Serializer>(
    span: &(impl Into<Option<Duration>> + Copy),
    serializer: S,
) -> Result<S::Ok, S::Error> {
    (*span).into().map(|span| format_duration(span).to_string()).serialize(serializer)
}

impl From<MirrorSchedule> for Schedule {
    fn from(MirrorSchedule { url, every, delay, bytes_per_second }: MirrorSchedule) -> Self {
        Self { url, every, delay, limit_upload: bytes_per_second }
    }
}

impl fmt::Display for Schedule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "to {} every {}", escape(&self.url), format_duration(self.every))?;
        self.limit_upload.map_or(Ok(()), |rate| write!(f, ", at up to {}/s", cairn_units::bytes(rate)))
    }
}

/// `None` stands for the cluster.
pub(crate) async fn open_if_named(call: &Call, address: Option<&Address>) -> Result<Option<Arc<Mirror>>> {
    match address {
        Some(address) => open(call, address).await.map(Some),
        None => Ok(None),
    }
}

pub async fn open(call: &Call, address: &Address) -> Result<Arc<Mirror>> {
    ensure!(
        call.credential()?.excerpts()?.is_none(),
        Denied,
        "a credential for one folder can't read a mirror; use the host's or the admin's"
    );
    let access = if matches!(address, Address::S3 { .. }) { RealBuckets.own_access()? } else { None };
    let credential = call.credential()?;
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
    call: &Call,
    mirror: &Mirror,
    host: Option<&str>,
    ids: RangeInclusive<SnapshotId>,
) -> Result<Vec<SnapshotRow>> {
    let credential = call.credential()?;
    credential.check_has_keys_of(host)?;
    let (reader, is_admin) = (credential.principal()?, credential.admin().is_ok());
    let name = host.or((!is_admin).then(|| credential.name()));
    let hosts = if name.is_some() { mirror.hosts().await } else { None };
    // A mirror may not have heard of this host yet, and would then go by its name.
    let own_enrolment = credential.keyring()?.owner.map(|owner| owner.enrolment);
    let meant = hosts.zip(name).and_then(|(hosts, name)| hosts.host_meant(reader, name));
    let is_wanted = |row: &SnapshotRow| {
        if own_enrolment.is_some_and(|own| own != row.record.owner().and_then(|owner| owner.enrolment)) {
            return false;
        }
        let is_of = |name| match hosts {
            Some(hosts) => meant == Some(hosts.owner_of(row.host, &row.record)),
            None if is_admin => row.record.host == name,
            None => row.host == reader.host(),
        };
        ids.contains(&row.record.id()) && name.is_none_or(is_of)
    };
    mirror.snapshots(is_wanted).await
}

/// Ends a revocation, and says whether that is complete. It isn't while the cluster's mirror lacks it, or a recovery may
/// drop it.
pub(crate) async fn pass_on_revocation(call: &Call) -> bool {
    tell_of_revocation(call).await.unwrap_or_else(|error| {
        let cause = escape(&error.message);
        call.warn(
            Topic::RevocationMayBeLost,
            format!("the credential is revoked, but a mirror may not know ({cause}); run this again"),
        );
        false
    })
}

/// This process's keys to S3, if it is the admin's.
pub(crate) fn keys_to_lend(call: &Call) -> Option<cairn_mirror::Access> {
    call.credential().ok()?.admin().ok()?;
    RealBuckets.own_access().ok()?
}

/// Leaves a note in each mirror of who has been revoked.
async fn tell(call: &Call) -> Result<Vec<Untold>> {
    let ledger = call.ledger()?;
    match tell_mirrors(&ledger, keys_to_lend(call)).await {
        Ok(untold) => Ok(untold),
        // The cluster may have no mirror.
        Err(cause) => {
            let url = ledger.ask(GetMirroring).await?.0.url;
            Ok(Vec::from_iter(url.map(|url| Untold { url, is_watched: true, reason: cause.message })))
        }
    }
}

async fn tell_of_revocation(call: &Call) -> Result<bool> {
    let ledger = call.ledger()?;
    let is_halted = ledger.ask(cairn_ledger::messages::GetStatus).await?.summary.halted;
    if is_halted {
        call.warn(
            Topic::RevocationMayBeLost,
            "the ledger has halted, and a recovery that is under way may not see this; revoke the credential \
             again once `cairn recover` has ended",
        );
    }
    let untold = tell(call).await?;
    for Untold { url, reason, .. } in &untold {
        call.warn(Topic::RevocationMayBeLost, format!("the mirror {} wasn't told ({}). A cluster that is filled from it would let the credential in, until \
             the admin runs `cairn mirror push`",
            escape(url),
            escape(reason)
        ));
    }
    let may_be_lost = is_halted || untold.iter().any(|untold| untold.is_watched);
    Ok(!may_be_lost)
}

/// What `latest` means. A snapshot that had been forgotten by the time that was asked for counts only if no other fits.
pub(crate) async fn find_latest(
    call: &Call,
    mirror: &Arc<Mirror>,
    wanted: &Wanted<'_>,
    host: Option<&str>,
) -> Result<Latest> {
    let (credential, rows) = (call.credential()?, snapshots(call, mirror, host, ANY_ID).await?);
    let forgotten_ids =
        BTreeSet::from_iter(rows.iter().filter(|row| row.forgotten.is_some()).map(|row| row.record.id()));
    let was_listed =
        |row: &SnapshotRow| row.forgotten.is_none_or(|since| wanted.at.is_some_and(|at| at < since));
    let (listed, forgotten): (Vec<_>, _) = rows.into_iter().partition(was_listed);
    let find = |rows: Vec<SnapshotRow>| {
        wanted.find_among(
            rows.into_iter().map(Into::into).collect(),
            mirror.reader(),
            host.map(Into::into),
            |record| credential.keys_for(record),
        )
    };
    let (latest, why) = match find(listed).await {
        Err(error) if error.is(ErrorKind::NotFound) => (find(forgotten).await?, "since no other fits"),
        found => (found?, "after that date"),
    };
    let (id, time) = (latest.chosen.id, cairn_units::local_time(latest.chosen.time));
    if forgotten_ids.contains(&id) {
        call.warn(
            Topic::ForgottenSnapshot,
            format!("using snapshot {id} of {time}, which the cluster had forgotten, {why}"),
        );
    }
    Ok(latest)
}
