//! Questions about hosts and their jobs.

use std::{collections::BTreeSet, time::Duration};

use cairn_core::{HostId, Principal, Result, SourceId, Timestamp};
use cairn_format::{
    series::Doubt,
    snapshot::{Public, Uploaded},
};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Ending, Host, Job, Ledger, Outline, Run, Snapshot, Wholeness, leader_rpc, queries::Query};

/// What is wrong with a job, or with any of a host's jobs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trouble {
    /// When its last run failed.
    pub failed: Option<Timestamp>,
    /// Its last snapshot lacks files or is damaged, or it is mixed.
    pub is_incomplete: bool,
    /// It has made no snapshot for too long.
    pub is_old: bool,
    /// It expires nothing, as it has held [dumps that may differ](Doubt::Mixed).
    #[serde(default)]
    pub is_mixed: bool,
}

/// When a backup counts as old.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Age {
    pub now: Timestamp,
    pub old_after: Duration,
}

impl Ledger {
    /// Every host, what is wrong with it, and what the last backups of its jobs uploaded. One job's success hides
    /// nothing of another's.
    pub fn fleet(&self, age: Age) -> Vec<(Host, Trouble, Uploaded)> {
        let of_host = |host: &Host| {
            let is_old = host.last_success.is_some_and(|time| age.now.since(time) > age.old_after)
                && !self.goes_by_schedules(host.id);
            let mut sum = Trouble { failed: host.last_failure, is_old, ..Trouble::default() };
            let mut uploaded = Uploaded::default();
            for source in self.sources(host.id) {
                let last = self.last_begun(host.id, source);
                uploaded += self.last_uploaded(host.id, source, last.as_ref());
                let trouble = self.trouble(host.id, source, last.as_ref(), age);
                sum.failed = sum.failed.max(trouble.failed);
                sum.is_incomplete |= trouble.is_incomplete;
                sum.is_old |= trouble.is_old;
                sum.is_mixed |= trouble.is_mixed;
            }
            (host.clone(), sum, uploaded)
        };
        self.hosts().iter().filter(|host| !host.is_removed).map(of_host).collect()
    }

    /// Whether each of the host's watched jobs has a period, by which it is judged.
    fn goes_by_schedules(&self, host: HostId) -> bool {
        let jobs = self.hosts().jobs().of_host(host);
        let mut watched = jobs
            .filter(|(source, job)| !job.is_dismissed && self.snapshots().newest(host, *source).is_some())
            .peekable();
        watched.peek().is_some() && watched.all(|(_, job)| job.schedule.is_some())
    }

    /// A series from level 1 has no job yet, and a job that has only failed has no snapshot.
    pub(crate) fn sources(&self, host: HostId) -> BTreeSet<SourceId> {
        let of_jobs = self.hosts().jobs().of_host(host).map(|(source, _)| source);
        self.snapshots().sources(host).chain(of_jobs).collect()
    }

    pub(crate) fn listed_job(&self, host: HostId, source: SourceId, age: Age) -> ListedJob {
        let job = self.hosts().jobs().get(host, source).cloned().unwrap_or_default();
        let trouble = self.trouble(host, source, self.last_begun(host, source).as_ref(), age);
        ListedJob { host, source, job, trouble }
    }

    /// Decoding a record is most of what a job costs a listing, so it is done once.
    fn last_begun(&self, host: HostId, source: SourceId) -> Option<(Snapshot, Public)> {
        self.snapshots().last_begun(host, source).map(|snapshot| {
            let public = snapshot.public();
            (snapshot, public)
        })
    }

    fn last_uploaded(&self, host: HostId, source: SourceId, last: Option<&(Snapshot, Public)>) -> Uploaded {
        let is_dismissed = self.hosts().jobs().get(host, source).is_some_and(|job| job.is_dismissed);
        let Some((last, public)) = last.filter(|_| !is_dismissed) else { return Uploaded::default() };
        if self.snapshots().ids_of_series(host, source).next_back().is_some_and(|(_, id)| id == last.id) {
            return public.uploaded;
        }
        self.snapshots().newest(host, source).map(|snapshot| snapshot.public().uploaded).unwrap_or_default()
    }

