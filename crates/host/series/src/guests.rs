//! The series that a job has begun, one for each of its guests.

use bytes::Bytes;
use cairn_core::{Result, SourceId, Timestamp};
use cairn_format::keys::HostKeys;
use cairn_ledger::{
    Ending,
    fleet::{Age, ListJobs, ListedJob},
};
use cairn_ledger_client::LedgerClient;

use super::{Job, Label, summary};

pub struct GuestSeries {
    pub source: SourceId,
    /// As the ledger has it.
    pub label: Bytes,
    pub last_saved: Option<Timestamp>,
    paths: String,
}

impl GuestSeries {
    /// Of the guests that have had this name, the one that was saved last.
    pub fn named<'a>(all: &'a [Self], name: &str) -> Option<&'a Self> {
        let paths = summary(&[format!("/{name}").into_bytes()]);
        all.iter().filter(|series| series.paths == paths).max_by_key(|series| series.last_saved)
    }
}

impl Job {
    /// The series with this job's name and machine, but for those that someone has dismissed. If the job
    /// [follows its guest](Self::follows_guest), any machine will do.
    pub async fn series_of_guests(&self, ledger: &LedgerClient, keys: &HostKeys) -> Result<Vec<GuestSeries>> {
        let own = |ListedJob { source, job, .. }| {
            let Label { name, machine, paths } = Label::open(keys, &job.label)?;
            let last_saved = job.runs.iter().rfind(|run| run.ending != Ending::Failed).map(|run| run.time);
            let is_own =
                name == self.name && (machine == self.machine || self.follows_guest) && !job.is_dismissed;
            is_own.then_some(GuestSeries { source, label: job.label, last_saved, paths })
        };
        let age = Age { now: ledger.env().wall_clock(), old_after: Default::default() };
        let (mut found, mut next) = (Vec::new(), Some(SourceId(0)));
        while let Some(first) = next {
            let page = ledger.ask(ListJobs { host: None, first, age }).await?;
            next = page.last().and_then(|last| last.source.0.checked_add(1)).map(SourceId);
            found.extend(page.into_iter().filter_map(own));
        }
        Ok(found)
    }
}
