//! A ledger that succeeds a lost one. It adopts what the nodes hold, and deletes none of that until a check has
//! passed.
//!
//! Nobody knows which numbers the lost ledger issued last. So each recovery begins a new *generation*, whose
//! writers, epochs, positions and hosts are numbered far above any that the one before could have reached.
//!
//! Two ledgers may get one generation: a drill and a later fill from the same mirror, or two halves of a cluster. So within it,
//! the numbers of writers, hosts and operators begin at a point that the ledger's random id chooses.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use cairn_core::{
    Epoch, ErrorCode, HostId, LedgerId, Level, NodeId, Numbered, ObjectId, ObjectRef, Position, Principal,
    Result, SnapshotId, Timestamp, WriterId, ensure, error,
};
use cairn_format::snapshot::SnapshotRecord;
use serde::{Deserialize, Serialize};

use super::{
    Adoption, Age, Audit, Batch, ClusterMap, Command, Event, Forgotten, Garbage, Hosts, Jobs, KeptLocks,
    KnownMirrors, Ledger, Lock, Mirroring, NodeState, Operators, Packs, Proposal, Snapshot, Tombstones,
    WriterPacks, trash::Forgetting,
};

const WRITER_BITS: u32 = 32;
const POSITION_BITS: u32 = 40;
const HOST_BITS: u32 = 24;

/// How far a recovery has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recovery {
    /// The objects before `next` have been dealt with. The list of snapshots and the index are partial, so no
    /// backup, restore, listing or check may start.
    Adopting {
        next: ObjectId,
    },
    AwaitingCheck,
    /// This ledger has halted, and awaits a successor.
    Needed,
}

/// Where a ledger came from. The default is that of a cluster's first.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Lineage {
    generation: u8,
    /// The ledgers that this one took over from.
    pub predecessors: BTreeSet<LedgerId>,
    /// The nodes whose disks it was made from.
    pub witnesses: BTreeSet<NodeId>,
    /// So many disks were lost that a snapshot may have left no trace on the others.
    #[n(4)]
    pub may_lack_snapshots: bool,
}

impl Lineage {
    /// Whether `writer` is of an earlier generation than `other`.
    pub fn is_earlier(writer: WriterId, other: WriterId) -> bool {
        writer.0 >> WRITER_BITS < other.0 >> WRITER_BITS
    }

    /// How many generations lie before the ledger of this position.
    pub(super) fn generation_at(position: Position) -> u64 {
        position.0 >> POSITION_BITS
    }

    pub(super) fn generation_of_host(id: HostId) -> u64 {
        (id.0 >> HOST_BITS).into()
    }

    /// An id in the other half of the same generation, which no ledger's numbers reach.
    pub(super) fn spare_id_of(id: HostId) -> HostId {
        HostId(id.0 ^ 1 << (HOST_BITS - 1))
    }

    pub(super) fn generation_of_map(version: u64) -> u64 {
        version >> WRITER_BITS
    }

    /// Whether a predecessor issued `writer`.
    pub fn has_inherited(&self, writer: WriterId) -> bool {
        writer.0 >> WRITER_BITS < self.generation.into()
    }
}

/// What is worth keeping of a lost ledger's last known state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "super::level4::StoredRemnant", into = "super::level4::StoredRemnant")]
pub struct Remnant {
    pub position: Position,
    pub map: ClusterMap,
    /// Without their jobs.
    pub hosts: Hosts,
    pub predecessors: BTreeSet<LedgerId>,
    pub tombstones: Tombstones,
    pub mirroring: Mirroring,
    pub age: Age,
    pub lock: Lock,
    pub operators: Operators,
    pub keeping: super::Keeping,
    pub kept_locks: KeptLocks,
    pub known_mirrors: KnownMirrors,
    /// How far it knows each predecessor.
    pub inherited: BTreeMap<LedgerId, Position>,
    /// A mirror that 0.3.0 wrote doesn't say.
    pub last_writer: Option<WriterId>,
    /// The highest number of a node that was removed. A mirror has this in place of the map's nodes.
    pub last_removed_node: u32,
    /// Only in a mirror.
    pub horizon: Option<super::Horizon>,
    pub disowned: super::Disowned,
}