    fn trouble(
        &self,
        host: HostId,
        source: SourceId,
        newest: Option<&(Snapshot, Public)>,
        age: Age,
    ) -> Trouble {
        let job = self.hosts().jobs().get(host, source);
        if job.is_some_and(|job| job.is_dismissed) {
            return Trouble::default();
        }
        let lacks_something = |(snapshot, public): &(Snapshot, Public)| {
            // A loss is over once the snapshot that was held for it has been forgotten.
            let has_loss = public.comparison.as_ref().map_or(public.emptied_paths > 0, |comparison| {
                comparison.holds.iter().any(|hold| self.snapshots().get(hold.snapshot).is_some())
            });
            has_loss || public.is_flawed || self.snapshots().wholeness(snapshot) == Wholeness::Damaged
        };
        let signs =
            |public: &Public| (public.expires_nothing, public.comparison.as_ref().and_then(|it| it.feeder));
        // The rest of the series is looked up only if the newest snapshot leaves the question open.
        let series =
            [(host, source)].into_iter().flat_map(|(host, source)| self.snapshots().series(host, source));
        let all_signs =
            newest.map(|(_, public)| signs(public)).into_iter().chain(series.map(|it| signs(&it.public())));
        let is_mixed = !job.is_some_and(|job| job.is_confirmed) && Doubt::is_mixed(all_signs);
        Trouble {
            failed: job.and_then(Job::failure),
            is_mixed,
            is_incomplete: is_mixed || newest.is_some_and(lacks_something),
            is_old: newest.zip(job).is_some_and(|((newest, _), job)| {
                job.is_overdue(age.now, age.old_after) && !self.runs_apart(newest, job, age)
            }),
        }
    }

