//! Jobs as the ledger lists them, with as much of their text as the credential can decrypt.

use std::collections::{BTreeSet, HashMap};

use cairn_backup::series::{Label, job_name, name_id};
use cairn_core::{Result, SnapshotId, SourceId, Timestamp};
use cairn_env::Access;
use cairn_format::{keys::Keyring, series::is_called};
use cairn_ledger::{
    Cause, Ending, Run, TestRestore,
    fleet::{Age, ListJobs, ListedJob},
    report::ListFleetJobs,
};

use super::OLD_AFTER;
use crate::{Call, host_labels::HostLabels};

pub struct Found {
    pub host: String,
    pub listed: ListedJob,
    pub label: Label,
    pub keys: Keyring,
}

pub fn means_fleet(call: &Call, host: Option<&str>) -> Result<bool> {
    Ok(host.is_none() && call.credential()?.may(Access::Monitors))
}

/// By host, and then by the time of their last runs. A fleet's jobs come with only their last run and those after `since`.
pub async fn fetch(call: &Call, host: Option<String>, since: Timestamp) -> Result<Vec<Found>> {
    let (credential, ledger) = (call.credential()?, call.ledger()?);
    let age = Age { now: ledger.env().wall_clock(), old_after: OLD_AFTER };
    let mut listed: Vec<(String, ListedJob)> = Vec::new();
    let is_fleet = means_fleet(call, host.as_deref())?;
    if is_fleet {
        let ledger = call.ledger_of_third_level().await?;
        loop {
            let after = listed.last().map(|(_, last)| (last.host, last.source));
            let page = ledger.ask(ListFleetJobs { after, since, age }).await?;
            if page.is_empty() {
                break;
            }
            listed.extend(page);
        }
    } else {
        let (name, mut next) = (host.as_deref().unwrap_or(credential.name()), Some(SourceId(0)));
        while let Some(first) = next {
            let page = ledger.ask(ListJobs { host: host.clone(), first, age }).await?;
            next = page.last().and_then(|last| last.source.0.checked_add(1)).map(SourceId);
            listed.extend(page.into_iter().map(|job| (name.to_owned(), job)));
        }
    }
    // The ledger has no label for a series from level 1, or one that a recovery found on the disks.
    let unlabelled = listed.iter().filter(|(_, listed)| credential.has_keys() && listed.job.label.is_empty());
    let mut newest = HashMap::new();
    for name in BTreeSet::from_iter(unlabelled.map(|(name, _)| name)) {
        let host = if is_fleet { Some(name.clone()) } else { host.clone() };
        let snapshots = ledger.snapshots(host, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
        newest.extend(snapshots.into_iter().map(|(it, _)| ((it.host, it.record.source), it.record)));
    }
    let hosts = HostLabels::of_cluster(call).await?;
    let open = |(host, listed): (String, ListedJob)| {
        let keys = hosts.keyring_of(credential, listed.host);
        let label = keys.all().iter().find_map(|keys| Label::open(keys, &listed.job.label)).or_else(|| {
            let record = newest.get(&(listed.host, listed.source))?;
            Label::of_record(&keys.for_record(record), record)
        });
        Found { host, listed, label: label.unwrap_or_default(), keys }
    };
    let mut jobs: Vec<_> = listed.into_iter().map(open).collect();
    jobs.sort_by_cached_key(|job| (job.host.clone(), job.last_run().map(|run| run.time)));
    Ok(jobs)
}

impl Found {
    pub fn name(&self) -> String {
        job_name(self.label.name.as_deref(), self.listed.source)
    }

    /// The ledger knows it only once the job has run at level 3, and only the host and the admin can work it out.
    pub fn name_id(&self) -> Option<SourceId> {
        self.listed.job.name.or_else(|| {
            Some(name_id(&self.keys, self.label.name.as_ref().filter(|_| !self.keys.is_for_excerpts())?))
        })
    }

    pub fn is_called(&self, wanted: &str) -> bool {
        is_called(wanted, self.label.name.as_deref(), self.listed.source)
    }

    pub fn last_run(&self) -> Option<&Run> {
        self.listed.job.runs.last()
    }

    /// The host's own words, or else what can be told without a key.
    pub fn reason(&self, run: &Run) -> Option<String> {
        let kind = match (run.ending, run.figures.as_ref().and_then(|figures| figures.cause)) {
            (Ending::Complete(_), _) => None,
            (Ending::Incomplete(_), _) => Some("files were unreadable, changed while read, or are gone"),
            (_, Some(Cause::Host)) => Some("a problem on the host, with its files, commands or settings"),
            (_, Some(Cause::Stopped)) => Some("it was stopped"),
            (_, Some(Cause::Refused)) => Some("the cluster refused it"),
            (_, Some(Cause::Full)) => Some("there was no room"),
            (_, Some(Cause::Cluster)) => Some("the cluster couldn't take it"),
            (_, None) if run.reason.is_empty() => Some("it crashed, or lost touch with the cluster"),
            (_, None) => Some("only the host and the admin can read why"),
        };
        self.keys.open_note(&run.reason).or(kind.map(Into::into))
    }

    pub fn why_test_failed(&self, test: &TestRestore) -> Option<String> {
        Some(self.keys.open_note(test.failure.as_ref()?).unwrap_or("a sample couldn't be restored".into()))
    }
}
