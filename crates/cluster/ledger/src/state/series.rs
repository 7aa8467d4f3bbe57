//! A summary of each series, so that neither a backup nor a question about the fleet reads every snapshot. It is stored only from level 8.

use cairn_core::{HostId, SnapshotId, SourceId};
use serde::{Deserialize, Serialize};

use super::{Snapshot, packed::Packed, table::Table};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SeriesSummary {
    pub count: usize,
    /// The sealed bytes of its records.
    pub record_bytes: u64,
    /// The size of its snapshots' files, as their host reported it.
    pub bytes: u128,
    /// See [`Snapshots::last_begun`](super::Snapshots::last_begun).
    pub last_begun: SnapshotId,
}

impl Packed for SeriesSummary {}

pub(super) type Summaries = Table<(HostId, SourceId), SeriesSummary>;

impl SeriesSummary {
    /// `None` if the series has no snapshots.
    pub fn of(series: &[&Snapshot]) -> Option<Self> {
        let record_bytes = series.iter().map(|snapshot| snapshot.record.sealed.len() as u64).sum();
        let bytes = series.iter().map(|snapshot| u128::from(snapshot.bytes)).sum();
        Some(Self { count: series.len(), record_bytes, bytes, last_begun: last_begun(series)? })
    }

    /// `last` is the snapshot that the summary names.
    pub fn with(self, added: &Snapshot, last: &Snapshot) -> Option<Self> {
        let record_bytes = self.record_bytes + added.record.sealed.len() as u64;
        let bytes = self.bytes + u128::from(added.bytes);
        Some(Self { count: self.count + 1, record_bytes, bytes, last_begun: last_begun(&[last, added])? })
    }

    /// `None` if the rest of the series must be read.
    pub fn without(self, removed: &Snapshot) -> Option<Self> {
        let record_bytes = self.record_bytes - removed.record.sealed.len() as u64;
        let bytes = self.bytes.saturating_sub(removed.bytes.into());
        (removed.id != self.last_begun).then_some(Self { count: self.count - 1, record_bytes, bytes, ..self })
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

/// The sum of a host's summaries. A pool has too many series to add them up for every backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct HostSummary {
    pub count: usize,
    pub record_bytes: u64,
    pub bytes: u128,
}

impl Packed for HostSummary {}

impl HostSummary {
    /// The sum once one series has changed. `None` if no snapshot is left.
    pub fn after(self, old: Option<SeriesSummary>, new: Option<SeriesSummary>) -> Option<Self> {
        let [old, new] =
            [old, new].map(|it| it.map_or((0, 0, 0), |it| (it.count, it.record_bytes, it.bytes)));
        let sum = Self {
            count: self.count + new.0 - old.0,
            record_bytes: self.record_bytes + new.1 - old.1,
            bytes: self.bytes + new.2 - old.2,
        };
        (sum.count > 0).then_some(sum)
    }
}
