//! The list of snapshots, and what is known of damage to them.

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{
    Epoch, HostId, Level, Numbered, ObjectRef, Position, Principal, Result, SnapshotId, SourceId, Timestamp,
    ensure,
};
use cairn_format::snapshot::SnapshotRecord;
use imbl::OrdMap;

use super::{
    Batch, Forgotten, KeptRecords, Ledger, Outline, Reliance, Role, Shared, Snapshot, TrashEntry, Wholeness,
    reliance::Bounds,
    series::{HostSummary, SeriesSummary, Summaries},
    table::{Stored, Table},
    trash::Trash,
};

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Snapshots {
    listed: Table<SnapshotId, Snapshot>,
    by_source: Table<(HostId, SourceId, Position), SnapshotId>,
    /// Forgotten but pinned, each with the position that forgot it.
    pub(super) pinned: Shared<BTreeMap<SnapshotId, (Snapshot, Position)>>,
    pub(super) records: KeptRecords,
    last_loss: Epoch,
    assessed_loss: Epoch,
    pub(super) damaged: Shared<BTreeSet<SnapshotId>>,
    /// Snapshots that are whole unless a host has forged a copy. They stay so after the lost packs have been retired.
    #[serde(default)]
    distrusted: Shared<BTreeSet<SnapshotId>>,
    #[serde(default)]
    pub(super) bounds: Bounds,
    #[serde(default)]
    pub(super) trash: Trash,
    /// `None` if a pack has been given up since the store was last known to be whole.
    #[n(11)]
    pub(super) doubts: Option<super::doubts::Doubts>,
    /// What any snapshot of each host may rely on, lost packs included. Nothing is known of a host that has none.
    #[n(12)]
    #[serde(with = "super::cautious")]
    pub(super) bounds_of_hosts: OrdMap<HostId, std::sync::Arc<super::reliance::Bound>>,
    #[n(13)]
    pub(super) copying: super::fill_stages::Copying,
    #[serde(skip)]
    summaries: Summaries,
    #[serde(skip)]
    totals: Table<HostId, HostSummary>,
}

super::rows::rows!(Snapshots {
    placement { 4 records: Rows, 5 last_loss: OneRow }
    catalog {
        1 listed: Rows,
        2 by_source: Rows,
        3 pinned: Rows,
        6 assessed_loss: OneRow,
        7 damaged: OneRow,
        8 distrusted: OneRow,
        9 bounds: Rows,
        10 trash: Rows,
        11 doubts: OneRow,
        12 bounds_of_hosts: Rows,
        13 copying: Rows,
    }
    unstored { summaries, totals }
});

impl Snapshots {
    pub fn count(&self) -> usize {
        self.listed.len()
    }

    /// The size of the listed snapshots' files, as their hosts reported it.
    pub fn bytes(&self) -> u64 {
        self.totals.values().map(|host| host.bytes).sum::<u128>().try_into().unwrap_or(u64::MAX)
    }

    pub(super) fn tables(&mut self) -> impl Iterator<Item = &mut dyn Stored> {
        let own: [&mut dyn Stored; _] =
            [&mut self.listed, &mut self.by_source, &mut self.trash, &mut self.summaries, &mut self.totals];
        own.into_iter().chain(self.records.tables())
    }

    /// A snapshot that `by_source` names.
    fn indexed(&self, id: SnapshotId) -> Snapshot {
        self.get(id).expect("a series has only listed snapshots")
    }

    pub fn is_listed(&self, id: SnapshotId) -> bool {
        self.listed.contains_key(&id)
    }

    pub fn in_trash(&self, id: SnapshotId) -> Option<Forgotten> {
        self.trash.get(&id)
    }

    /// As [`Snapshots::forgotten`], without unpacking a record.
    pub fn trash_entries(&self) -> impl Iterator<Item = (SnapshotId, TrashEntry)> {
        self.trash.rows(..).map(|(id, row)| (id, row.head()))
    }

    /// The ids of a host's listed snapshots, by source and then age.
    pub fn ids_of_host(&self, host: HostId) -> impl Iterator<Item = SnapshotId> {
        let range = (host, SourceId(0), Position(0))..=(host, SourceId(u64::MAX), Position(u64::MAX));
        self.by_source.range(range).map(|(_, id)| id)
    }