/// The part of a lost ledger's state that is too large to fetch from every node.
#[derive(Clone, Debug, Default, Numbered)]
pub struct Inventory {
    /// Its successor lists these from the start, whether or not their records are found. One that lacks chunks is
    /// then named by every check, and holds up deletion, until it is mended or forgotten.
    pub snapshots: Vec<Snapshot>,
    /// See [`Ledger::pack_provenance`].
    pub packs: Packs,
    pub jobs: Jobs,
    /// Without these dates a recovery would put off erasure by up to a month.
    pub garbage: Garbage,
    /// The packs whose loss made these so are not adopted, so no later assessment would find them again.
    pub distrusted: BTreeSet<SnapshotId>,
    #[serde(default)]
    pub trash: Vec<Forgotten>,
    #[serde(default)]
    pub audit: Audit,
    #[serde(default)]
    pub charges: super::Charges,
    /// For the end of a log, the forgettings that it undoes. Its position doesn't say which it has seen, since another
    /// leader may have put other commands there.
    #[serde(default)]
    pub(super) undone: Option<BTreeSet<Forgetting>>,
}

impl Inventory {
    /// Takes out the snapshots that have left the trash of `ledger` since `copy` was made. Another ledger than the copy's may not have
    /// known of an undelete, a hold or a lock. So its word only moves a listed snapshot to the trash, and counts against neither of the others.
    pub fn drop_purged(&mut self, copy: &Remnant, ledger: LedgerId, purged: &Tombstones, time: Timestamp) {
        let (is_own_word, purged) = (ledger == copy.map.ledger, purged.ids());
        let stays = |snapshot: &Snapshot| {
            !purged.contains(&snapshot.id) || !is_own_word && copy.keeping.holds.on(snapshot).is_some()
        };
        self.trash.retain(|old| stays(&old.snapshot) || !is_own_word && copy.age < old.locked_until);
        let unlisted = Vec::from_iter(self.snapshots.extract_if(.., |snapshot| !stays(snapshot)));
        let locked_until = copy.age.after(copy.lock.in_force(copy.age));
        let forget =
            |snapshot| Forgotten { snapshot, time, since: copy.age, unlisted: copy.position, locked_until };
        self.trash.extend(unlisted.into_iter().filter(|_| !is_own_word).map(forget));
        self.distrusted = &self.distrusted & &self.ids().collect();
    }

    /// Takes in a later state of the same ledger, from a node without the catalog. That can't say which snapshots have been
    /// undeleted since, so all that are still in the trash are listed again, and keep their locks.
    pub fn catch_up(&mut self, placement: &mut Remnant, later: Self, time: Timestamp) {
        self.packs.include_later(later.packs);
        self.garbage = later.garbage;
        self.drop_purged(placement, placement.map.ledger, &placement.tombstones, time);
        self.list_trash_again(placement);
    }

    /// For a copy that lacks commits, any of which may have been an undelete. The snapshots keep their locks.
    pub fn list_trash_again(&mut self, placement: &mut Remnant) {
        for Forgotten { snapshot, locked_until, .. } in
            self.trash.extract_if(.., |old| old.snapshot.former_of.is_none())
        {
            if placement.age < locked_until {
                let kept = placement.kept_locks.undeleted.entry(snapshot.id).or_default();
                *kept = locked_until.max(*kept);
            }
            self.snapshots.push(snapshot);
        }
    }

    /// The snapshots that were undeleted in this copy, by commands that `audit` doesn't record.
    pub(super) fn undeleted_unknown_to(&self, audit: &Audit) -> BTreeSet<SnapshotId> {
        let undeletes = |audit: &Audit| {
            let events = audit.trails.values().flat_map(|trail| &trail.events);
            let undeletes = events.filter(|event| matches!(event.command, Command::Undelete(_)));
            let each = |event: &Event| {
                let ids = event.snapshots.iter().flat_map(|(_, ids)| ids);
                Vec::from_iter(ids.map(|&id| (id, event.position, event.time)))
            };
            BTreeSet::from_iter(undeletes.flat_map(each))
        };
        let in_tail = self.undone.iter().flatten().copied();
        (&undeletes(&self.audit) - &undeletes(audit)).into_iter().chain(in_tail).map(|(id, ..)| id).collect()
    }

    /// Whether a predecessor's copy has no deed and no snapshot that this ledger hasn't heard of. To merge it would only
    /// bring back what has been released since. Below level 4 there is no other way to tell.
    pub fn has_outlived(&self, tombstones: &Tombstones, other: &Self) -> bool {
        let mut known = tombstones.ids();
        known.extend(self.ids());
        self.audit.has_last_deed_of(&other.audit) && other.ids().all(|id| known.contains(&id))
    }

