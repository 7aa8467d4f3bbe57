//! A writer's life: open, then closed, then settled.
//!
//! # Rule 7: A writer pins the snapshot that it relies on
//!
//! A backup opens at the current epoch and pins its parent, which must be listed. The host's file cache and signatures
//! vouch only for what is in that parent. A restore pins its snapshot, and the reader of a forgotten snapshot is
//! evicted only after 15 leases.
//!
//! An import (`backup --time`) is a backup's parent only if its series has no backup, and no backup expires because of
//! an import.

use cairn_core::{
    Epoch, HostId, Level, NodeId, Numbered, ObjectRef, Position, Principal, Result, SegmentRef, SnapshotId,
    SourceId, Timestamp, WriterId, ensure, error,
};
use roaring::RoaringBitmap;

use super::{
    Acknowledgement, Batch, Decision, Grant, Group, History, Ledger, Opened, Outcome, PackSet, Parent,
    Recovery, Role, View,
};

/// Keeps one faulty host from filling the ledger with writers.
const MAX_WRITERS_PER_HOST: usize = 1024;
/// A writer needs more than a few groups only when nodes fail, so this is far more than a week-long backup sees.
const MAX_GROUPS_PER_WRITER: usize = 4096;

/// A job pins one or two. Each keeps old segments on the nodes until its writer ends.
const MAX_VIEWS_PER_WRITER: usize = 64;

/// A writer that isn't settled.
#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Writer {
    pub id: WriterId,
    pub owner: Principal,
    pub role: Role,
    pub opened: Position,
    pub opened_time: Timestamp,
    /// Once set, the ledger refuses its commits and nodes refuse its shards.
    pub closed: Option<Position>,
    /// Every group that it was given, as it was then. Its shards can be on no other node.
    pub groups: Vec<Group>,
    /// The newest epoch that it has acknowledged.
    pub epoch: Epoch,
    pub pins: PackSet,
    pub parent: Option<SnapshotId>,
    pub(super) segments_pinned: Vec<Position>,
    pub(super) snapshots_pinned: Vec<Position>,
    nonce: u64,
    /// The sequence numbers of its committed segments. A late repeat mustn't list one again after it was
    /// swapped out.
    committed: RoaringBitmap,
    #[serde(default)]
    pub history: Option<History>,
    /// From level 3, the date of an import.
    #[serde(default)]
    pub date: Option<Timestamp>,
}

impl Writer {
    pub fn is_backup(&self) -> bool {
        matches!(self.role, Role::Backup { .. })
    }

    pub(super) fn is_running_backup(&self) -> bool {
        self.is_backup() && self.closed.is_none()
    }

    /// The series that a backup would add a snapshot to.
    pub fn series(&self) -> Option<(HostId, SourceId)> {
        let Role::Backup { source } = self.role else { return None };
        Some((self.owner.host(), source))
    }

    pub(super) fn has_committed(&self, segment: &SegmentRef) -> bool {
        segment.object.id.writer() == self.id && self.committed.contains(segment.object.id.sequence())
    }

    pub(super) fn check_object(&self, object: &ObjectRef) -> Result<()> {
        ensure!(
            object.id.writer() == self.id && self.groups.iter().any(|group| group.id == object.group),
            Denied,
            "writer {} can't have written object {} to group {}",
            self.id,
            object.id,
            object.group
        );
        Ok(())
    }

    pub(super) fn check(&self, batch: &Batch) -> Result<()> {
        batch.packs.iter().try_for_each(|pack| self.check_object(pack))?;
        self.check_segments(batch)
    }

    fn check_segments(&self, batch: &Batch) -> Result<()> {
        ensure!(
            batch.packs.is_empty() || !batch.segments.is_empty(),
            Invalid,
            "packs need a segment that lists them"
        );
        batch.segments.iter().try_for_each(|segment| {
            ensure!(segment.range.is_valid(), Invalid, "segment {} has no valid range", segment.object.id);
            ensure!(segment.level == 0 || self.owner.is_trusted(), Denied, "a host may commit only deltas");
            self.check_object(&segment.object)
        })
    }
}

