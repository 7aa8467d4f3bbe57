//! Snapshots from which a path was erased have several records under one id. Each record has a row of its own. The earlier
//! ones count as forgotten, and so wait out the delay, the lock and the holds (rule 38), but readers see only the latest.

use std::{cell::OnceCell, collections::BTreeSet};

use cairn_core::{ChunkId, SnapshotId, Timestamp, WriterId};
use cairn_format::snapshot::SnapshotRecord;
use cairn_ledger::{Ledger, Snapshot, View, Wholeness};
use rustc_hash::FxHashMap;

use crate::SnapshotRow;

/// The writer of each revised snapshot's last revision.
fn latest_in(rows: &[SnapshotRow]) -> FxHashMap<SnapshotId, WriterId> {
    let mut latest = FxHashMap::default();
    for revision in rows.iter().filter_map(|row| row.record.revision()) {
        let writer = latest.entry(revision.of).or_insert(revision.writer);
        *writer = revision.writer.max(*writer);
    }
    latest
}

fn is_latest(row: &SnapshotRow, latest: &FxHashMap<SnapshotId, WriterId>) -> bool {
    latest.is_empty() || latest.get(&row.record.id()).copied() == row.record.revised_by()
}

pub fn keep_only_latest(rows: &mut Vec<SnapshotRow>) {
    let latest = latest_in(rows);
    rows.retain(|row| is_latest(row, &latest));
}

pub fn count_snapshots(rows: &[SnapshotRow]) -> u64 {
    let latest = latest_in(rows);
    rows.iter().filter(|row| is_latest(row, &latest)).count() as u64
}

/// The cluster's version of this row's snapshot, if the row is a later one. Another cluster has then written it.
pub fn hidden_by(row: &SnapshotRow, ledger: &Ledger) -> Option<Snapshot> {
    let revision = row.record.revision()?;
    ledger.snapshots().get_kept(revision.of).filter(|own| own.record.revised_by() < Some(revision.writer))
}

/// Drops the revisions of a rehearsal that had taken the mirror, and those of the original if they are given up.
/// One stays while it may be the only copy that restores.
pub fn drop_foreign(rows: &mut Vec<SnapshotRow>, ledger: &Ledger, also_originals: bool) {
    rows.retain(|row| {
        hidden_by(row, ledger).is_none_or(|own| ledger.snapshots().wholeness(&own) != Wholeness::Whole)
            || !also_originals
                && row.record.revised_by().is_some_and(|writer| ledger.lineage().has_inherited(writer))
    });
}

/// For a push that dates nothing else. Each of these snapshots stays listed if it was, in its latest version alone.
pub fn supersede(rows: &mut [SnapshotRow], ids: &BTreeSet<SnapshotId>, now: Timestamp) {
    let latest = latest_in(rows);
    let listed =
        BTreeSet::from_iter(rows.iter().filter(|row| row.forgotten.is_none()).map(|row| row.record.id()));
    for row in rows.iter_mut().filter(|row| ids.contains(&row.record.id())) {
        let is_listed = is_latest(row, &latest) && listed.contains(&row.record.id());
        row.forgotten = row.forgotten.or(Some(now)).filter(|_| !is_listed);
    }
}

/// What a push asks about revisions. Most pushes meet none, and never build these tables.
pub struct Revised<'a> {
    view: &'a View,
    rows: &'a [SnapshotRow],
    roots: OnceCell<FxHashMap<SnapshotId, ChunkId>>,
    versions: OnceCell<FxHashMap<SnapshotId, Vec<&'a SnapshotRow>>>,
}

impl<'a> Revised<'a> {
    pub fn of(view: &'a View, rows: &'a [SnapshotRow]) -> Self {
        Self { view, rows, roots: Default::default(), versions: Default::default() }
    }

    /// The view's index lacks the listings that an erasure has written since it was pinned.
    pub fn is_in_view(&self, snapshot: &Snapshot) -> bool {
        let roots = || self.roots.get_or_init(|| self.view.roots.iter().copied().collect());
        snapshot.record.revision().is_none() || roots().get(&snapshot.id) == Some(&snapshot.record.root)
    }

    /// The mirror's rows of one snapshot. It shows the last.
    pub fn versions_of(&self, id: SnapshotId) -> &[&'a SnapshotRow] {
        let versions = self.versions.get_or_init(|| {
            let (mut rows, mut by_id) = (Vec::from_iter(self.rows), FxHashMap::<_, Vec<_>>::default());
            rows.sort_by_cached_key(|row| row.record.revised_by());
            rows.into_iter().for_each(|row| by_id.entry(row.record.id()).or_default().push(row));
            by_id
        });
        versions.get(&id).map_or(&[], Vec::as_slice)
    }

    /// Those that came before this record.
    pub fn earlier_than(&self, record: &SnapshotRecord) -> &[&'a SnapshotRow] {
        let Some(revision) = record.revision() else { return &[] };
        let all = self.versions_of(revision.of);
        &all[..all.partition_point(|row| row.record.revised_by() < Some(revision.writer))]
    }
}