    /// The ids of one series, oldest first, each with the position that committed it.
    pub(crate) fn ids_of_series(
        &self,
        host: HostId,
        source: SourceId,
    ) -> impl DoubleEndedIterator<Item = (Position, SnapshotId)> {
        let range = (host, source, Position(0))..=(host, source, Position(u64::MAX));
        self.by_source.range(range).map(|((.., committed), id)| (committed, id))
    }

    pub(crate) fn outline(&self, id: SnapshotId) -> Option<Outline> {
        self.listed.row(&id).map(|row| row.head())
    }

    /// A listed snapshot.
    pub fn get(&self, id: SnapshotId) -> Option<Snapshot> {
        self.listed.get(&id)
    }

    /// A snapshot that is listed, pinned or in the trash.
    pub fn get_kept(&self, id: SnapshotId) -> Option<Snapshot> {
        let pinned = || self.pinned.get(&id).map(|(snapshot, _)| snapshot.clone());
        self.get(id).or_else(pinned).or_else(|| self.trash.get(&id).map(|old| old.snapshot))
    }

    /// What is in the trash.
    pub fn forgotten(&self) -> impl Iterator<Item = Forgotten> {
        self.trash.values()
    }

    /// Whether only a writer's pin keeps some snapshot.
    pub fn has_pinned(&self) -> bool {
        !self.pinned.is_empty()
    }

    /// How many damaged snapshots there are outside the trash.
    pub fn count_damaged(&self) -> usize {
        self.damaged.iter().filter(|&id| !self.trash.contains_key(id)).count()
    }

    /// The listed snapshots, by id, from `first` on.
    pub fn from(&self, first: SnapshotId) -> impl Iterator<Item = Snapshot> {
        self.listed.range(first..).map(|(_, snapshot)| snapshot)
    }

