//! The figures of a job's runs, and its last test restore. All is from level 3, and is only ever shown.
//!
//! Monitors and metrics have no keys, so everything here but the encrypted notes is in the clear, and holds no name or path.

use bytes::Bytes;
use cairn_core::{Level, Numbered, Principal, Result, SnapshotId, SourceId, Timestamp, WriterId, ensure};
use cairn_format::series::Totals;
use serde::{Deserialize, Serialize};

use super::Ledger;

/// The ledger knows some of these by itself, and the host adds the rest if it lives to do so.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Figures {
    pub millis: u64,
    /// The size of its files.
    pub bytes: u64,
    /// After compression, and before parity.
    pub bytes_uploaded: u64,
    pub cause: Option<Cause>,
    pub profile: Option<Box<Profile>>,
    /// From level 6. This failure came later in the run before it, as in its `after`. It has that one's figures, and is shown in its place.
    #[n(6)]
    pub is_sequel: bool,
}

impl Figures {
    /// The first level that has all of these.
    pub(super) fn level(&self) -> Level {
        match &self.profile {
            Some(profile) if profile.changes.is_some() => Level::EIGHTH,
            _ if self.is_sequel => Level::SIXTH,
            _ => Level::THIRD,
        }
    }
}

/// The kind of a failure, for whoever can't decrypt its reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Its files, its commands or its settings.
    Host,
    /// By a signal, or by the admin.
    Stopped,
    Refused,
    Full,
    Cluster,
}

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Profile {
    pub spent: Spent,
    pub bytes_read: u64,
    pub read: WhyRead,
    /// From level 8. How the backup found its changes on each volume, as an encrypted note.
    #[n(4)]
    pub changes: Option<Bytes>,
}

/// Where a run's time went, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Numbered)]
pub struct Spent {
    /// Or the command that makes a dump.
    pub disk: u64,
    pub processor: u64,
    /// On reading or on uploads.
    pub limit: u64,
    pub nodes: u64,
    /// In the cluster's queue.
    pub turn: u64,
}

/// The files that were opened, and their sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Numbered)]
pub struct WhyRead {
    pub new: Totals,
    pub changed: Totals,
    /// They looked the same, but their timestamps couldn't be relied on.
    pub in_doubt: Totals,
    pub forced: Totals,
}

#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct TestRestore {
    /// The ledger sets this.
    pub time: Timestamp,
    pub snapshot: SnapshotId,
    pub restored: Totals,
    /// Why it failed, encrypted.
    pub failure: Option<Bytes>,
}

impl Ledger {
    /// What the ledger knows of a run whose writer is ending.
    pub(super) fn figures_of(&self, writer: WriterId, time: Timestamp) -> Option<Figures> {
        let began = self.writers.get(&writer).filter(|_| self.level() >= Level::THIRD)?.opened_time;
        Some(Figures { millis: time.0.saturating_sub(began.0), ..Figures::default() })
    }

    pub(super) fn note_run(
        &mut self,
        by: Principal,
        source: SourceId,
        writer: Option<WriterId>,
        figures: Figures,
    ) {
        let job = self.hosts.jobs.get_mut(by.host(), source);
        if figures.is_sequel {
            if let Some([.., earlier, run]) = job.map(|job| &mut job.runs[..])
                && run.writer.is_none()
                && run.ending == super::Ending::Failed
            {
                let known = earlier.figures.clone().unwrap_or_default();
                run.figures = Some(Figures { cause: figures.cause, is_sequel: true, ..known });
            }
        } else if let Some(run) = job.and_then(|job| job.runs.iter_mut().rfind(|run| run.writer == writer)) {
            // A run whose snapshot was committed hasn't failed, whatever its host heard.
            let known = run.figures.take().unwrap_or_default();
            run.figures = Some(match run.ending {
                super::Ending::Failed => figures,
                _ => Figures { millis: figures.millis, profile: figures.profile, ..known },
            });
        }
    }

    pub(super) fn note_test(&mut self, by: Principal, time: Timestamp, test: TestRestore) -> Result<()> {
        // A snapshot that has expired meanwhile says nothing of those that are left.
        let Some(snapshot) = self.snapshots.get(test.snapshot) else { return Ok(()) };
        let (host, source) = (snapshot.host, snapshot.record.source);
        ensure!(by == Principal::Admin || by.host() == host, Denied, "a host may test only its own jobs");
        if let Some(job) = self.job_mut(host, source) {
            job.test = Some(TestRestore { time, ..test });
        }
        Ok(())
    }
}
