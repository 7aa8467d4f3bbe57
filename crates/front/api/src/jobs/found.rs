//! Jobs as the ledger lists them, with as much of their text as the credential can decrypt.

use std::{collections::HashMap, sync::Arc};

use cairn_core::{HostId, Result, SnapshotId, SourceId, Timestamp};
use cairn_credentials::credential::Credential;
use cairn_env::Access;
use cairn_format::{keys::Keyring, series::is_called};
use cairn_ledger::{
    Cause, Ending, Profile, Run, TestRestore,
    fleet::{Age, ListJobs, ListedJob},
    report::ListFleetJobs,
};
use cairn_series::{Label, job_name, name_id};
use futures::future::try_join_all;

use super::OLD_AFTER;
use crate::{Call, host_labels::HostLabels};

/// The leader answers each on a thread of its own, and must keep cores for the backups.
const QUESTIONS_AT_ONCE: usize = 4;

pub struct Found {
    pub host: String,
    pub listed: ListedJob,
    pub label: Label,
    pub keys: Keyring,
    pub is_revoked: bool,
}

pub fn means_fleet(call: &Call, host: Option<&str>) -> Result<bool> {
    Ok(host.is_none() && call.credential()?.may(Access::Monitors))
}

/// By host, and then by the time of their last runs. A fleet's jobs come with only their last run and those after `since`.
pub async fn fetch(call: &Call, host: Option<String>, since: Timestamp) -> Result<Vec<Found>> {
    fetch_with(call, host, since, false).await
}