    fn ids(&self) -> impl Iterator<Item = SnapshotId> {
        self.snapshots.iter().chain(self.trash.iter().map(|old| &old.snapshot)).map(|snapshot| snapshot.id)
    }
}

impl Remnant {
    /// Call it before the map is changed into a successor's.
    pub fn note_inherited(&mut self) {
        self.inherited.insert(self.map.ledger, self.position);
    }

    /// Whether `other` may know something that this doesn't.
    pub fn may_learn_from(&self, other: &Self) -> bool {
        !self.knows(other.map.ledger, other.position)
    }

    /// Whether this surely has the commits of `ledger` up to `position`.
    pub fn knows(&self, ledger: LedgerId, position: Position) -> bool {
        let known =
            if self.map.ledger == ledger { Some(&self.position) } else { self.inherited.get(&ledger) };
        known.is_some_and(|&known| position <= known)
    }

    /// The numbers that this ledger must have issued, if `last` is of its generation.
    pub fn writers_up_to(&self, last: WriterId) -> Option<RangeInclusive<WriterId>> {
        let generation = Lineage::generation_at(self.position);
        let chosen = first_writer(self.map.ledger, generation);
        // A first ledger, and a successor that an earlier release made, begin with their generation.
        let first =
            if generation > 0 && chosen <= last { chosen } else { WriterId(generation << WRITER_BITS) };
        (last.0 >> WRITER_BITS == generation).then_some(first..=last)
    }

    /// Whether `writer` belongs to a later generation than this remnant.
    pub fn predates(&self, writer: WriterId) -> bool {
        self.position.0 >> POSITION_BITS < writer.0 >> WRITER_BITS
    }
}

impl Ledger {
    pub fn remnant(&self) -> Remnant {
        // Every field is named, so that whoever adds one must decide whether it outlives a recovery.
        let Self {
            position,
            map,
            hosts,
            lineage,
            tombstones: _,
            mirroring,
            age,
            lock,
            operators,
            keeping,
            kept_locks,
            known_mirrors,
            inherited,
            last_writer,
            disowned,
            // The inventory has these.
            charges: _,
            audit: _,
            last_unlocking: _,
            snapshots: _,
            packs: _,
            garbage: _,
            // A successor finds these on the disks, or starts them afresh.
            epoch: _,
            writers: _,
            segments: _,
            collection: _,
            last_collected: _,
            last_retirement: _,
            last_removal: _,
            recovery: _,
            growth: _,
            stopped: _,
            single_voter_commits: _,
            used_tickets: _,
            erasure_notices: _,
            declared_gone: _,
            down_since: _,
            lacks_catalog: _,
        } = self;
        Remnant {
            position: *position,
            map: ClusterMap::clone(map),
            hosts: hosts.without_jobs(),
            predecessors: lineage.predecessors.clone(),
            tombstones: self.tombstones(),
            age: *age,
            lock: lock.clone(),
            keeping: keeping.clone(),
            operators: operators.clone(),
            mirroring: mirroring.clone(),
            kept_locks: kept_locks.clone(),
            known_mirrors: known_mirrors.clone(),
            inherited: inherited.clone(),
            last_writer: Some(*last_writer),
            last_removed_node: map
                .nodes
                .iter()
                .rfind(|node| node.state == NodeState::Removed)
                .map_or(0, |node| node.id.0),
            horizon: None,
            disowned: disowned.clone(),
        }
    }

    /// [`Packs::provenance`], also for the packs that backups have yet to commit.
    pub fn pack_provenance(&self) -> Packs {
        let mut packs = self.packs.provenance();
        for (writer, series) in self.writers().filter_map(|writer| Some((writer.id, writer.series()?))) {
            packs.note_unfinished(writer, series);
        }
        packs
    }

    pub fn inventory(&self) -> Inventory {
        Inventory { snapshots: self.snapshots.iter().collect(), ..self.inventory_without_snapshots() }
    }

    pub fn inventory_without_snapshots(&self) -> Inventory {
        Inventory {
            jobs: self.hosts.jobs.clone(),
            distrusted: self.snapshots.distrusted().collect(),
            trash: self.snapshots.forgotten().collect(),
            audit: self.audit.clone(),
            charges: self.charges.clone(),
            ..self.inventory_of_placement()
        }
    }