impl Ledger {
    /// A writer that is open or closed.
    pub fn writer(&self, id: WriterId) -> Option<&Writer> {
        self.writers.get(&id)
    }

    /// The writers that are open or closed.
    pub fn writers(&self) -> impl Iterator<Item = &Writer> {
        self.writers.values()
    }

    pub fn has_issued(&self, id: WriterId) -> bool {
        id <= self.last_writer
    }

    pub fn is_settled(&self, id: WriterId) -> bool {
        self.has_issued(id) && self.writer(id).is_none()
    }

    /// The fence (rule 4): the writer, if it is open and `by` owns it.
    pub fn open_writer(&self, by: Principal, id: WriterId) -> Result<&Writer> {
        let writer = self.writers.get(&id).filter(|writer| writer.closed.is_none());
        let writer = writer.ok_or_else(|| match self.is_stopped(id) {
            true => super::stopped(),
            false => error!(Fenced, "writer {id} was closed, most likely after a long silence"),
        })?;
        ensure!(writer.owner == by, Denied, "writer {id} belongs to someone else");
        Ok(writer)
    }

    /// The open writer that an earlier request with this nonce got.
    pub(super) fn opened_with(&self, by: Principal, nonce: u64) -> Option<WriterId> {
        let is_it = |writer: &&Writer| writer.owner == by && writer.nonce == nonce && writer.closed.is_none();
        self.writers.of_host(by.host()).find(is_it).map(|writer| writer.id)
    }

    pub(super) fn writer_mut(&mut self, id: WriterId) -> &mut Writer {
        self.writers.get_mut(&id).expect("the caller has checked this writer")
    }

    /// A backup pins `parent`, which must be listed, or else the newest of its series. A reader that names a `parent`
    /// reads on, and may pin it in the trash.
    pub(super) fn open(
        &mut self,
        by: Principal,
        time: Timestamp,
        nonce: u64,
        role: Role,
        parent: Option<SnapshotId>,
        decision: Option<&Decision>,
    ) -> Result<Outcome> {
        decision.map_or(Ok(()), |decision| self.map.check_layouts(&decision.groups))?;
        let id = match self.opened_with(by, nonce) {
            Some(id) => id,
            None => {
                // Customers can kill their restores, which mustn't use up the places of the backups.
                let is_alike = |writer: &Writer| {
                    self.level() < Level::SIXTH || writer.is_backup() == matches!(role, Role::Backup { .. })
                };
                let own = self.writers.of_host(by.host()).filter(|writer| writer.owner == by);
                let siblings = own.filter(|writer| is_alike(writer)).count();
                ensure!(
                    by.is_trusted() || siblings < MAX_WRITERS_PER_HOST,
                    Invalid,
                    "this host already has {MAX_WRITERS_PER_HOST} backups and restores under way; let some end"
                );
                self.issue(by, time, nonce, role, parent)?
            }
        };
        let grant = self.grant(by, id, &[], decision).ok();
        let writer = &self.writers[&id];
        let parent = writer.parent.and_then(|parent| self.snapshots.get_kept(parent));
        let is_predecessor =
            |other: &&Writer| other.id < id && other.owner == by && other.is_backup() && other.role == role;
        Ok(Outcome::Opened(Box::new(Opened {
            writer: id,
            host: self.hosts.name_in_records_of(by.host()).to_owned(),
            position: self.position,
            time: writer.opened_time,
            epoch: self.epoch,
            last_loss: self.snapshots.last_loss(),
            grant,
            parent: parent.map(|snapshot| Parent {
                wholeness: self.snapshots.wholeness_as_parent(&snapshot),
                is_distrusted: self.snapshots.is_distrusted(snapshot.id),
                snapshot,
            }),
            predecessors: self
                .writers
                .of_host(by.host())
                .filter(is_predecessor)
                .map(|other| other.id)
                .collect(),
        })))
    }