    /// Whether a job that seems overdue is on time by the series of one run each, which it may get until hosts write level 5.
    fn runs_apart(&self, newest: &Snapshot, job: &Job, age: Age) -> bool {
        let is_on_time = |(source, other): (SourceId, &Job)| {
            let (own, [run]) = (job.runs.last()?, &other.runs[..]) else { return None };
            let is_apart =
                other.name == job.name && self.snapshots().newest(newest.host, source)?.record.version() < 5;
            let as_late = Timestamp(own.time.0.saturating_add(age.now.0.saturating_sub(run.time.0)));
            Some(is_apart && !job.is_overdue(as_late, age.old_after))
        };
        job.name.is_some()
            && newest.record.version() < 5
            && self.hosts().jobs().of_host(newest.host).any(|other| is_on_time(other) == Some(true))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct GetFleet(pub Age);
leader_rpc!(GetFleet, "ledger.fleet", Monitors, Vec<(Host, Trouble, Uploaded)>);

impl Query for GetFleet {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Self::Reply> {
        Ok(ledger.fleet(self.0))
    }
}

/// The jobs whose spot checks are over a day behind their last snapshots, the furthest first. It needs level 7.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListLateChecks;
leader_rpc!(ListLateChecks, "ledger.late_checks", Monitors, Vec<LateCheck>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LateCheck {
    pub host: String,
    pub source: SourceId,
    pub days: u64,
}

impl Query for ListLateChecks {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Self::Reply> {
        let mut late = Vec::new();
        for host in ledger.hosts().iter().filter(|host| !host.is_removed && !host.revoked) {
            for (source, job) in ledger.hosts().jobs().of_host(host.id).filter(|(_, job)| !job.is_dismissed) {
                let Some((last, public)) = ledger.last_begun(host.id, source) else { continue };
                // A guest's check may follow its commit, and then only its next record tells whether it was made.
                let due = if public.place.is_some() {
                    start_of_run_before(job, &last)
                } else {
                    Some(last.record.time)
                };
                let days =
                    due.zip(public.checked_until).map_or(0, |(due, it)| due.since(it).as_secs() / 86_400);
                late.extend((days > 0).then(|| LateCheck { host: host.name.clone(), source, days }));
            }
        }
        late.sort_by_key(|it| std::cmp::Reverse(it.days));
        Ok(late)
    }
}

/// When the last run began that made an earlier snapshot.
fn start_of_run_before(job: &Job, snapshot: &Snapshot) -> Option<Timestamp> {
    let is_earlier = |run: &&Run| run.ending != Ending::Failed && run.writer != Some(snapshot.record.writer);
    let run = job.runs.iter().rfind(is_earlier)?;
    Some(Timestamp(run.time.0.saturating_sub(run.figures.as_ref().map_or(0, |figures| figures.millis))))
}

/// One page of a host's jobs, from the source `first` on. The page after the last is empty.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListJobs {
    /// `None` is the caller.
    pub host: Option<String>,
    pub first: SourceId,
    pub age: Age,
}
leader_rpc!(ListJobs, "ledger.jobs", Members, Vec<ListedJob>);

#[derive(Debug, Serialize, Deserialize)]
pub struct ListedJob {
    pub host: HostId,
    pub source: SourceId,
    pub job: Job,
    pub trouble: Trouble,
}

/// A job takes 7 KiB at most.
const PAGE_JOBS: usize = 512;

impl Query for ListJobs {
    fn answer(&self, ledger: &Ledger, peer: Principal) -> Result<Self::Reply> {
        ledger.check_not_halted()?;
        let host = crate::queries::host_meant(ledger, peer, self.host.as_deref())?.unwrap_or(peer.host());
        let of_jobs = ledger.hosts().jobs().of_host_from(host, self.first).map(|(source, _)| source);
        let sources = ledger.snapshots().sources_from(host, self.first).merge(of_jobs).dedup();
        Ok(sources.take(PAGE_JOBS).map(|source| ledger.listed_job(host, source, self.age)).collect())
    }
}

/// What a backup needs of one of its host's series, oldest first: the newest snapshot, and before it the newest in
/// which nothing was emptied, and the last ones that it may not have seen. If any was bypassed, two more show that.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetSeries(pub SourceId);
leader_rpc!(GetSeries, "ledger.series", Writers, Vec<Snapshot>);

const MOST_OVERLAPPING_RUNS: usize = 3;

impl Query for GetSeries {
    fn answer(&self, ledger: &Ledger, peer: Principal) -> Result<Self::Reply> {
        let snapshots = ledger.snapshots();
        let outlined = |(committed, id)| Some((snapshots.outline(id)?, committed, id));
        let mut series: Vec<(Outline, _, _)> =
            snapshots.ids_of_series(peer.host(), self.0).filter_map(outlined).collect();
        series.sort_by_key(|(it, ..)| it.precedence);
        let full = series.iter().rfind(|(it, ..)| !it.is_emptied);
        let with = series.last().and_then(|(last, ..)| last.compared_with);
        let parent =
            series.iter().find(|(it, ..)| Some(it.writer()) == with).map(|&(_, committed, _)| committed);
        let mut unseen = Vec::from_iter(
            series.iter().filter(|&&(_, committed, _)| with.is_some() && parent < Some(committed)),
        );
        unseen.sort_by_key(|&&(_, committed, _)| std::cmp::Reverse(committed));
        unseen.truncate(MOST_OVERLAPPING_RUNS);
        let backups = &series[series.partition_point(|(it, ..)| it.is_import())..];
        let links = Vec::from_iter(backups.iter().map(|(it, ..)| (it.writer(), it.compared_with)));
        unseen.extend(
            cairn_format::series::bypassed(&links).first().into_iter().flatten().map(|&at| &backups[at]),
        );
        let mut found = Vec::from_iter(full.into_iter().chain(unseen).chain(series.last()));
        found.sort_by_key(|(it, ..)| it.precedence);
        found.dedup_by_key(|(.., id)| *id);
        Ok(found.into_iter().filter_map(|&(.., id)| snapshots.get(id)).collect())
    }
}