    /// The listed snapshots, by host, then source, then age, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = Snapshot> {
        self.by_source.values().map(|id| self.indexed(id))
    }

    pub fn of_host(&self, host: HostId) -> impl Iterator<Item = Snapshot> {
        self.ids_of_host(host).map(|id| self.indexed(id))
    }

    pub fn count_of(&self, host: HostId) -> usize {
        self.totals.get(&host).unwrap_or_default().count
    }

    /// The series that have a listed snapshot, in order.
    pub fn all_series(&self) -> impl Iterator<Item = (HostId, SourceId)> {
        self.summaries.keys()
    }

    /// The listed snapshots that were committed after `position`. It takes one look at each series.
    pub(super) fn committed_after(&self, position: Position) -> impl Iterator<Item = Snapshot> {
        let first = Position(position.0.saturating_add(1));
        let later = self.summaries.keys().flat_map(move |(host, source)| {
            self.by_source.range((host, source, first)..=(host, source, Position(u64::MAX)))
        });
        later.map(|(_, id)| self.indexed(id))
    }

    /// How many snapshots [`Snapshots::kept_of_host`] gives, and their sealed bytes.
    pub(super) fn size_of_host(&self, host: HostId) -> (usize, u64) {
        let listed = self.totals.get(&host).into_iter().map(|sum| (sum.count, sum.record_bytes));
        let pinned = self.pinned.values().filter(|(snapshot, _)| snapshot.host == host);
        let all = listed.chain(pinned.map(|(snapshot, _)| (1, snapshot.record.sealed.len() as u64)));
        all.fold((0, 0), |sum, (count, bytes)| (sum.0 + count, sum.1 + bytes))
    }

    /// One series, oldest first.
    pub fn series(&self, host: HostId, source: SourceId) -> impl DoubleEndedIterator<Item = Snapshot> {
        self.ids_of_series(host, source).map(|(_, id)| self.indexed(id))
    }

    /// The one that began last. A run that overran commits after a later one, and yet has the older files.
    /// An import counts only in a series that has nothing else.
    pub fn last_begun(&self, host: HostId, source: SourceId) -> Option<Snapshot> {
        self.get(self.summaries.get(&(host, source))?.last_begun)
    }

    /// The one that was committed last, and likewise.
    pub fn newest(&self, host: HostId, source: SourceId) -> Option<Snapshot> {
        self.series(host, source)
            .rfind(|snapshot| !snapshot.record.is_import())
            .or_else(|| self.last_begun(host, source))
    }

    /// The series in which the host has a listed snapshot.
    pub fn sources(&self, host: HostId) -> impl Iterator<Item = SourceId> {
        self.sources_from(host, SourceId(0))
    }

    pub(crate) fn sources_from(&self, host: HostId, first: SourceId) -> impl Iterator<Item = SourceId> {
        self.summaries.rows((host, first)..=(host, SourceId(u64::MAX))).map(|((_, source), _)| source)
    }

    /// The host's series that last saved this [subject](cairn_format::series::JobMark::subject), or don't say what they saved.
    pub(crate) fn sources_of_subject(&self, host: HostId, subject: u64) -> impl Iterator<Item = SourceId> {
        let may_be_own =
            move |id| self.outline(id).and_then(|last| last.subject).is_none_or(|it| it == subject);
        let all = self.summaries.range((host, SourceId(0))..=(host, SourceId(u64::MAX)));
        all.filter(move |(_, summary)| may_be_own(summary.last_begun)).map(|((_, source), _)| source)
    }

    pub(super) fn kept_of_host(&self, host: HostId) -> impl Iterator<Item = Snapshot> {
        let pinned = self.pinned.values().map(|(snapshot, _)| snapshot.clone());
        self.of_host(host).chain(pinned.filter(move |snapshot| snapshot.host == host))
    }

    /// The listed snapshot of that host and source that was committed at `position`.
    pub(super) fn committed_at(
        &self,
        host: HostId,
        source: SourceId,
        position: Position,
    ) -> Option<Snapshot> {
        self.get(self.by_source.get(&(host, source, position))?)
    }

    /// The roots of collection: the snapshots that are listed, pinned or in the trash.
    pub fn kept(&self) -> impl Iterator<Item = Snapshot> {
        let pinned = self.pinned.values().map(|(snapshot, _)| snapshot.clone());
        self.listed.values().chain(pinned).chain(self.forgotten().map(|old| old.snapshot))
    }

    /// The epoch that the last loss of a pack began.
    pub fn last_loss(&self) -> Epoch {
        self.last_loss
    }

    pub fn assessed_loss(&self) -> Epoch {
        self.assessed_loss
    }

    pub fn damaged(&self) -> &BTreeSet<SnapshotId> {
        &self.damaged
    }

    pub fn wholeness(&self, snapshot: &Snapshot) -> Wholeness {
        if self.copying.unfilled.contains(&snapshot.id) {
            Wholeness::Unassessed
        } else if self.damaged.contains(&snapshot.id) {
            Wholeness::Damaged
        } else if snapshot.checked_loss.max(self.assessed_loss) < self.last_loss
            && !self.bounds.has(snapshot.id)
        {
            Wholeness::Unassessed
        } else {
            Wholeness::Whole
        }
    }

    /// What a backup may assume of its parent. Only a host has the keys to verify the copies that outlasted a loss.
    pub fn wholeness_as_parent(&self, snapshot: &Snapshot) -> Wholeness {
        if self.is_distrusted(snapshot.id) { Wholeness::Damaged } else { self.wholeness(snapshot) }
    }

    pub fn is_distrusted(&self, snapshot: SnapshotId) -> bool {
        self.distrusted.contains(&snapshot) || self.copying.unfilled.contains(&snapshot)
    }

    /// The listed snapshots that are whole only if copies which nobody has verified are right.
    pub fn unverified(&self) -> impl Iterator<Item = Snapshot> {
        self.distrusted().filter(|id| !self.damaged.contains(id)).filter_map(|id| self.get(id))
    }

    /// What a listing says. Retention holds a whole series for a snapshot that is unassessed, so it loses no older one
    /// for the sake of an unverified one. The next backup is verified, and ends that.
    pub fn wholeness_as_listed(&self, snapshot: &Snapshot) -> Wholeness {
        let is_last = || self.last_begun(snapshot.host, snapshot.record.source).as_ref() == Some(snapshot);
        match self.wholeness(snapshot) {
            Wholeness::Whole if self.is_distrusted(snapshot.id) && is_last() => Wholeness::Unassessed,
            wholeness => wholeness,
        }
    }

    pub(super) fn distrusted(&self) -> impl Iterator<Item = SnapshotId> {
        self.distrusted.iter().copied()
    }

    pub(super) fn inherit_distrust(&mut self, snapshots: impl IntoIterator<Item = SnapshotId>) {
        self.distrusted.extend(snapshots);
    }

    /// A later loss may have taken the very copies that were read.
    pub(super) fn note_verified(&mut self, loss: Epoch, snapshots: &[SnapshotId]) {
        if loss == self.last_loss {
            self.trust(snapshots);
        }
    }

    pub(super) fn trust<'a>(&mut self, snapshots: impl IntoIterator<Item = &'a SnapshotId>) {
        snapshots.into_iter().for_each(|id| _ = self.distrusted.remove(id));
    }

    pub(super) fn distrust(&mut self, mut snapshots: Vec<SnapshotId>) {
        snapshots
            .retain(|&id| self.get_kept(id).is_some_and(|snapshot| snapshot.checked_loss < self.last_loss));
        // The copy that such a snapshot's host verified wasn't the one that was lost.
        snapshots.retain(|&id| !self.bounds.has(id));
        let earlier = self.distrusted.iter().copied().filter(|&id| self.get_kept(id).is_some());
        self.distrusted = BTreeSet::from_iter(earlier.chain(snapshots)).into();
    }

    pub(super) fn list(&mut self, snapshot: Snapshot) {
        let (host, source) = (snapshot.host, snapshot.record.source);
        // A recovery may give a snapshot the place of another.
        let place = (host, source, snapshot.committed);
        let has_new_place = self.by_source.update(place, |id| id.replace(snapshot.id)).is_none();
        let summary = self.summaries.get(&(host, source)).filter(|_| has_new_place);
        let summary = summary.and_then(|summary| summary.with(&snapshot, &self.get(summary.last_begun)?));
        self.records.insert(snapshot.object, snapshot.id);
        self.listed.insert(snapshot.id, snapshot);
        self.summarise(host, source, summary);
    }

    /// Unless the new summary is `known`, this reads the series.
    fn summarise(&mut self, host: HostId, source: SourceId, known: Option<SeriesSummary>) {
        let read = || {
            let series = Vec::from_iter(self.ids_of_series(host, source).filter_map(|(_, id)| self.get(id)));
            SeriesSummary::of(&Vec::from_iter(&series))
        };
        let summary = known.or_else(read);
        let old = self.summaries.update((host, source), |old| std::mem::replace(old, summary));
        self.totals.update(host, |sum| *sum = sum.unwrap_or_default().after(old, summary));
    }

    /// Call it once a state from below level 8 has been decoded.
    pub(super) fn fill_in_unstored(&mut self) {
        let mut series = Vec::from_iter(self.by_source.keys().map(|(host, source, _)| (host, source)));
        series.dedup();
        series.into_iter().for_each(|(host, source)| self.summarise(host, source, None));
        self.records.fill_in(self.kept().map(|snapshot| (snapshot.object, snapshot.id)).collect());
    }

    pub(super) fn replace_record(&mut self, id: SnapshotId, object: ObjectRef) {
        let replace = |snapshot: &mut Snapshot| std::mem::replace(&mut snapshot.object, object);
        let old = (self.listed.alter(id, replace))
            .or_else(|| self.pinned.get_mut(&id).map(|(snapshot, _)| replace(snapshot)))
            .or_else(|| self.trash.alter(id, |old| replace(&mut old.snapshot)));
        if let Some(old) = old {
            self.records.remove(old, id);
            self.records.insert(object, id);
        }
    }

    /// Its record stays kept, so the caller must put it in the trash or pin it.
    pub(super) fn unlist(&mut self, id: SnapshotId) -> Option<Snapshot> {
        let snapshot = self.listed.remove(&id)?;
        let (host, source) = (snapshot.host, snapshot.record.source);
        let had_its_place = self.by_source.remove(&(host, source, snapshot.committed)) == Some(id);
        let summary = self.summaries.get(&(host, source)).filter(|_| had_its_place);
        self.summarise(host, source, summary.and_then(|summary| summary.without(&snapshot)));
        Some(snapshot)
    }

    pub(super) fn note_loss(&mut self, epoch: Epoch) {
        self.last_loss = epoch;
    }

    pub(super) fn assess(&mut self, loss: Epoch, damaged: Vec<SnapshotId>) -> Result<()> {
        ensure!(loss == self.last_loss, Stale, "another pack was lost during the assessment");
        self.damaged =
            BTreeSet::from_iter(damaged.into_iter().filter(|&id| self.get_kept(id).is_some())).into();
        self.damaged.iter().for_each(|&id| self.bounds.drop_of(id));
        self.assessed_loss = loss;
        Ok(())
    }
}

