//! Jobs, their runs and their test restores, as replies show them.

use cairn_core::{SnapshotId, Timestamp};
use cairn_format::series::short_id;
use cairn_ledger::{
    Cause, Ending, TestRestore, WhyRead,
    fleet::{ListedJob, Trouble},
};
use serde::{Serialize, Serializer};
use utoipa::ToSchema;

use super::found::Found;
use crate::json::as_text;

#[derive(Serialize, ToSchema)]
pub struct Job {
    pub host: String,
    /// Its name, or else its id.
    pub job: String,
    pub id: String,
    pub machine: String,
    pub paths: String,
    pub failed: bool,
    pub incomplete: bool,
    pub mixed: bool,
    pub old: bool,
    pub dismissed: bool,
    /// Oldest first. In a list of the fleet's jobs, only the last.
    pub runs: Vec<Run>,
    pub test: Option<Test>,
    /// `None` if it has none, or the credential can't read it.
    #[serde(skip)]
    pub name: Option<String>,
    #[serde(skip)]
    pub trouble: Trouble,
}

/// A run that crashed has no figures.
#[derive(Serialize, ToSchema)]
pub struct Run {
    /// When it ended.
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub time: Timestamp,
    pub result: RunResult,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = Option<String>)]
    pub snapshot: Option<SnapshotId>,
    /// The host's own words, or else what can be told without a key.
    pub reason: Option<String>,
    #[schema(value_type = Option<String>)]
    pub cause: Option<Cause>,
    #[serde(rename = "seconds")]
    #[schema(value_type = Option<f64>)]
    pub took: Option<Millis>,
    pub bytes: Option<u64>,
    pub bytes_uploaded: Option<u64>,
    pub bytes_read: Option<u64>,
    #[serde(rename = "spent_seconds")]
    pub spent: Option<Spent>,
    #[schema(value_type = Option<Object>)]
    pub opened: Option<WhyRead>,
    /// For each volume, how the backup found its changes, and why no faster way.
    pub changes: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RunResult {
    Complete,
    Incomplete,
    Failed,
}

/// A span of time. JSON shows it in seconds.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Millis(pub u64);

/// Where a run's time went.
#[derive(Clone, Copy, Default, Serialize, ToSchema)]
pub struct Spent {
    #[schema(value_type = f64)]
    pub disk: Millis,
    #[schema(value_type = f64)]
    pub processor: Millis,
    #[schema(value_type = f64)]
    pub limit: Millis,
    #[schema(value_type = f64)]
    pub nodes: Millis,
    #[schema(value_type = f64)]
    pub turn: Millis,
}

#[derive(Serialize, ToSchema)]
pub struct Test {
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub time: Timestamp,
    pub result: TestResult,
    #[serde(serialize_with = "as_text")]
    #[schema(value_type = String)]
    pub snapshot: SnapshotId,
    pub files: u64,
    pub bytes: u64,
    /// Why it failed.
    pub reason: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TestResult {
    Passed,
    Failed,
}

impl Serialize for Millis {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(self.0 as f64 / 1000.0)
    }
}

impl Spent {
    /// Each part with its name.
    pub fn parts(self) -> [(&'static str, Millis); 5] {
        let Self { disk, processor, limit, nodes, turn } = self;
        [("disk", disk), ("processor", processor), ("limit", limit), ("nodes", nodes), ("turn", turn)]
    }

    /// Hosts give the figures, so no sum may overflow.
    pub(super) fn plus(self, more: cairn_ledger::Spent) -> Self {
        let add = |sum: Millis, more| Millis(sum.0.saturating_add(more));
        Self {
            disk: add(self.disk, more.disk),
            processor: add(self.processor, more.processor),
            limit: add(self.limit, more.limit),
            nodes: add(self.nodes, more.nodes),
            turn: add(self.turn, more.turn),
        }
    }
}

impl Job {
    pub(super) fn of(found: &Found) -> Self {
        let ListedJob { source, job, trouble, .. } = &found.listed;
        Self {
            host: found.host.clone(),
            job: found.name(),
            id: short_id(*source),
            machine: found.label.machine.clone(),
            paths: found.label.paths.clone(),
            failed: trouble.failed.is_some(),
            incomplete: trouble.is_incomplete,
            mixed: trouble.is_mixed,
            old: trouble.is_old,
            dismissed: job.is_dismissed,
            runs: found.runs().map(|(run, snapshot)| Run::of(found, run, snapshot)).collect(),
            test: job.test.as_ref().map(|test| Test::of(found, test)),
            name: found.label.name.clone(),
            trouble: *trouble,
        }
    }
}

impl Run {
    fn of(found: &Found, run: &cairn_ledger::Run, snapshot: Option<SnapshotId>) -> Self {
        let result = match run.ending {
            Ending::Complete(_) => RunResult::Complete,
            Ending::Incomplete(_) => RunResult::Incomplete,
            Ending::Failed => RunResult::Failed,
        };
        let figures = run.figures.as_ref();
        let profile = figures.and_then(|figures| figures.profile.as_deref());
        Self {
            time: run.time,
            result,
            snapshot,
            reason: found.reason(run),
            cause: figures.and_then(|figures| figures.cause),
            took: figures.map(|figures| Millis(figures.millis)),
            bytes: figures.map(|figures| figures.bytes),
            bytes_uploaded: figures.map(|figures| figures.bytes_uploaded),
            bytes_read: profile.map(|profile| profile.bytes_read),
            spent: profile.map(|profile| Spent::default().plus(profile.spent)),
            changes: profile.map(|profile| found.changes(profile)).unwrap_or_default(),
            opened: profile.map(|profile| profile.read),
        }
    }
}

impl Test {
    pub(super) fn of(found: &Found, test: &TestRestore) -> Self {
        Self {
            time: test.time,
            result: if test.failure.is_some() { TestResult::Failed } else { TestResult::Passed },
            snapshot: test.snapshot,
            files: test.restored.files,
            bytes: test.restored.bytes,
            reason: found.why_test_failed(test),
        }
    }
}