    pub fn inventory_of_placement(&self) -> Inventory {
        Inventory { packs: self.pack_provenance(), garbage: self.garbage.clone(), ..Inventory::default() }
    }

    /// The remnant as it would be after these entries of a log, and what they add to the inventory.
    pub fn remnant_after(
        &self,
        tail: impl IntoIterator<Item = (Position, Option<Proposal>)>,
    ) -> (Remnant, Inventory) {
        let (mut later, mut undone) = (self.clone(), BTreeSet::new());
        for (position, proposal) in tail {
            if let Some(proposal) = proposal {
                let ids = if let Command::Undelete(ids) = &proposal.command { &ids[..] } else { &[] };
                let in_trash = ids.iter().filter_map(|id| later.snapshots.trash.get(id));
                let deeds = Vec::from_iter(in_trash.map(|old| old.deed()));
                if later.apply_briefly(position, proposal).is_ok() {
                    undone.extend(deeds);
                }
            }
            later.skip_to(position);
        }
        (later.remnant(), later.inventory_since(self, undone))
    }

    /// The little of the inventory that a merge needs, if it also has that of `earlier`.
    fn inventory_since(&self, earlier: &Self, undone: BTreeSet<Forgetting>) -> Inventory {
        let undeleted = BTreeSet::from_iter(undone.iter().map(|&(id, ..)| id));
        let is_news = |id| !earlier.snapshots.is_listed(id) || undeleted.contains(&id);
        let listed = self.snapshots.iter().filter(|it| is_news(it.id));
        let snapshots = Vec::from_iter(listed);
        let trash = self
            .snapshots
            .forgotten()
            .filter(|old| earlier.snapshots.trash.get(&old.snapshot.id).as_ref() != Some(old));
        let name_in = |ledger: &Self, host, source| ledger.hosts.jobs.get(host, source)?.name;
        let jobs = self.hosts.jobs.names(|host, source| name_in(earlier, host, source).is_none());
        let audit = self.audit.since(earlier.position);
        let (trash, undone) = (trash.collect(), Some(undone));
        Inventory { snapshots, trash, jobs, audit, undone, ..Inventory::default() }
    }

    /// Without those of snapshots that a recovery has brought back.
    pub fn tombstones(&self) -> Tombstones {
        let mut tombstones = Tombstones::clone(&self.tombstones);
        if self.has_catalog() {
            tombstones
                .retain(|&id| self.snapshots.get(id).is_none() && !self.snapshots.trash.contains_key(&id));
        } else {
            // This also leaves out a snapshot that a writer still pins, until its record goes.
            let mut gone = tombstones.ids();
            self.records().iter().for_each(|(.., kept)| _ = gone.remove(&kept));
            tombstones.retain(|id| gone.contains(id));
        }
        tombstones
    }

    /// Whether [`Ledger::tombstones`] may have gained any since `earlier`. It looks only at what has changed.
    pub fn may_have_purged_since(&self, earlier: &Self) -> bool {
        self.tombstones != earlier.tombstones || earlier.records().dropped_by(self.records()).next().is_some()
    }

    pub(super) fn note_forgotten(&mut self, id: SnapshotId) {
        if self.level() >= Level::SECOND {
            self.tombstones.add(id);
        }
    }

