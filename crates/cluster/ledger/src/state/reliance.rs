//! Which packs each series may rely on, so that a loss or an outage touches only the hosts that it concerns (rule 33).
//!
//! Each chunk of a snapshot that has a [`Bound`] has a copy, which its host wrote or verified, in a pack that isn't
//! lost and that the bound covers. Collection moves chunks without knowing whose they are, so every bound covers the
//! packs that nodes wrote, and those that held the surviving copy of a duplicate. A bound that a loss touches is
//! dropped, and its snapshot then waits for the assessment like any other.
//!
//! # Rule 33: A loss concerns only the series whose bounds it touches
//!
//! A series' bound is its parent's bound, and the writers of the packs that the backup wrote or reused. A loss outside
//! the bound leaves the parent whole. After a loss inside it, a backup may still trust its parent. But the ledger
//! refuses the commit until the assessment has cleared that parent, or the backup has itself found none of the lost
//! chunks in it.
//!
//! Each host also has a bound for all its snapshots, which lasts until a lost pack in it is retired.

use std::{collections::BTreeSet, sync::Arc};

use cairn_core::{Epoch, GroupId, HostId, Level, Numbered, ObjectId, Result, SnapshotId, WriterId, ensure};
use imbl::OrdMap;
use roaring::RoaringTreemap;

use super::{Ledger, PackSet, Packs, Reliance, Snapshot, Wholeness, Writer};

/// Over ten years of nights, in some tens of kilobytes. Past this, a bound covers all the older writers.
const MOST_WRITERS: u64 = 4096;

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(super) struct Bound {
    /// It covers this writer and all before it.
    up_to: WriterId,
    later: RoaringTreemap,
}

impl Bound {
    fn covers(&self, writer: WriterId) -> bool {
        writer <= self.up_to || self.later.contains(writer.0)
    }