    fn issue(
        &mut self,
        owner: Principal,
        time: Timestamp,
        nonce: u64,
        role: Role,
        parent: Option<SnapshotId>,
    ) -> Result<WriterId> {
        ensure!(
            !matches!((role, self.recovery), (Role::Backup { .. }, Some(Recovery::Adopting { .. }))),
            Unavailable,
            "the cluster is being recovered; try again once `cairn recover` has ended"
        );
        // Rule 7: only a root can be pinned. A snapshot that is merely pinned may be half collected.
        let parent = match role {
            // Earlier levels know no imports, whatever a record claims, and every node must pin the same parent.
            Role::Backup { source } if self.level() < Level::THIRD => {
                parent.or_else(|| self.snapshots.series(owner.host(), source).next_back().map(|last| last.id))
            }
            Role::Backup { source } => {
                parent.or_else(|| self.snapshots.newest(owner.host(), source).map(|snapshot| snapshot.id))
            }
            Role::Reader { snapshot: Some(id) } => {
                let in_trash = || parent.and(self.snapshots.trash.get(&id)).map(|old| old.snapshot);
                let found = self.snapshots.get(id).or_else(in_trash);
                let found = found.as_ref();
                let visible = found.is_some_and(|it| it.is_visible_to(owner));
                ensure!(visible, NoSuchSnapshot, "there is no snapshot {id}; see `cairn snapshots`");
                self.check_is_filled(id)?;
                if let Some(cairn_core::OperatorRole::Support(group)) = owner.operator_role() {
                    let is_member = found
                        .and_then(|it| self.hosts.get(it.host))
                        .is_some_and(|host| host.group() == group);
                    ensure!(
                        is_member,
                        Denied,
                        "the host of snapshot {id} is not in this credential's group {group}"
                    );
                    let key = found.and_then(|it| it.record.owner()?.key);
                    ensure!(
                        self.level() < Level::SIXTH || key.map_or(0, |key| key.group) == group,
                        Denied,
                        "snapshot {id} was made while its host was not in the group of this credential"
                    );
                }
                Some(id)
            }
            Role::Reader { snapshot: None } | Role::Maintenance => None,
        };
        self.last_writer.0 += 1;
        let id = self.last_writer;
        let writer = Writer {
            id,
            owner,
            role,
            opened: self.position,
            opened_time: time,
            closed: None,
            groups: Vec::new(),
            epoch: self.epoch,
            pins: PackSet::new(),
            parent,
            segments_pinned: Vec::new(),
            snapshots_pinned: Vec::new(),
            nonce,
            committed: RoaringBitmap::new(),
            history: None,
            date: None,
        };
        self.writers.insert(writer.into());
        Ok(id)
    }

    pub(super) fn grant(
        &mut self,
        by: Principal,
        id: WriterId,
        avoid: &[NodeId],
        decision: Option<&Decision>,
    ) -> Result<Grant> {
        let is_job = self.writer_to_place(by, id)?.role == Role::Maintenance;
        let grant = match decision.map(|decision| &decision.groups[..]) {
            None => self.map.place(id.0, avoid, is_job)?,
            Some(layouts @ [wide, copies]) if copies.data_shards == 1 => {
                self.map.check_layouts(layouts)?;
                let copies = self.group_for(copies);
                Grant { wide: self.group_for(wide), copies }
            }
            Some(_) => return Err(error!(Unavailable, "no groups were chosen for writer {id}")),
        };
        self.give(id, &grant.wide);
        self.give(id, &grant.copies);
        Ok(grant)
    }

