//! How each host's jobs have gone lately.
//!
//! A job is a recurring backup, and its snapshots are a series that shares a [`SourceId`]. The host decides which
//! backups belong together. Names and reasons may hold paths, so the host encrypts them.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use cairn_core::{
    HostId, Level, Numbered, Principal, Result, SnapshotId, SourceId, Timestamp, WriterId, ensure,
};
use cairn_format::snapshot::{MAX_NOTE_BYTES, Public};
use serde::{Deserialize, Serialize};

use super::{
    Decision, Figures, Ledger, Outcome, Role, Snapshot, TestRestore, lazy::Lazy, packed, table::Stored,
};

/// A week of nights, and one more. From level 4 the last successes are among them.
const RUNS_KEPT: usize = 8;
/// With all its runs and their figures.
const USUAL_JOB_BYTES: usize = 2048;
/// Fewer successes than this show no rhythm.
const RUNS_FOR_RHYTHM: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Job {
    /// What to call it, encrypted. It is empty until a backup has given one.
    pub label: Bytes,
    /// Oldest first.
    pub runs: Vec<Run>,
    /// Someone has seen how it stands. It asks for no attention until it runs again.
    pub is_dismissed: bool,
    first_success: Option<Timestamp>,
    /// From level 3, when a run last began or ended, however it went.
    #[serde(default)]
    pub(super) last_tried: super::Age,
    /// See [`Intent::name`].
    #[serde(default)]
    pub name: Option<SourceId>,
    #[serde(default)]
    pub test: Option<TestRestore>,
    /// Its user has said that the dumps which 0.4.0 kept apart under this job are one thing.
    #[n(8)]
    pub is_confirmed: bool,
    /// As its last backup stated it.
    #[n(9)]
    pub schedule: Option<JobSchedule>,
}

/// How often a job is meant to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Numbered)]
pub struct JobSchedule {
    pub period_seconds: u32,
    /// The part of each day that lies outside the job's hours.
    pub pause_seconds: u32,
}

impl JobSchedule {
    /// How long after its last snapshot the job counts as stopped. One that runs hourly or more often may miss two runs,
    /// and a rarer one may be late by two hours or half its period.
    pub fn late_after(self) -> Duration {
        let [period, pause] = [self.period_seconds, self.pause_seconds].map(u64::from);
        Duration::from_secs(pause + period + (2 * 3600).clamp(period / 2, 2 * period))
    }
}

#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Run {
    /// `None` if it failed before it had a writer.
    pub writer: Option<WriterId>,
    /// When it ended.
    pub time: Timestamp,
    pub ending: Ending,
    /// Why it failed or is incomplete, encrypted. A backup that crashed gives none.
    pub reason: Bytes,
    #[serde(default)]
    pub figures: Option<Figures>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Complete(SnapshotId),
    Incomplete(SnapshotId),
    Failed,
}

/// What a backup says of itself as it begins.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Intent {
    /// The snapshot to pin as its parent. If that isn't listed any more, the newest of its series is pinned.
    pub parent: Option<SnapshotId>,
    pub label: Bytes,
    /// About how large its record will be, so that a refusal comes before the upload.
    pub record_bytes: u64,
    /// From level 3. An older host can't wait, so it takes a place whether or not one is free.
    #[serde(default)]
    pub can_wait: bool,
    /// From level 3, a keyed hash of the job's name, if it has one. All series of that name share their rules.
    #[serde(default)]
    pub name: Option<SourceId>,
    /// From level 3, the date of an import.
    #[serde(default)]
    pub date: Option<Timestamp>,
    #[n(7)]
    pub schedule: Option<JobSchedule>,
}

impl Job {
    /// A failure that nobody has seen makes room last, and so does a job that is on its first run.
    fn is_news(&self) -> bool {
        self.runs.is_empty() || self.failure().is_some()
    }

    /// Whether older runs may have made room for these.
    pub fn may_have_dropped_runs(&self) -> bool {
        self.runs.len() >= RUNS_KEPT
    }

    /// When its last run failed, if it did.
    pub fn failure(&self) -> Option<Timestamp> {
        self.runs.last().filter(|run| run.ending == Ending::Failed).map(|run| run.time)
    }