    /// The first state of a successor. `remnant.map` must already have the new id, and the nodes and groups as
    /// they were found. `last_writer` is the highest on any disk.
    pub fn succeeding(remnant: Remnant, inventory: &Inventory, last_writer: WriterId) -> Result<Self> {
        let Remnant {
            position,
            mut map,
            mut hosts,
            predecessors,
            tombstones,
            mirroring,
            age,
            lock,
            mut operators,
            keeping,
            kept_locks,
            known_mirrors,
            inherited,
            last_writer: _,
            last_removed_node: _,
            horizon: _,
            disowned,
        } = remnant;
        map.settings.check()?;
        // Half a generation of slack, for the writers that left nothing on the disks.
        let of_writers = (last_writer.0 + (1 << (WRITER_BITS - 1))) >> WRITER_BITS;
        let generation = u8::try_from(of_writers.max(position.0 >> POSITION_BITS) + 1).map_err(|_| {
            error!(Invalid, "a cluster can be recovered only 127 times; restore into a new one")
        })?;
        hosts.jobs = inventory.jobs.clone();
        let floor = (u32::from(generation) << HOST_BITS) + (map.ledger.0 % (1 << (HOST_BITS - 1))) as u32;
        hosts.skip_to(floor);
        operators.skip_to(floor);
        let first = u64::from(generation) << WRITER_BITS;
        let position = Position(u64::from(generation) << POSITION_BITS);
        map.version = first;
        map.level = map.level.max(Level::SECOND);
        map.client_level = map.client_level.max(Level::SECOND);
        map.range_servers = map.clone().choose_index_servers();
        map.version += 1;
        let witnesses = map.members().filter(|node| node.up).map(|node| node.id).collect();
        let mut ledger = Self {
            position,
            packs: inventory.packs.provenance(),
            garbage: inventory.garbage.clone(),
            tombstones: tombstones.into(),
            mirroring: mirroring.for_successor(),
            age,
            lock,
            audit: inventory.audit.clone(),
            keeping,
            charges: inventory.charges.clone(),
            epoch: Epoch(first),
            last_writer: first_writer(map.ledger, generation.into()),
            recovery: Some(Recovery::Adopting { next: ObjectId(0) }),
            lineage: Lineage { generation, predecessors, witnesses, may_lack_snapshots: false },
            map: map.into(),
            hosts,
            ..Self::default()
        };
        let all = inventory.snapshots.iter().chain(inventory.trash.iter().map(|old| &old.snapshot));
        for snapshot in all.filter(|snapshot| snapshot.former_of.is_none()) {
            ledger.snapshots.list(snapshot.inherited());
        }
        for old in &inventory.trash {
            if old.snapshot.former_of.is_some() {
                ledger.trash_former(Forgotten { snapshot: old.snapshot.inherited(), ..old.clone() });
            } else if let Some(snapshot) = ledger.snapshots.unlist(old.snapshot.id) {
                ledger.put_in_trash(Forgotten { snapshot, ..old.clone() });
            }
        }
        ledger.snapshots.inherit_distrust(inventory.distrusted.clone());
        if ledger.level() < Level::THIRD {
            ledger.packs.give_up_awaited();
        } else {
            ledger.operators = operators;
        }
        if ledger.level() >= Level::FOURTH {
            (ledger.kept_locks, ledger.known_mirrors, ledger.inherited) =
                (kept_locks, known_mirrors, inherited);
        } else {
            ledger.hosts.former_hosts.clear();
        }
        if ledger.level() >= Level::SIXTH {
            ledger.disowned = disowned;
        }
        Ok(ledger)
    }

    /// For a successor's first state.
    pub fn set_may_lack_snapshots(&mut self, may_lack: bool) {
        self.lineage.may_lack_snapshots = may_lack && self.level() >= Level::FIFTH;
        if may_lack && (Level::THIRD..Level::FIFTH).contains(&self.level()) {
            let since =
                self.holds().0.get(super::LOST_LEDGER_HOLD).map(|hold| hold.since).unwrap_or_default();
            let blank = super::NamedHold { since, ..Default::default() };
            self.keeping.holds.0.entry(super::LOST_SNAPSHOTS_HOLD.into()).or_insert(blank);
        }
    }

    /// Whether so many disks were lost before its recovery that a snapshot may have left no trace on the others.
    pub fn may_lack_snapshots(&self) -> bool {
        self.lineage.may_lack_snapshots || self.holds().note_lost_snapshots()
    }

    /// Drops what holds only for the commits, packs and snapshots that one ledger has seen come.
    pub(super) fn drop_first_hand_knowledge(&mut self) {
        (self.snapshots.doubts, self.snapshots.bounds_of_hosts, self.single_voter_commits) =
            Default::default();
    }

    /// `None` unless a recovery is needed or under way.
    pub fn recovery(&self) -> Option<Recovery> {
        self.recovery
    }

    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// Whether this ledger decides what becomes of the shards that `writer` wrote under `ledger` (rule 16).
    pub fn has_say_over(&self, ledger: LedgerId, writer: WriterId) -> bool {
        (ledger == self.id() || self.lineage.predecessors.contains(&ledger))
            && !self.is_halted()
            && !(self.recovery.is_some() && self.lineage.has_inherited(writer))
    }