impl Ledger {
    pub(super) fn finish(
        &mut self,
        by: Principal,
        time: Timestamp,
        batch: Batch,
        mut snapshot: Snapshot,
        reliance: Option<Reliance>,
    ) -> Result<()> {
        if snapshot.record.revision().is_some() {
            ensure!(self.level() < Level::FIFTH, Denied, "a backup's record can't replace another's");
            // Earlier levels know no revisions, whatever a record claims.
            snapshot.id = snapshot.record.digest();
        }
        if let Some(listed) = self.snapshots.get_kept(snapshot.id) {
            ensure!(listed.record == snapshot.record, Stale, "snapshot id {} is taken", snapshot.id);
            return Ok(());
        }
        let (record, id) = (&snapshot.record, snapshot.record.writer);
        let writer = self.check_commit(by, id, &batch)?;
        writer.check_object(&snapshot.object)?;
        let is_import = self.level().0 >= record.version() && record.is_import();
        // The admin may have taken the permission back meanwhile. The date was checked when the writer opened.
        writer.date.map_or(Ok(()), |date| self.check_import(by, date, date))?;
        ensure!(
            writer.role == Role::Backup { source: record.source }
                && record.host == self.hosts.name_in_records_of(by.host())
                && record.time == writer.date.unwrap_or(writer.opened_time)
                && is_import == writer.date.is_some(),
            Denied,
            "the snapshot's host, paths or time aren't those of writer {id}"
        );
        if self.level() >= Level::FIFTH {
            self.hosts.check_owner(by, record)?;
        }
        // Level 1 knows no versions, and holds every record to the first one's size.
        let version = if self.level() >= Level::SECOND { record.version() } else { 1 };
        SnapshotRecord::check_size(version, record.sealed.len() as u64)?;
        ensure!(
            snapshot.checked_loss == self.snapshots.last_loss,
            Stale,
            "a pack was lost during this backup, so its references must be checked again"
        );
        reliance.iter().try_for_each(|reliance| self.check_reliance(writer, reliance))?;
        (snapshot.host, snapshot.committed) = (by.host(), self.position);
        self.commit(id, batch);
        self.note_reliance(&snapshot, reliance);
        self.note_snapshot(&snapshot, time);
        self.snapshots.list(snapshot);
        if let Some(host) = self.hosts.get_mut(by.host()).filter(|_| !is_import) {
            (host.last_success, host.last_failure) = (Some(time), None);
        }
        self.settle_writer(id);
        Ok(())
    }