    pub(super) fn spread(
        &mut self,
        by: Principal,
        id: WriterId,
        avoid: &[NodeId],
        decision: Option<&Decision>,
    ) -> Result<Vec<Group>> {
        let is_job = self.writer_to_place(by, id)?.role == Role::Maintenance;
        let chosen = match decision {
            None => self.map.place_all_over(id.0, avoid, is_job)?,
            Some(Decision { groups, .. }) => {
                self.map.check_layouts(groups)?;
                groups.iter().map(|layout| self.group_for(layout)).collect()
            }
        };
        let mut groups = Vec::new();
        for group in chosen {
            if !groups.contains(&group) {
                self.give(id, &group);
                groups.push(group);
            }
        }
        Ok(groups)
    }

    /// Most grants name a group that is there already, and so leave the map shared with the ledger's copies.
    fn group_for(&mut self, layout: &super::Layout) -> Group {
        self.map.find_group(layout).cloned().unwrap_or_else(|| self.map.group_for(layout))
    }

    /// The writer, if it may be given more groups.
    pub fn writer_to_place(&self, by: Principal, id: WriterId) -> Result<&Writer> {
        let writer = self.open_writer(by, id)?;
        ensure!(!matches!(writer.role, Role::Reader { .. }), Denied, "a reader can't write");
        ensure!(writer.groups.len() < MAX_GROUPS_PER_WRITER, Fenced, "writer {id} has tried too many groups");
        Ok(writer)
    }

    fn give(&mut self, id: WriterId, group: &Group) {
        let groups = &mut self.writer_mut(id).groups;
        if !groups.contains(group) {
            groups.push(group.clone());
        }
    }

    pub(super) fn checkpoint(
        &mut self,
        by: Principal,
        id: WriterId,
        batch: Batch,
        acknowledge: Option<Acknowledgement>,
    ) -> Result<()> {
        self.check_commit(by, id, &batch)?;
        if let Some(Acknowledgement { epoch, mut pins }) = acknowledge {
            ensure!(epoch <= self.epoch, Invalid, "epoch {epoch} hasn't begun");
            if self.level() >= Level::THIRD {
                self.check_pins_hold(id, &pins)?;
            }
            pins.retain(|&pack| self.packs.is_live(pack));
            let writer = self.writer_mut(id);
            writer.epoch = writer.epoch.max(epoch);
            writer.pins.extend(pins);
        }
        self.commit(id, batch);
        Ok(())
    }

    /// The writer, if `by` may commit this batch for it.
    pub(super) fn check_commit(&self, by: Principal, id: WriterId, batch: &Batch) -> Result<&Writer> {
        let writer = self.open_writer(by, id)?;
        writer.check(batch)?;
        if self.level() >= Level::THIRD {
            self.check_batch_is_whole(id, batch)?;
        }
        Ok(writer)
    }

    /// Commits a batch that has been checked. Its segments are those of writer `id`.
    pub(super) fn commit(&mut self, id: WriterId, batch: Batch) {
        for packs in batch.packs.chunk_by(|a, b| a.id.writer() == b.id.writer()) {
            let writer = &self.writers[&packs[0].id.writer()];
            let host = writer.is_backup().then(|| writer.owner.host());
            self.packs.commit_all(packs, host);
            host.into_iter().for_each(|host| self.charge_all(packs, host));
        }
        for segment in batch.segments {
            if self.writer_mut(id).committed.insert(segment.object.id.sequence()) {
                self.segments.commit(segment, &batch.packs, self.position);
            }
        }
    }

    pub(super) fn pin(&mut self, by: Principal, id: WriterId, snapshots: bool) -> Result<View> {
        let (writer, position) = (self.open_writer(by, id)?, self.position);
        ensure!(
            writer.segments_pinned.len() < MAX_VIEWS_PER_WRITER,
            Fenced,
            "writer {id} has pinned too many views"
        );
        // An earlier pin stays, or a late repeat of this command would unpin the view that the caller is reading.
        self.writers.change(id, |writer| {
            writer.segments_pinned.push(position);
            writer.snapshots_pinned.extend(snapshots.then_some(position));
        });
        // The lists are filled in later, by `Applied::into_outcome`.
        Ok(View {
            position,
            epoch: self.epoch,
            last_loss: self.snapshots.last_loss(),
            segments: Vec::new(),
            packs: Default::default(),
            roots: Vec::new(),
            spared: PackSet::new(),
            packs_ticket: None,
        })
    }