    /// Whether it used to run regularly, and has stopped. A weekly job gets longer than a nightly one.
    pub fn is_overdue(&self, now: Timestamp, old_after: Duration) -> bool {
        let successes = self.runs.iter().filter(|run| run.ending != Ending::Failed);
        let times: Vec<_> = successes.map(|run| run.time).collect();
        let (Some(first), Some(&last)) = (self.first_success, times.last()) else { return false };
        if let Some(schedule) = self.schedule {
            return now.since(last) > schedule.late_after();
        }
        let longest_gap = times.windows(2).map(|pair| pair[1].since(pair[0])).max().unwrap_or_default();
        times.len() >= RUNS_FOR_RHYTHM
            && last.since(first) >= old_after
            && now.since(last) > old_after.max(longest_gap + longest_gap / 2)
    }

    fn push(&mut self, run: Run, level: Level) {
        if run.ending != Ending::Failed {
            self.first_success.get_or_insert(run.time);
        }
        if self.runs.len() == RUNS_KEPT {
            // One night's retries mustn't push out the successes that show the job's rhythm.
            let successes = self.runs.iter().chain([&run]).filter(|run| run.ending != Ending::Failed).count();
            let failure = self.runs.iter().position(|run| run.ending == Ending::Failed);
            self.runs.remove(
                failure.filter(|_| level >= Level::FOURTH && successes <= RUNS_FOR_RHYTHM).unwrap_or(0),
            );
        }
        self.runs.push(run);
        self.is_dismissed = false;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Jobs(#[serde(with = "super::cautious")] imbl::OrdMap<HostId, HostJobs>);

/// A run changes one job, and copies none of the others, however many a pool has.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
struct HostJobs(#[serde(with = "super::cautious")] imbl::OrdMap<SourceId, Lazy<Job>>);

super::rows::rows!(Jobs { placement {} catalog { 1 0: Rows } });

/// For each host its id and its number of jobs, and for each of those its source and its row's value.
impl Stored for Jobs {
    fn write(&self, out: &mut Vec<u8>) {
        for (host, jobs) in &self.0 {
            packed::put(out, &(host, jobs.0.len()));
            for (source, job) in &jobs.0 {
                packed::put(out, source);
                job.write(out);
            }
        }
    }

    fn append(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let (host, count): (HostId, usize) = packed::try_take(&mut bytes)?;
            let job = |_| {
                packed::try_take(&mut bytes)
                    .map(|(source, job)| -> (SourceId, Lazy<Job>) { (source, Lazy::packed(job)) })
            };
            self.0.insert(host, HostJobs((0..count).map(job).collect::<Result<_>>()?));
        }
        Ok(())
    }

    fn clear(&mut self) {
        self.0.clear();
    }

    fn size_hint(&self) -> usize {
        self.0.values().map(|jobs| jobs.0.len() * USUAL_JOB_BYTES).sum()
    }
}

impl Jobs {
    pub fn get(&self, host: HostId, source: SourceId) -> Option<&Job> {
        self.0.get(&host)?.0.get(&source).map(|job| &**job)
    }

    pub(super) fn get_mut(&mut self, host: HostId, source: SourceId) -> Option<&mut Job> {
        self.0.get_mut(&host)?.0.get_mut(&source).map(|job| &mut **job)
    }

    pub fn of_host(&self, host: HostId) -> impl Iterator<Item = (SourceId, &Job)> {
        self.of_host_from(host, SourceId(0))
    }

    pub fn of_host_from(&self, host: HostId, first: SourceId) -> impl Iterator<Item = (SourceId, &Job)> {
        self.0
            .get(&host)
            .into_iter()
            .flat_map(move |jobs| jobs.0.range(first..))
            .map(|(&source, job)| (source, &**job))
    }

    /// For a host that has been unable to run its jobs until `now`.
    pub(super) fn excuse_silence(&mut self, host: HostId, now: super::Age) {
        let known = self.of_host(host).filter(|(_, job)| !job.runs.is_empty() || job.last_tried.0 > 0);
        for source in Vec::from_iter(known.map(|(source, _)| source)) {
            self.entry(host, source).last_tried = now;
        }
    }

    /// No job that has made room for another was tried later than this. Of those without news, the oldest go first.
    pub(super) fn last_try_of_dropped(&self, host: HostId) -> super::Age {
        let tries = |only_first_to_go: bool| {
            let goes_first = |job: &Job| !job.is_news() && !job.is_dismissed;
            self.of_host(host)
                .filter(move |(_, job)| !only_first_to_go || goes_first(job))
                .map(|(_, job)| job.last_tried)
        };
        tries(true).min().or_else(|| tries(false).max()).unwrap_or_default()
    }

    pub(super) fn drop_of(&mut self, host: HostId) {
        self.0.remove(&host);
    }

    /// Only the names of the jobs that are `wanted`.
    pub(super) fn names(&self, wanted: impl Fn(HostId, SourceId) -> bool) -> Self {
        let mut names = Self::default();
        for &host in self.0.keys() {
            for (source, job) in
                self.of_host(host).filter(|(source, job)| job.name.is_some() && wanted(host, *source))
            {
                names.entry(host, source).name = job.name;
            }
        }
        names
    }

    fn entry(&mut self, host: HostId, source: SourceId) -> &mut Job {
        self.0.entry(host).or_default().0.entry(source).or_default()
    }

    /// The job that must go before `source` can have one.
    fn in_the_way_of(&self, host: HostId, source: SourceId, max_jobs: usize) -> Option<SourceId> {
        let jobs = &self.0.get(&host)?.0;
        if jobs.len() >= max_jobs && !jobs.contains_key(&source) {
            let worth = |job: &Job| (job.is_news() && !job.is_dismissed, job.runs.last().map(|run| run.time));
            return jobs.iter().min_by_key(|(_, job)| worth(job)).map(|(&source, _)| source);
        }
        None
    }
}

impl Ledger {
    /// Adds the jobs and the names that only `other` has. `hosts` gives the id here of each of its hosts.
    pub(super) fn include_jobs(&mut self, other: &Jobs, hosts: &BTreeMap<HostId, HostId>) {
        for (theirs, &host) in hosts {
            let (max_jobs, jobs) = (self.max_jobs_of(host), &mut self.hosts.jobs);
            for (source, job) in other.of_host(*theirs) {
                if jobs.in_the_way_of(host, source, max_jobs).is_none() {
                    let own = jobs.0.entry(host).or_default().0.entry(source);
                    let own = own.or_insert_with(|| Job { last_tried: self.age, ..job.clone() }.into());
                    own.name = own.name.or(job.name);
                }
            }
        }
    }

    /// `None` at level 1, whose state has no jobs, and for an erasure's writer.
    pub(super) fn job_mut(&mut self, host: HostId, source: SourceId) -> Option<&mut Job> {
        if self.level() < Level::SECOND || self.is_erasure(host, source) {
            return None;
        }
        if let Some(least) = self.hosts.jobs.in_the_way_of(host, source, self.max_jobs_of(host)) {
            self.keep_rules_without_name(host, least);
            self.hosts.jobs.0.entry(host).or_default().0.remove(&least);
        }
        Some(self.hosts.jobs.entry(host, source))
    }

    fn job_that_runs(&mut self, host: HostId, source: SourceId) -> Option<&mut Job> {
        let (age, job) = (self.age, self.job_mut(host, source)?);
        job.last_tried = age;
        Some(job)
    }

    pub(super) fn open_backup(
        &mut self,
        by: Principal,
        time: Timestamp,
        nonce: u64,
        source: SourceId,
        intent: Intent,
        decision: Option<&Decision>,
    ) -> Result<Outcome> {
        intent.date.map_or(Ok(()), |date| self.check_import(by, date, time))?;
        if intent.can_wait && self.free_places() == 0 && self.opened_with(by, nonce).is_none() {
            return Ok(Outcome::NoPlace);
        }
        // Rule 7: only a listed snapshot can be pinned.
        let is_own = |id: &SnapshotId| self.snapshots.get(*id).is_some_and(|listed| listed.host == by.host());
        let parent = intent.parent.filter(is_own);
        let opened = self.open(by, time, nonce, Role::Backup { source }, parent, decision)?;
        if let Outcome::Opened(opened) = &opened {
            self.writer_mut(opened.writer).date = intent.date;
        }
        let states_schedule = self.level() >= Level::FIFTH && intent.date.is_none();
        if let Some(job) = self.job_that_runs(by.host(), source) {
            (job.label, job.name) = (intent.label, intent.name.or(job.name));
            if states_schedule {
                job.schedule = intent.schedule;
            }
        }
        self.move_rules_to_name(by.host(), source);
        Ok(opened)
    }

    pub(super) fn note_snapshot(&mut self, snapshot: &Snapshot, time: Timestamp) {
        // A node can't read a record of a later level than its own, and every node must come to the same state.
        let is_readable = snapshot.record.version() <= self.level().0.max(2);
        let public =
            if is_readable { snapshot.public() } else { Public { is_flawed: true, ..Public::default() } };
        let (bytes, bytes_uploaded) = (snapshot.bytes, public.uploaded.sum());
        let figures = self.figures_of(snapshot.record.writer, time).map(|timed| Figures {
            bytes,
            bytes_uploaded,
            ..timed
        });
        let level = self.level();
        let Some(job) = self.job_that_runs(snapshot.host, snapshot.record.source) else { return };
        // An import is no run: it says nothing of how the job is doing.
        if public.comparison.as_ref().is_some_and(|comparison| comparison.is_import) {
            return;
        }
        let ending = if public.is_complete() { Ending::Complete } else { Ending::Incomplete };
        // The limits have passed a committed record's reason, but not that of one which a recovery found.
        let reason = Some(public.reason).filter(|reason| reason.len() <= MAX_NOTE_BYTES);
        let (writer, reason) = (Some(snapshot.record.writer), reason.unwrap_or_default());
        job.push(Run { writer, time, ending: ending(snapshot.id), reason, figures }, level);
    }

    /// Notes a snapshot that a recovery found, unless the lost ledger's remains know of it or of a later run.
    pub(super) fn recall_snapshot(&mut self, snapshot: &Snapshot) {
        let record = &snapshot.record;
        let last = self.hosts.jobs.get(snapshot.host, record.source).and_then(|job| job.runs.last());
        if last.is_none_or(|last| last.writer < Some(record.writer) && last.time <= record.time) {
            self.note_snapshot(snapshot, record.time);
        }
    }

    /// Notes that a backup's writer was closed without a snapshot.
    pub(super) fn note_closed(&mut self, writer: WriterId, time: Timestamp) {
        let Some(writer) = self.writers.get(&writer).filter(|writer| writer.date.is_none()) else { return };
        let (id, host, began) = (writer.id, writer.owner.host(), writer.opened_time);
        let Role::Backup { source } = writer.role else { return };
        let (figures, level) = (self.figures_of(id, time), self.level());
        let Some(job) = self.job_mut(host, source) else { return };
        // A crashed backup may be evicted only after the job's next run has succeeded.
        let is_known = |run: &Run| run.writer == Some(id) || run.ending != Ending::Failed && run.time > began;
        if !job.runs.iter().any(is_known) {
            job.push(
                Run { writer: Some(id), time, ending: Ending::Failed, reason: Bytes::new(), figures },
                level,
            );
        }
    }

    pub(super) fn note_failure(
        &mut self,
        by: Principal,
        time: Timestamp,
        source: SourceId,
        writer: Option<WriterId>,
        label: Bytes,
        reason: Bytes,
    ) {
        let level = self.level();
        let Some(job) = self.job_that_runs(by.host(), source) else { return };
        job.label = label;
        let is_same = |run: &&mut Run| run.writer == writer && (writer.is_some() || run.reason == reason);
        match job.runs.iter_mut().find(is_same) {
            Some(run) if run.ending == Ending::Failed => run.reason = reason,
            // Its snapshot was committed, though the host never heard so.
            Some(_) => {}
            None => job.push(Run { writer, time, ending: Ending::Failed, reason, figures: None }, level),
        }
    }

    pub(super) fn confirm_job(&mut self, by: Principal, host: HostId, source: SourceId) -> Result<()> {
        ensure!(by.sees_all_hosts() || by.host() == host, Denied, "a host may confirm only its own jobs");
        let is_known =
            self.hosts.jobs.get(host, source).is_some() || self.snapshots.newest(host, source).is_some();
        ensure!(is_known, NotFound, "there is no such job; see `cairn job list`");
        if let Some(job) = self.job_mut(host, source) {
            job.is_confirmed = true;
        }
        Ok(())
    }

    pub(super) fn dismiss_job(&mut self, by: Principal, host: HostId, source: SourceId) -> Result<()> {
        ensure!(by.sees_all_hosts() || by.host() == host, Denied, "a host may dismiss only its own jobs");
        let is_known =
            self.hosts.jobs.get(host, source).is_some() || self.snapshots.newest(host, source).is_some();
        ensure!(is_known, NoSuchJob, "there is no such job; see `cairn job list`");
        if let Some(job) = self.job_mut(host, source) {
            job.is_dismissed = true;
        }
        // From here on the jobs alone say whether the host has failed.
        if let Some(host) = self.hosts.get_mut(host) {
            host.last_failure = None;
        }
        Ok(())
    }
}