    /// Lets go of snapshots for good, whatever the lock. Commands reach this through [`Ledger::forget`].
    pub(super) fn drop_snapshots(&mut self, ids: &[SnapshotId]) {
        // A check or a push reads only what was listed at its pin. The assessment of a loss walks the trash too.
        let is_assessing =
            self.snapshots.assessed_loss < self.snapshots.last_loss || !self.snapshots.damaged.is_empty();
        for id in ids {
            let now = self.position;
            let trashed = self
                .snapshots
                .trash
                .remove(id)
                .map(|old| (old.snapshot, if is_assessing { now } else { old.unlisted }));
            if let Some(dropped) = trashed.or_else(|| Some((self.snapshots.unlist(*id)?, now))) {
                self.snapshots.pinned.insert(*id, dropped);
                self.note_forgotten(*id);
            }
        }
        self.release_snapshots();
    }

    /// Lets go of the forgotten snapshots that no writer pins.
    pub(super) fn release_snapshots(&mut self) {
        let Snapshots { pinned, records, damaged, bounds, .. } = &mut self.snapshots;
        if pinned.is_empty() {
            return;
        }
        let pins =
            self.writers.with_views().flat_map(|w| w.snapshots_pinned.iter().map(|&pin| (w.owner, pin)));
        let readers = Vec::from_iter(pins);
        let is_held = |(snapshot, forgotten): &(Snapshot, Position)| {
            let listed = snapshot.committed..*forgotten;
            self.writers.with_parent(snapshot.id).next().is_some()
                || readers.iter().any(|(reader, pin)| snapshot.is_visible_to(*reader) && listed.contains(pin))
        };
        let released = pinned.iter().filter(|(_, old)| !is_held(old)).map(|(&id, old)| (id, old.0.object));
        for (id, record) in Vec::from_iter(released) {
            pinned.remove(&id);
            records.remove(record, id);
            damaged.remove(&id);
            bounds.drop_of(id);
            self.last_removal = self.position;
        }
    }
}
