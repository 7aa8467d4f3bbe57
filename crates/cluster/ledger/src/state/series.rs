//! A summary of each series, so that neither a backup nor a question about the fleet reads every snapshot. It isn't stored.

use cairn_core::{HostId, SnapshotId, SourceId};
use imbl::OrdMap;

use super::Snapshot;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct SeriesSummary {
    pub count: usize,
    /// The sealed bytes of its records.
    pub record_bytes: u64,
    /// See [`Snapshots::last_begun`](super::Snapshots::last_begun).
    pub last_begun: SnapshotId,
}

pub(super) type Summaries = OrdMap<(HostId, SourceId), SeriesSummary>;

impl SeriesSummary {
    /// `None` if the series has no snapshots.
    pub fn of(series: &[&Snapshot]) -> Option<Self> {
        let record_bytes = series.iter().map(|snapshot| snapshot.record.sealed.len() as u64).sum();
        Some(Self { count: series.len(), record_bytes, last_begun: last_begun(series)? })
    }

    /// `last` is the snapshot that the summary names.
    pub fn with(self, added: &Snapshot, last: &Snapshot) -> Option<Self> {
        let record_bytes = self.record_bytes + added.record.sealed.len() as u64;
        Some(Self { count: self.count + 1, record_bytes, last_begun: last_begun(&[last, added])? })
    }

    /// `None` if the rest of the series must be read.
    pub fn without(self, removed: &Snapshot) -> Option<Self> {
        let record_bytes = self.record_bytes - removed.record.sealed.len() as u64;
        (removed.id != self.last_begun).then_some(Self { count: self.count - 1, record_bytes, ..self })
    }
}

/// It decodes only one record, unless that is an import.
fn last_begun(series: &[&Snapshot]) -> Option<SnapshotId> {
    let opened_last = series.iter().max_by_key(|snapshot| (snapshot.record.writer, snapshot.committed));
    let by_precedence =
        || series.iter().max_by_key(|snapshot| (snapshot.record.precedence(), snapshot.committed));
    opened_last
        .filter(|snapshot| !snapshot.record.is_import())
        .or_else(by_precedence)
        .map(|snapshot| snapshot.id)
}