/// The same. The fleet has its revoked hosts only `with_revoked`.
pub async fn fetch_with(
    call: &Call,
    host: Option<String>,
    since: Timestamp,
    with_revoked: bool,
) -> Result<Vec<Found>> {
    let (credential, ledger) = (call.credential()?, call.ledger()?);
    let age = Age { now: ledger.env().wall_clock(), old_after: OLD_AFTER };
    let (is_fleet, hosts) =
        (means_fleet(call, host.as_deref())?, Arc::new(HostLabels::of_cluster(call).await?));
    let mut jobs = Vec::new();
    if is_fleet {
        call.ledger()?;
        let start = |(after, end)| {
            ledger.env().spawn(fetch_some_hosts(
                call.clone(),
                hosts.clone(),
                ListFleetJobs { after, since, age, end, with_revoked },
            ))
        };
        jobs.extend(try_join_all(ranges(hosts.ids().collect()).map(start)).await?.into_iter().flatten());
    } else {
        let (name, mut next) = (host.as_deref().unwrap_or(credential.name()), Some(SourceId(0)));
        while let Some(first) = next {
            let page = ledger.ask(ListJobs { host: host.clone(), first, age }).await?;
            next = page.last().and_then(|last| last.source.0.checked_add(1)).map(SourceId);
            open(credential, &hosts, page.into_iter().map(|job| (name.to_owned(), job)), &mut jobs);
        }
    }
    // The ledger has no label for a series from level 1, or one that a recovery found on the disks.
    for own in jobs.chunk_by_mut(|one, other| one.listed.host == other.listed.host) {
        if !credential.has_keys() || own.iter().all(|job| !job.listed.job.label.is_empty()) {
            continue;
        }
        let host = if is_fleet { Some(own[0].host.clone()) } else { host.clone() };
        let snapshots = ledger.snapshots(host, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
        let newest: HashMap<_, _> =
            snapshots.into_iter().map(|(it, _)| ((it.host, it.record.source), it.record)).collect();
        for Found { listed, label, keys, .. } in own.iter_mut().filter(|job| job.listed.job.label.is_empty())
        {
            let record = newest.get(&(listed.host, listed.source));
            *label = record
                .and_then(|record| Label::of_record(&keys.for_record(record), record))
                .unwrap_or_default();
        }
    }
    jobs.sort_by_cached_key(|job| (job.host.clone(), job.last_run().map(|run| run.time)));
    Ok(jobs)
}

/// Cuts all numbers of hosts into ranges with about as many of these each, as the `after` and the `end` of a question.
fn ranges(mut hosts: Vec<HostId>) -> impl Iterator<Item = (Option<(HostId, SourceId)>, Option<HostId>)> {
    hosts.sort_unstable();
    let step = hosts.len().div_ceil(QUESTIONS_AT_ONCE).max(1);
    let cuts = Vec::from_iter(hosts.into_iter().step_by(step).skip(1));
    let afters = cuts.clone().into_iter().map(|first| Some((HostId(first.0 - 1), SourceId(u64::MAX))));
    [None].into_iter().chain(afters).zip(cuts.into_iter().map(Some).chain([None]))
}

async fn fetch_some_hosts(
    call: Call,
    hosts: Arc<HostLabels>,
    mut question: ListFleetJobs,
) -> Result<Vec<Found>> {
    let (credential, ledger, mut jobs) = (call.credential()?, call.ledger()?, Vec::new());
    loop {
        let mut page = ledger.ask(question.clone()).await?;
        page.retain(|(_, job)| question.end.is_none_or(|end| job.host < end));
        let Some((_, last)) = page.last() else { return Ok(jobs) };
        question.after = Some((last.host, last.source));
        open(credential, &hosts, page, &mut jobs);
    }
}

/// Appends the jobs to `found`. A host's keys are worked out only for the first of its jobs.
fn open(
    credential: &Credential,
    hosts: &HostLabels,
    page: impl IntoIterator<Item = (String, ListedJob)>,
    found: &mut Vec<Found>,
) {
    for (host, listed) in page {
        let sibling = found.last().filter(|last| last.listed.host == listed.host);
        let keys =
            sibling.map_or_else(|| hosts.keyring_of(credential, listed.host), |last| last.keys.clone());
        let label = keys.all().iter().find_map(|keys| Label::open(keys, &listed.job.label));
        found.push(Found {
            is_revoked: hosts.is_revoked(listed.host),
            host,
            listed,
            label: label.unwrap_or_default(),
            keys,
        });
    }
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

    /// Oldest first, each with its snapshot. One that failed after its commit has two entries in the ledger, and one here.
    pub fn runs(&self) -> impl Iterator<Item = (&Run, Option<SnapshotId>)> {
        let goes_on = |_: &Run, next: &Run| next.figures.as_ref().is_some_and(|figures| figures.is_sequel);
        self.listed.job.runs.chunk_by(goes_on).map(|entries| match entries[0].ending {
            Ending::Complete(id) | Ending::Incomplete(id) => (&entries[entries.len() - 1], Some(id)),
            Ending::Failed => (&entries[entries.len() - 1], None),
        })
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

    /// A line for each volume. There are none without the key.
    pub fn changes(&self, profile: &Profile) -> Vec<String> {
        let text = profile.changes.as_ref().and_then(|note| self.keys.open_note(note));
        text.iter().flat_map(|text| text.lines()).map(Into::into).collect()
    }

    pub fn why_test_failed(&self, test: &TestRestore) -> Option<String> {
        Some(self.keys.open_note(test.failure.as_ref()?).unwrap_or("a sample couldn't be restored".into()))
    }
}

#[test]
fn each_job_lies_in_one_range_also_if_its_host_is_new() {
    for count in 0..20 {
        let all = Vec::from_iter(ranges((1..=count).rev().map(|number| HostId(3 * number)).collect()));
        assert!(all.len() <= QUESTIONS_AT_ONCE);
        for job in (0..70).flat_map(|host| [0, u64::MAX].map(|source| (HostId(host), SourceId(source)))) {
            let holding =
                all.iter().filter(|(after, end)| Some(job) > *after && end.is_none_or(|end| job.0 < end));
            assert_eq!(holding.count(), 1);
        }
    }
}