    pub fn check_not_recovering(&self) -> Result<()> {
        self.check_not_halted()?;
        if self.recovery.is_some() {
            let (origin, command) = match self.mirroring.awaits_fill || self.mirroring.fill.is_some() {
                true => ("the cluster is being filled from a mirror", "mirror fill"),
                false => ("the ledger was recovered", "recover"),
            };
            let refusal = error!(
                Invalid,
                "{origin}, and deletes nothing until a check has passed; run `cairn {command}`"
            );
            return Err(refusal.with_code(ErrorCode::NeedsRecovery));
        }
        Ok(())
    }

    /// Refuses to pass off a part of the snapshots, or of the index, as the whole.
    pub fn check_not_adopting(&self) -> Result<()> {
        self.check_not_awaiting_fill()?;
        ensure!(
            !matches!(self.recovery, Some(Recovery::Adopting { .. })),
            NeedsRecovery,
            "the cluster is being recovered, and hasn't found all its data yet; try again once `cairn recover` has \
             ended, which the admin must run again if it was stopped"
        );
        Ok(())
    }

    pub(super) fn adopt(
        &mut self,
        by: Principal,
        time: Timestamp,
        writer: WriterId,
        adoption: Adoption,
    ) -> Result<()> {
        let Adoption { batch: Batch { packs, segments }, snapshots, first, next } = adoption;
        self.check_not_awaiting_fill()?;
        let own = Batch { packs: Vec::new(), segments };
        self.open_writer(by, writer)?.check(&own)?;
        // A repeat mustn't list again a snapshot that has been forgotten since.
        if self.recovery != Some(Recovery::Adopting { next: first }) {
            return Ok(());
        }
        let is_sound = |object: &ObjectRef| {
            self.lineage.has_inherited(object.id.writer()) && self.map.group(object.group).is_some()
        };
        ensure!(
            packs.iter().chain(snapshots.iter().map(|(_, object, _)| object)).all(is_sound),
            Invalid,
            "only objects of an earlier ledger can be adopted"
        );
        let is_fourth = self.level() >= Level::FOURTH;
        // The old ledger's charges are kept, so what it didn't charge for stays free.
        let is_new =
            |pack: &ObjectRef| !is_fourth || !self.packs.is_awaited(pack.id) && !self.was_freed(pack.id);
        let new_packs = Vec::from_iter(packs.iter().copied().filter(is_new));
        for pack in packs {
            self.attribute(&pack, WriterPacks::UNKNOWN_HOST);
            self.packs.adopt(pack, self.disowned.has_pack(pack.id));
            if is_fourth {
                self.packs.begin_grace(pack.id.writer(), time);
            }
        }
        self.charge_adopted(&new_packs);
        self.commit(writer, own);
        let forgotten = self.tombstones.ids();
        for (record, object, bytes) in
            snapshots.into_iter().filter(|(record, ..)| !forgotten.contains(&record.id()))
        {
            if !self.disowned.has_record(object.id)
                && !self.include_version(time, record.clone(), object, bytes)
            {
                self.adopt_snapshot(record, object, bytes);
            }
        }
        if self.level() >= Level::SIXTH {
            // The records have named their hosts.
            self.charge_adopted(&new_packs);
        }
        self.advance_adoption(next);
        if is_fourth && next.is_none() {
            self.extend_lost_ledger_hold(time);
        }
        Ok(())
    }

    /// For a pack that isn't awaited: whether the old ledger saw its backup end, and did without it. It is adopted all the same, since
    /// another ledger's snapshots may need it.
    fn was_freed(&self, pack: ObjectId) -> bool {
        let snapshot = self.records().last_of(pack.writer()).and_then(|it| self.records().snapshot_of(it));
        self.level() >= Level::SIXTH
            && self.packs.awaits_finished_backup(pack.writer())
            // An earlier recovery may have missed the pack.
            && !snapshot.is_some_and(|id| self.snapshots.is_distrusted(id))
    }

    fn charge_adopted(&mut self, packs: &[ObjectRef]) {
        for pack in packs {
            let host = self.packs.of_writer(pack.id.writer()).and_then(|packs| packs.host);
            host.into_iter().for_each(|host| self.charge_all(&[*pack], host));
        }
    }