    /// Also covers `writers`. Those whose packs have all gone drop out.
    fn with(self, writers: impl IntoIterator<Item = WriterId>, packs: &Packs) -> Self {
        let Self { mut up_to, later } = self;
        let all = later.into_iter().map(WriterId).chain(writers);
        let with_packs = all.filter(|&writer| writer > up_to && packs.has_writer(writer));
        let mut later: RoaringTreemap = with_packs.map(|writer| writer.0).collect();
        if let Some(last) = later.len().checked_sub(MOST_WRITERS + 1).and_then(|rank| later.select(rank)) {
            later.remove_range(..=last);
            up_to = WriterId(last);
        }
        Self { up_to, later }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(super) struct Bounds {
    /// Only parents need one, so each series has one or two.
    #[serde(with = "super::cautious")]
    of: OrdMap<SnapshotId, Arc<Bound>>,
    /// Hosts' packs on whose copies collection has relied.
    survivors: Arc<RoaringTreemap>,
}

super::rows::rows!(Bounds { placement {} catalog { 1 of: Rows, 2 survivors: OneRow } });

impl Bounds {
    pub(super) fn has(&self, snapshot: SnapshotId) -> bool {
        self.of.contains_key(&snapshot)
    }

    pub(super) fn drop_of(&mut self, snapshot: SnapshotId) {
        self.of.remove(&snapshot);
    }

    fn all_cover(&self, packs: &Packs, pack: ObjectId) -> bool {
        packs.of_writer(pack.writer()).is_some_and(|packs| packs.host.is_none())
            || self.survivors.contains(pack.0)
    }

    pub(super) fn note_lost(&mut self, packs: &Packs, lost: &[ObjectId]) {
        if lost.iter().any(|&pack| self.all_cover(packs, pack)) {
            return self.of.clear();
        }
        let writers: BTreeSet<WriterId> = lost.iter().map(|pack| pack.writer()).collect();
        let is_untouched = |(_, bound): &(_, Arc<Bound>)| !writers.iter().any(|&writer| bound.covers(writer));
        self.of = std::mem::take(&mut self.of).into_iter().filter(is_untouched).collect();
    }

    /// `survivors` is `None` if the collector didn't say where the chunks of the retired packs live on.
    pub(super) fn note_retired(&mut self, packs: &Packs, retired: &PackSet, survivors: Option<PackSet>) {
        if survivors.is_none() && !retired.is_empty() {
            self.of.clear();
        }
        let all = Arc::make_mut(&mut self.survivors);
        retired.iter().for_each(|pack| _ = all.remove(pack.0));
        all.extend(survivors.into_iter().flatten().filter(|&pack| packs.is_live(pack)).map(|pack| pack.0));
    }
}

impl Ledger {
    /// Whether the loss of this pack would put the snapshot in doubt.
    pub fn may_rely_on(&self, snapshot: SnapshotId, pack: ObjectId) -> bool {
        let bounds = &self.snapshots.bounds;
        bounds.of.get(&snapshot).is_none_or(|bound| bound.covers(pack.writer()))
            || bounds.all_cover(&self.packs, pack)
    }

    /// Whether this ledger saw the snapshot's own backup commit it. Only then has it been whole here, so that it can lack
    /// nothing but what lost packs held. A recovery or a fill counts as a loss, so later commits have checked one.
    pub fn has_seen_commit_of(&self, snapshot: SnapshotId) -> bool {
        self.snapshots.get_kept(snapshot).is_some_and(|snapshot| {
            snapshot.checked_loss > Epoch(0)
                || self.lineage().predecessors.is_empty()
                    && snapshot.committed != snapshot.inherited().committed
        })
    }

    /// Whether a snapshot of the host may rely on this pack. A loss doesn't change the answer, so it also holds for
    /// what lies below a tree that can't be read: each such chunk has a copy in one of these packs, if only a lost one.
    pub fn may_host_rely_on(&self, host: HostId, pack: ObjectId) -> bool {
        self.snapshots.bounds_of_hosts.get(&host).is_none_or(|bound| bound.covers(pack.writer()))
            || self.snapshots.bounds.all_cover(&self.packs, pack)
    }

    /// These packs are going, and nobody has said where their chunks live on.
    pub(super) fn drop_bounds_of_hosts(&mut self, packs: &[ObjectId]) {
        let is_untouched =
            |&(host, _): &(HostId, _)| !packs.iter().any(|&pack| self.may_host_rely_on(host, pack));
        self.snapshots.bounds_of_hosts =
            self.snapshots.bounds_of_hosts.clone().into_iter().filter(is_untouched).collect();
    }

    fn extend_bound_of_host(&mut self, host: HostId, reliance: Option<&Reliance>) {
        let earlier = self.snapshots.bounds_of_hosts.remove(&host).map(Arc::unwrap_or_clone);
        let Some(reliance) = reliance else { return };
        let earlier = earlier.unwrap_or_else(|| {
            let mut forgotten = self.snapshots.trash_entries().map(|(_, old)| old);
            let has_snapshots =
                self.snapshots.kept_of_host(host).next().is_some() || forgotten.any(|old| old.host == host);
            Bound { up_to: if has_snapshots { self.last_writer } else { WriterId(0) }, ..Bound::default() }
        });
        let bound = earlier.with(reliance.writers.iter().copied(), &self.packs);
        self.snapshots.bounds_of_hosts.insert(host, Arc::new(bound));
    }

    /// Gives one version of a snapshot the bound of another, and has it cover `writers` too.
    pub(super) fn copy_bound(&mut self, from: SnapshotId, to: SnapshotId, writers: &BTreeSet<WriterId>) {
        let bounds = &mut self.snapshots.bounds.of;
        match bounds.get(&from).map(|bound| Bound::clone(bound).with(writers.iter().copied(), &self.packs)) {
            Some(bound) => bounds.insert(to, Arc::new(bound)),
            None => bounds.remove(&to),
        };
    }

    pub(super) fn widen_bound_of_host(&mut self, host: HostId, writers: &BTreeSet<WriterId>) {
        if let Some(bound) = self.snapshots.bounds_of_hosts.get_mut(&host) {
            *bound = Arc::new(Bound::clone(bound).with(writers.iter().copied(), &self.packs));
        }
    }

    /// Whether a restore of the snapshot may need a pack or a segment in one of these groups. `used` must have followed this ledger.
    pub fn may_need_groups(
        &self,
        snapshot: SnapshotId,
        groups: &BTreeSet<GroupId>,
        used: &super::GroupUse,
    ) -> bool {
        let bounds = &self.snapshots.bounds;
        let Some(bound) = bounds.of.get(&snapshot) else { return self.has_data_in(groups, used) };
        let is_covered = |writer| {
            bound.covers(writer) || self.packs.of_writer(writer).is_some_and(|packs| packs.host.is_none())
        };
        let mut of_survivors = bounds.survivors.iter().filter_map(|pack| self.packs.group_of(ObjectId(pack)));
        self.has_segments_in(groups)
            || used.writers_in(groups).any(is_covered)
            || of_survivors.any(|group| groups.contains(&group))
    }

    /// A backup may trust a parent that is unassessed, but can't commit until the verdict is in.
    pub(super) fn check_reliance(&self, writer: &Writer, reliance: &Reliance) -> Result<()> {
        let parent = writer.parent.and_then(|id| self.snapshots.get_kept(id));
        ensure!(
            !reliance.trusts_parent
                || parent
                    .is_some_and(|parent| self.snapshots.wholeness_as_parent(&parent) == Wholeness::Whole),
            Stale,
            "a pack was lost, and this backup's parent isn't known to be whole"
        );
        Ok(())
    }

    /// Call it once the snapshot's packs are committed, and before it is listed or its writer settles.
    pub(super) fn note_reliance(&mut self, snapshot: &Snapshot, reliance: Option<Reliance>) {
        if self.level() >= Level::FOURTH {
            self.extend_bound_of_host(snapshot.host, reliance.as_ref());
        }
        let (writer, bounds) = (&self.writers[&snapshot.record.writer], &self.snapshots.bounds.of);
        // Even a parent that wasn't trusted counts. Its chunks were only looked up, so the copies that this host has
        // verified may be others than those that the index named.
        let inherited = |parent| match bounds.get(&parent) {
            Some(bound) => Bound::clone(bound),
            None => Bound { up_to: self.last_writer, ..Bound::default() },
        };
        let bound = reliance.map(|reliance| {
            writer.parent.map(inherited).unwrap_or_default().with(reliance.writers, &self.packs)
        });
        let is_parent = |id| self.writers.with_parent(id).any(|other| other != writer.id);
        // The job's next backup doesn't follow an import, and so still needs the bound of its last one.
        let is_import = |id| self.snapshots.get(id).is_some_and(|earlier| earlier.record.is_import());
        let is_followed = |id| writer.date.is_none() || is_import(id);
        let earlier = self.snapshots.ids_of_series(snapshot.host, snapshot.record.source).map(|(_, id)| id);
        let outdated = Vec::from_iter(
            earlier.filter(|&id| bounds.contains_key(&id) && !is_parent(id) && is_followed(id)),
        );
        let bounds = &mut self.snapshots.bounds;
        outdated.into_iter().for_each(|id| bounds.drop_of(id));
        bounds.of.extend(bound.map(|bound| (snapshot.id, Arc::new(bound))));
    }
}
