//! Which of a host's series belong to one job, and so share their rules and their signs of life. No command goes by this.

use std::{cmp::Reverse, time::Duration};

use cairn_core::{HostId, SourceId};

use super::{Age, Ledger, Rules, Scope};

#[derive(Clone, Copy, PartialEq)]
enum Name {
    None,
    Hashed(SourceId),
    /// It went with an earlier ledger, and the series' records are too old to have it.
    Lost,
}

pub(super) struct KnownSeries {
    pub source: SourceId,
    name: Name,
    /// See [`JobMark::subject`](cairn_format::series::JobMark::subject).
    subject: Option<u64>,
    /// `None` if its runs are no longer known.
    last_tried: Option<Age>,
}

impl KnownSeries {
    /// Whether a run in `other` may have been one of this series' job.
    fn may_share_job_with(&self, other: &Self) -> bool {
        let may_be_namesakes = match (self.name, other.name) {
            (Name::None, _) | (_, Name::None) => self.source == other.source,
            (Name::Hashed(own), Name::Hashed(theirs)) => own == theirs,
            _ => true,
        };
        may_be_namesakes && self.subject.zip(other.subject).is_none_or(|(own, theirs)| own == theirs)
    }

    /// Whether it is known that its job has tried no backup for `period`. `all` are from [`Ledger::known_series`].
    pub fn has_stopped(&self, all: &[Self], period: Duration, now: Age) -> bool {
        let is_recent = |other: &&Self| other.last_tried.is_some_and(|age| now < age.after(period));
        self.last_tried.is_some()
            && !all.iter().take_while(is_recent).any(|other| self.may_share_job_with(other))
    }
}

impl Ledger {
    /// The one that was tried last comes first.
    pub(super) fn known_series(
        &self,
        host: HostId,
        is_running: impl Fn(SourceId) -> bool,
    ) -> Vec<KnownSeries> {
        let is_crowded = self.hosts.jobs.of_host(host).count() >= self.max_jobs_of(host);
        let of_dropped = is_crowded.then(|| self.hosts.jobs.last_try_of_dropped(host));
        let describe = |source| {
            let (job, last) = (self.hosts.jobs.get(host, source), self.snapshots.last_begun(host, source));
            let last = last.as_ref();
            let mark = last.and_then(|last| last.public().job);
            let is_inherited = last.is_some_and(|last| self.lineage.has_inherited(last.record.writer));
            // A run that was only recalled from its record has no figures. Any other has told the job's name.
            let has_opened = job
                .is_some_and(|job| job.runs.iter().any(|run| run.writer.is_some() && run.figures.is_some()));
            let name = match job.and_then(|job| job.name).or_else(|| mark?.name) {
                Some(name) => Name::Hashed(name),
                None if is_inherited && mark.is_none() && !has_opened => Name::Lost,
                None => Name::None,
            };
            let last_tried = match job.filter(|job| job.last_tried > Age(0) || !job.runs.is_empty()) {
                _ if is_running(source) => Some(self.age),
                Some(job) => Some(job.last_tried),
                // A removal of the host drops its jobs too, and may be taken back.
                None if is_inherited => None,
                None => of_dropped.or(last.filter(|last| last.record.version() == 1).map(|_| Age(0))),
            };
            KnownSeries { source, name, subject: mark.map(|mark| mark.subject), last_tried }
        };
        let mut all = Vec::from_iter(self.sources(host).into_iter().map(describe));
        all.sort_by_key(|series| Reverse(series.last_tried));
        all
    }

    /// The rules of the series' job. If it can't be told which job that is, they keep all that any may, or the `host_rules`.
    pub(super) fn rules_of(&self, host: HostId, series: &KnownSeries, host_rules: &Rules) -> Option<Rules> {
        let under = |key| self.keeping.rules.get(&Scope::Job(host, key)).cloned();
        under(series.source).or_else(|| match series.name {
            Name::None => None,
            Name::Hashed(name) => under(name),
            Name::Lost => Some(host_rules.clone().or_longer(self.longest_rules_of_lost_names(host)?)),
        })
    }

    fn longest_rules_of_lost_names(&self, host: HostId) -> Option<Rules> {
        // A mirror lists every series of a name that has rules, without the label that a run would give.
        let is_from_mirror = |name| {
            self.hosts.jobs.of_host(host).any(|(_, job)| job.name == Some(name) && job.label.is_empty())
        };
        let may_be_lost = |key| self.snapshots.newest(host, key).is_none() && !is_from_mirror(key);
        let of_jobs =
            self.keeping.rules.range(Scope::Job(host, SourceId(0))..=Scope::Job(host, SourceId(u64::MAX)));
        let lost = of_jobs.filter(|(scope, _)| matches!(scope, Scope::Job(_, key) if may_be_lost(*key)));
        lost.map(|(_, rules)| rules.clone()).reduce(Rules::or_longer)
    }
}