    pub(super) fn advance_adoption(&mut self, next: Option<ObjectId>) {
        self.recovery = Some(next.map_or(Recovery::AwaitingCheck, |next| Recovery::Adopting { next }));
        self.drop_first_hand_knowledge();
        if next.is_none() {
            // A pack that is gone has left no list of its chunks, so any snapshot may now rest on a forged copy of one.
            if self.packs.give_up_awaited() {
                let all = self.snapshots.iter().chain(self.snapshots.forgotten().map(|old| old.snapshot));
                self.snapshots.inherit_distrust(Vec::from_iter(all.map(|snapshot| snapshot.id)));
            }
            self.packs.end_adoption();
            self.charges.end_adoption(&self.packs);
            self.garbage.retain(|pack| self.packs.is_live(pack));
            // As after any loss, no snapshot serves as a parent until it has been assessed (rule 18).
            self.epoch.0 += 1;
            self.snapshots.note_loss(self.epoch);
        }
    }

    /// Lists a snapshot whose record was stored again by a later writer than its own, as a fill from a mirror does.
    pub(super) fn list_copied_snapshot(&mut self, record: SnapshotRecord, object: ObjectRef, bytes: u64) {
        let Some(host) = self.recall_host(&record) else { return };
        let committed = Position(record.writer.0);
        let snapshot = Snapshot { host, committed, ..Snapshot::new(record, object, Epoch(0), bytes) };
        if self.snapshots.get_kept(snapshot.id).is_none() {
            self.recall_snapshot(&snapshot);
            self.snapshots.list(snapshot);
        }
    }

    fn adopt_snapshot(&mut self, record: SnapshotRecord, object: ObjectRef, bytes: u64) {
        let is_moved = self.level() >= Level::FOURTH && record.writer < object.id.writer();
        if is_moved && self.snapshots.get_kept(record.id()).is_some_and(|kept| kept.record == record) {
            // The old ledger's copy may be from before the move, and name a record that has gone since.
            return self.note_later_record(record.id(), object);
        }
        if is_moved || self.level() >= Level::THIRD && Lineage::is_earlier(record.writer, object.id.writer())
        {
            self.snapshots
                .inherit_distrust(self.snapshots.get_kept(record.id()).is_none().then(|| record.id()));
            return self.list_copied_snapshot(record, object, bytes);
        }
        let Some(host) = self.recall_host(&record) else { return };
        self.attribute(&object, host);
        let committed = order_of(&object);
        // Of the records that one writer left, only the last can have been committed.
        match self.snapshots.committed_at(host, record.source, committed) {
            Some(listed) if listed.object.id >= object.id => return,
            Some(attempt) => self.drop_snapshots(&[attempt.id]),
            None => {}
        }
        let snapshot = Snapshot { host, committed, ..Snapshot::new(record, object, Epoch(0), bytes) };
        if self.snapshots.get_kept(snapshot.id).is_none() {
            // The old ledger's copy didn't know it, nor its packs, nor what was found out about those.
            self.snapshots.inherit_distrust((self.level() >= Level::THIRD).then_some(snapshot.id));
            self.recall_snapshot(&snapshot);
            self.snapshots.list(snapshot);
        }
    }

    fn attribute(&mut self, object: &ObjectRef, host: HostId) {
        if self.level() >= Level::SECOND {
            self.packs.attribute(object.id.writer(), host);
        }
    }

    pub(super) fn end_recovery(&mut self) -> Result<()> {
        ensure!(
            !matches!(self.recovery, Some(Recovery::Adopting { .. })),
            Stale,
            "the adoption hasn't ended"
        );
        self.check_fill_is_checked()?;
        self.mirroring.fill = None;
        if self.recovery.take().is_some() {
            // Has the nodes look at every shard.
            (self.last_retirement, self.last_removal) = (self.position, self.position);
        }
        Ok(())
    }
}

fn first_writer(ledger: LedgerId, generation: u64) -> WriterId {
    WriterId((generation << WRITER_BITS) + ledger.0 % (1 << (WRITER_BITS - 2)))
}

impl Snapshot {
    /// As a successor lists it.
    pub(super) fn inherited(&self) -> Self {
        Self { committed: Position(self.record.writer.0), checked_loss: Epoch(0), ..self.clone() }
    }
}

/// Stands for the position at which an inherited snapshot was committed. Writers opened in order, and their numbers
/// are below every position of this generation.
fn order_of(record: &ObjectRef) -> Position {
    Position(record.id.writer().0)
}