    pub(super) fn close(&mut self, by: Principal, time: Timestamp, id: WriterId) -> Result<()> {
        let Some(writer) = self.writer(id).filter(|writer| writer.closed.is_none()) else {
            return Ok(());
        };
        ensure!(writer.owner == by || by.is_trusted(), Denied, "writer {id} belongs to someone else");
        if !writer.is_backup() {
            self.settle_writer(id);
            return Ok(());
        }
        // It can no longer commit a snapshot, so nothing that it pinned is needed.
        self.writers.change(id, |writer| {
            writer.closed = Some(self.position);
            (writer.parent, writer.pins, writer.segments_pinned, writer.snapshots_pinned) =
                Default::default();
        });
        let writer = &self.writers[&id];
        let began = writer.opened_time;
        if writer.date.is_none()
            && let Some(host) = self.hosts.get_mut(writer.owner.host())
            && host.last_success.is_none_or(|success| success <= began)
        {
            host.last_failure = Some(time);
        }
        if writer.series().is_some_and(|(host, source)| self.is_erasure(host, source)) {
            self.disown_uncommitted_revisions(id);
        }
        self.note_closed(id, time);
        self.release();
        Ok(())
    }

    pub(super) fn keep_salvaged(
        &mut self,
        by: Principal,
        time: Timestamp,
        salvager: WriterId,
        id: WriterId,
        batch: Batch,
    ) -> Result<()> {
        let helper = self.open_writer(by, salvager)?;
        let closed = self.writers.get(&id).filter(|writer| writer.closed.is_some());
        let closed = closed.ok_or_else(|| error!(Stale, "writer {id} doesn't await salvage"))?;
        helper.check_segments(&batch)?;
        for pack in &batch.packs {
            closed.check_object(pack).or_else(|_| helper.check_object(pack))?;
        }
        if self.level() >= Level::THIRD {
            self.check_batch_is_whole(salvager, &batch)?;
        }
        let series = closed.series().filter(|_| self.level() >= Level::THIRD);
        let packs = batch.packs.clone();
        self.commit(salvager, batch);
        if let Some((host, _)) = series {
            packs.iter().for_each(|pack| self.charge_all(&[*pack], host));
        }
        self.packs.note_salvage(id, time, series);
        self.packs.note_salvage(salvager, time, series);
        Ok(())
    }

    /// From here on, whatever the writer wrote and didn't commit is garbage.
    pub(super) fn settle_writer(&mut self, id: WriterId) {
        let Some(writer) = self.writers.remove(&id) else { return };
        self.charges.retain_live(id, &self.packs);
        for group in &writer.groups {
            // Asking first leaves the map shared with the ledger's copies.
            if self.map.has_moved_since(group) {
                self.map.note_last_write(group, self.position);
            }
        }
        // From level 2 on the leader sees to this, in `policy::slots::upkeep`.
        if self.level() == Level::FIRST
            && writer.groups.iter().any(|group| group.code().parity < self.map.settings.code.parity)
        {
            self.map.widen(self.position);
        }
        if self.collection.take_if(|collection| collection.collector == id).is_some() {
            self.packs.condemn(PackSet::new());
        }
        if !writer.segments_pinned.is_empty() {
            self.release();
        } else if writer.parent.is_some_and(|parent| self.snapshots.get(parent).is_none()) {
            self.release_snapshots();
        }
    }

    fn release(&mut self) {
        if self.segments.release(&self.segment_pins()) {
            self.last_removal = self.position;
        }
        self.release_snapshots();
    }
}
