//! When the cluster pushes to its mirror, and how that last went. The mirror itself is the truth about what it holds, and
//! no secret is kept here.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::{
    HostId, LedgerId, Level, Numbered, ObjectId, Position, Principal, Result, SnapshotId, Timestamp,
    WriterId, ensure,
};
use cairn_format::snapshot::SnapshotRecord;
use roaring::RoaringBitmap;

use super::{
    Actor, Adoption, Command, Host, Inventory, Ledger, Lineage, Lock, MirrorSchedule, NamedHold, Operator,
    Pushed, Recovery, Remnant, Retention, Rules, Scope, take_over::TakenIn,
};

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Mirroring {
    pub schedule: Option<MirrorSchedule>,
    /// Of the scheduled mirror, or else of the one that was pushed to last.
    pub url: Option<String>,
    pub last_push: Option<Pushed>,
    /// When and why a push has failed since.
    pub failure: Option<(Timestamp, String)>,
    /// The cluster was made to be filled from a mirror, and takes no backups yet.
    pub awaits_fill: bool,
    /// From level 5, how far the fill has come since.
    #[n(6)]
    pub fill: Option<super::FillStage>,
    /// From level 6, the mirror that the cluster was made for, until its first push to any.
    #[n(7)]
    pub to_take_over: Option<String>,
    /// From level 6. It was made beside an original that still runs, and hasn't taken a mirror over.
    #[n(8)]
    pub is_rehearsal: bool,
    /// From level 6, of the last erasure or undo.
    #[n(9)]
    pub last_revision: Position,
    /// From level 6, the packs that the fill found rotten, and couldn't say so in the mirror.
    #[n(10)]
    pub rotten_packs: BTreeSet<ObjectId>,
    /// From level 6, in a cluster that was filled.
    #[n(11)]
    pub(crate) taken_in: Option<TakenIn>,
    /// From level 7, the scheduled mirrors after the first.
    #[n(12)]
    pub others: Vec<super::ScheduledMirror>,
}

/// A script may push to a new place every night.
const MAX_KNOWN_MIRRORS: usize = 64;
/// Every node keeps them, and `cairn status` fetches them.
const MAX_ROTTEN_PACKS: usize = 10_000;

/// What is remembered of a mirror, also while it isn't the scheduled one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Numbered)]
pub struct KnownMirror {
    /// What the last push reached.
    pub manifest: u32,
    /// From level 8, the mirror's delay. Below it, that of a schedule which has ended since the last push.
    pub delay: Option<Duration>,
    /// From level 6.
    #[n(3)]
    pub id: Option<u64>,
    /// From level 6. The mirror has every erasure and undo up to here.
    #[n(4)]
    pub position: Position,
}

impl KnownMirror {
    pub(super) fn include(&mut self, other: &Self) {
        if self.id.zip(other.id).is_some_and(|(own, theirs)| own != theirs) {
            return;
        }
        (self.manifest, self.delay) = (self.manifest.max(other.manifest), self.delay.max(other.delay));
        self.id = self.id.or(other.id);
    }
}

/// What the next push to each mirror must know. Below level 4 this is empty.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct KnownMirrors {
    pub(super) by_address: BTreeMap<String, KnownMirror>,
    /// The snapshots that were undeleted since the last push began, and when.
    #[serde(with = "super::cautious")]
    pub(super) undeleted: imbl::OrdMap<SnapshotId, Position>,
    /// The latest writer of a host of which a pack has been retired.
    pub(super) last_repacked: WriterId,
}

impl KnownMirrors {
    pub(super) fn mirror_mut(&mut self, url: &str) -> &mut KnownMirror {
        let all = &mut self.by_address;
        if all.len() >= MAX_KNOWN_MIRRORS && !all.contains_key(url) {
            let least_used = all.iter().min_by_key(|(_, known)| known.manifest).map(|(url, _)| url.clone());
            all.retain(|url, _| Some(url) != least_used.as_ref());
        }
        all.entry(url.into()).or_default()
    }
}

impl Remnant {
    /// For the remnant that goes into this very manifest, which the ledger hears of only afterwards.
    pub fn note_manifest(&mut self, url: &str, manifest: u32) {
        let known = self.known_mirrors.mirror_mut(url);
        (known.manifest, known.delay) = (manifest, None);
    }

    /// What this protects, and a ledger with these hosts, operators, lock and rules doesn't. `series` are those of its snapshots.
    pub fn protections_beyond(
        &self,
        hosts: &[Host],
        operators: &[(Operator, String)],
        lock: &Lock,
        retention: &Retention,
        series: &BTreeSet<Scope>,
    ) -> BTreeSet<String> {
        let hosts = hosts.iter().filter(|host| {
            let mut numbers = host.members().map(|(number, _)| number).chain([host.credential]);
            // Two ledgers raise a host's number by different steps, so one that both have revoked may still have a lower one.
            !host.revoked
                && numbers.any(|credential| self.has_revoked(Principal::Host { id: host.id, credential }))
        });
        let mut missed =
            BTreeSet::from_iter(hosts.map(|host| format!("the revocation of host {}", host.name)));
        for (operator, _) in
            operators.iter().filter(|(own, _)| !own.revoked && self.has_revoked(own.principal()))
        {
            missed.insert(format!("the revocation of operator {}", operator.spec.name));
        }
        missed.extend((self.lock.period > lock.period).then(|| "a longer lock".into()));
        for (name, hold) in &self.keeping.holds.0 {
            let covers = |own: &NamedHold| {
                hold.hosts.is_subset(&own.hosts) && hold.snapshots.is_subset(&own.snapshots)
            };
            missed.extend(
                (!retention.holds.0.get(name).is_some_and(covers)).then(|| format!("the hold {name}")),
            );
        }
        let rules = &self.keeping.rules;
        let fleet =
            rules.get(&Scope::Fleet).cloned().unwrap_or_default().with_counts_of(&self.map.settings.policy);
        let narrow =
            rules.iter().filter(|(scope, _)| matches!(scope, Scope::Host(_)) || series.contains(scope));
        for (&scope, theirs) in narrow.chain([(&Scope::Fleet, &fleet)]) {
            let (own, host) = (retention.rules_for(scope), scope.host().map(|host| self.hosts.name_of(host)));
            if own.can_expire() && own != theirs {
                missed.insert(format!("other rules of retention for {}", host.unwrap_or("the fleet")));
            }
        }
        missed
    }

    /// Whether the credential was known to be revoked. One that was issued later isn't.
    pub fn has_revoked(&self, peer: Principal) -> bool {
        match peer {
            Principal::Host { id, credential } => {
                self.hosts.get(id).is_some_and(|host| host.has_revoked(credential))
            }
            Principal::Operator { id, .. } => self.operators.get(id).is_some_and(|operator| operator.revoked),
            Principal::Node(_) | Principal::Admin | Principal::Stranger => false,
        }
    }
}

/// The first writers that could still add packs when a push began.
#[derive(Clone, Copy, Debug, PartialEq, Numbered)]
pub struct Horizon {
    /// `None` below level 4, which doesn't record whose packs are retired.
    pub uploads: Option<WriterId>,
    pub copies: WriterId,
}

/// The low bits of the writers of each host, as a mirror knows a chunk's source.
pub type Uploaders = BTreeMap<HostId, RoaringBitmap>;

/// How far the mirror is behind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Numbered)]
pub struct MirrorLag {
    pub snapshots: u64,
    /// When the first of them began.
    pub since: Option<Timestamp>,
}

impl Mirroring {
    /// A fill below level 6 has left no such trace.
    pub fn was_filled(&self) -> bool {
        self.awaits_fill || self.taken_in.is_some()
    }

    /// For a query. It still shows that the cluster was filled.
    pub(crate) fn without_originals_rules(&self) -> Self {
        Self { taken_in: self.taken_in.as_ref().map(|_| TakenIn::default()), ..self.clone() }
    }

    /// For a cluster that was made from a mirror. It is false too if a recovery found no note of the fill at all.
    pub fn has_ended_fill(&self) -> bool {
        // A cluster that was made below level 6 can show it only by a push.
        let is_remembered = self.taken_in.is_some() || self.url.is_some();
        is_remembered && !self.awaits_fill && self.fill.is_none()
    }

    pub(super) fn note_rotten(&mut self, pack: ObjectId) {
        if self.rotten_packs.len() < MAX_ROTTEN_PACKS {
            self.rotten_packs.insert(pack);
        }
    }

    fn set_schedule(&mut self, schedule: Option<MirrorSchedule>) {
        self.turn_to(schedule.as_ref().map(|schedule| schedule.url.clone()));
        self.schedule = schedule;
    }

    fn note_push(&mut self, time: Timestamp, url: String, outcome: Result<Pushed, String>) {
        self.to_take_over.take_if(|_| outcome.is_ok());
        if let Some(other) = self.other_mut(&url) {
            match outcome {
                Ok(pushed) => (other.last_push, other.failure) = (Some(pushed), None),
                Err(reason) => other.failure = Some((time, reason)),
            }
            return;
        }
        let is_another = self.url.as_ref() != Some(&url);
        // Neither a copy that was made once, nor a mistyped address, takes the place of the mirror.
        if is_another && (self.schedule.is_some() || outcome.is_err()) {
            return;
        }
        self.turn_to(Some(url));
        match outcome {
            Ok(pushed) => (self.last_push, self.failure) = (Some(pushed), None),
            Err(reason) => self.failure = Some((time, reason)),
        }
    }

    fn turn_to(&mut self, url: Option<String>) {
        if self.url != url {
            (self.url, self.last_push, self.failure) = (url, None, None);
        }
    }

    /// Positions start afresh in a successor, so all its snapshots count as waiting until it has pushed.
    pub(super) fn for_successor(mut self) -> Self {
        let others = self.others.iter_mut().flat_map(|other| &mut other.last_push);
        self.last_push.iter_mut().chain(others).for_each(|pushed| pushed.position = Position(0));
        // A recovery has its own check, to which whatever the fill hadn't copied is damage.
        self.fill = self.fill.and(Some(super::FillStage::Checked));
        self
    }
}

impl Ledger {
    pub fn mirroring(&self) -> &Mirroring {
        &self.mirroring
    }

    pub fn known_mirror(&self, url: &str) -> KnownMirror {
        let known = self.known_mirrors.by_address.get(url).copied().unwrap_or_default();
        if known.id.is_some() {
            return known;
        }
        // Below level 4 there is only this.
        let last = self.mirroring.last_push.as_ref().filter(|_| self.mirroring.url.as_deref() == Some(url));
        KnownMirror { manifest: last.map_or(known.manifest, |pushed| pushed.manifest), ..known }
    }

    /// Call it before the ledger may turn to another mirror. The last push may be from before level 4.
    fn remember_mirror(&mut self) {
        if let (Some(url), Some(_)) = (&self.mirroring.url, &self.mirroring.last_push) {
            self.known_mirrors.mirror_mut(url).manifest = self.known_mirror(url).manifest;
        }
    }

    pub(super) fn schedule_mirror(&mut self, schedule: Option<MirrorSchedule>) {
        if self.level() >= Level::FOURTH {
            self.remember_mirror();
            self.mirroring.schedule.clone().iter().for_each(|earlier| self.remember_delay(earlier));
        }
        // A schedule that someone forgets to set again must show as a lag.
        if schedule.is_none() && self.level() >= Level::EIGHTH && self.mirroring.last_push.is_some() {
            self.mirroring.schedule = None;
        } else {
            self.mirroring.set_schedule(schedule);
        }
    }

    pub(super) fn note_push(&mut self, time: Timestamp, url: String, outcome: Result<Pushed, String>) {
        if self.level() >= Level::FOURTH
            && let Ok(pushed) = &outcome
        {
            self.remember_mirror();
            let has_all = self.level() >= Level::SIXTH && pushed.left_out == 0;
            let keeps_delay = self.level() >= Level::EIGHTH;
            let known = self.known_mirrors.mirror_mut(&url);
            (known.manifest, known.delay) = (pushed.manifest, known.delay.filter(|_| keeps_delay));
            known.position = if has_all { pushed.position } else { Position(0) };
        }
        self.mirroring.note_push(time, url, outcome);
        // A first push that is under way may have begun before any undelete.
        let is_first_due = |schedule: &MirrorSchedule| self.mirroring.last_push_to(&schedule.url).is_none();
        if self.level() >= Level::EIGHTH && self.mirroring.schedules().any(is_first_due) {
            return;
        }
        let others = self.mirroring.others.iter().flat_map(|other| &other.last_push);
        let reached = self.mirroring.last_push.iter().chain(others).map(|pushed| pushed.position);
        let pushed = reached.min().unwrap_or(self.position);
        self.known_mirrors.undeleted =
            self.known_mirrors.undeleted.clone().into_iter().filter(|&(_, at)| at > pushed).collect();
    }

    pub(super) fn know_mirror(&mut self, name: String, known: Option<KnownMirror>) {
        if let Some(known) = known {
            let keeps_delay = self.level() >= Level::EIGHTH;
            let is_scheduled = self.mirroring.schedule_of(&name).is_some();
            let own = self.known_mirrors.mirror_mut(&name);
            // Another mirror that takes the address brings its delay along. A schedule is for whichever is there.
            let delay = match known.manifest > 0 && own.id.is_some() && own.id != known.id {
                _ if !keeps_delay => known.delay,
                true => known.delay.max(own.delay.filter(|_| is_scheduled)),
                false => own.delay.or(known.delay),
            };
            *own = KnownMirror { delay, ..known };
            return;
        }
        self.known_mirrors.by_address.remove(&name);
        if self.mirroring.url == Some(name) && self.mirroring.schedule.is_none() {
            self.mirroring.turn_to(None);
        }
    }

    pub(super) fn note_revision(&mut self) {
        if self.level() >= Level::SIXTH {
            self.mirroring.last_revision = self.position;
        }
    }

    /// A predecessor's word doesn't count, since a recovery may find revisions that it never knew.
    pub fn mirror_has_all_revisions(&self, name: &str) -> bool {
        let reached = self.known_mirror(name).position;
        reached >= self.mirroring.last_revision.max(Position(1))
            && Lineage::generation_at(reached) == Lineage::generation_at(self.position)
    }

    /// Whether this cluster is a rehearsal, and knows the mirror only from its original.
    pub fn mirror_is_originals(&self, name: &str) -> bool {
        let reached = self.known_mirror(name).position;
        self.mirroring.is_rehearsal
            && self.mirroring.url.as_deref() != Some(name)
            && Lineage::generation_at(reached) < Lineage::generation_at(self.position)
    }

    /// A mirror's first push may be under way, and is such a job.
    pub(super) fn note_undeleted(&mut self, id: SnapshotId) {
        if self.level() >= Level::FOURTH
            && (self.mirroring.url.is_some() || self.views_of_jobs().next().is_some())
        {
            self.known_mirrors.undeleted.insert(id, self.position);
        }
    }

    /// Those of these snapshots that this ledger neither keeps, nor remembers having let go.
    fn never_had(&self, ids: impl Iterator<Item = SnapshotId>) -> Vec<SnapshotId> {
        let forgotten = self.tombstones.ids();
        ids.filter(|id| self.snapshots.get_kept(*id).is_none() && !forgotten.contains(id)).collect()
    }

    /// The same for the snapshots of a mirror's manifest, which is given by its ledger and its number. A ledger that has
    /// recorded that very push has had them all, though it may no longer remember each.
    pub fn never_had_of(
        &self,
        url: &str,
        manifest: (LedgerId, u32),
        ids: impl Iterator<Item = SnapshotId>,
    ) -> Vec<SnapshotId> {
        let is_own = manifest == (self.id(), self.known_mirror(url).manifest);
        if is_own && self.tombstones.is_full() { Vec::new() } else { self.never_had(ids) }
    }

    pub fn horizon(&self) -> Horizon {
        let first = |are_backups| {
            let open = self.writers().filter(|writer| {
                !matches!(writer.role, super::Role::Reader { .. }) && writer.is_backup() == are_backups
            });
            open.map(|writer| writer.id).fold(WriterId(self.last_writer.0 + 1), WriterId::min)
        };
        // A salvage's copies count as the host's, and it comes after the backup.
        Horizon { uploads: (self.level() >= Level::FOURTH).then(|| first(true)), copies: first(false) }
    }

    /// The first writer whose copies may be all that is left of an upload which the push at `horizon` didn't see.
    pub fn first_to_copy_unseen(&self, horizon: Horizon) -> Option<WriterId> {
        let is_repacked = horizon.uploads.is_none_or(|first| first <= self.known_mirrors.last_repacked);
        (is_repacked || !self.packs.lost().is_empty()).then_some(horizon.copies)
    }

    pub(super) fn note_repacked(&mut self, writer: WriterId) {
        if self.level() >= Level::FOURTH
            && self.packs.of_writer(writer).is_some_and(|packs| packs.host.is_some())
        {
            self.known_mirrors.last_repacked = self.known_mirrors.last_repacked.max(writer);
        }
    }

    /// Adds the writers that have live packs. The earlier ones stay, since the mirror doesn't repack as the cluster does.
    pub fn add_uploaders(&self, uploaders: &mut Uploaders) {
        for (writer, packs) in self.packs.writers() {
            if let Some(host) = packs.host.filter(|&host| self.hosts.knows(host)) {
                uploaders.entry(host).or_default().insert(writer.0 as u32);
            }
        }
    }

    /// The addresses of the mirrors that have been pushed to, by this ledger or a predecessor.
    pub fn known_mirrors(&self) -> BTreeSet<String> {
        let urls = self.known_mirrors.by_address.keys().chain(&self.mirroring.url);
        urls.filter(|url| self.known_mirror(url).manifest > 0 || self.known_mirror(url).id.is_some())
            .cloned()
            .collect()
    }

    /// Whether a credential has been revoked or a path erased since the last push. A fill from the mirror might undo that.
    pub fn is_push_urgent(&self, url: &str) -> bool {
        self.mirroring.last_push_to(url).is_some_and(|pushed| self.has_news_for_mirror(pushed.position))
    }

    /// The same since any position.
    pub fn has_news_for_mirror(&self, since: Position) -> bool {
        let trails =
            self.audit.trails.iter().filter(|(actor, _)| matches!(actor, Actor::Admin | Actor::Operator(_)));
        trails
            .flat_map(|(_, trail)| trail.events.iter().rev().take_while(|event| event.position > since))
            .any(|event| {
                matches!(
                    event.command,
                    Command::RevokeHost(_)
                        | Command::RevokeHostMember { .. }
                        | Command::RemoveHost(_)
                        | Command::RevokeOperator(_)
                        | Command::Revise(_)
                ) || event.command.rotates()
            })
    }

    pub fn mirror_lag(&self) -> MirrorLag {
        self.mirroring.url.as_ref().map(|url| self.lag_of(url)).unwrap_or_default()
    }

    /// Each scheduled mirror after the first.
    pub fn other_mirrors(&self) -> Vec<(super::ScheduledMirror, MirrorLag)> {
        let with_lag = |other: super::ScheduledMirror| {
            let lag = self.lag_of(&other.schedule.url);
            (other, lag)
        };
        self.mirroring_as_shown().others.into_iter().map(with_lag).collect()
    }

    fn lag_of(&self, url: &str) -> MirrorLag {
        let (position, began, left_out) = (self.mirroring.last_push_to(url))
            .map_or_else(Default::default, |pushed| (pushed.position, pushed.began, pushed.left_out));
        let since_push = self.known_mirrors.undeleted.iter().filter(|&(_, &at)| at > position);
        let undeleted = since_push.filter_map(|(&id, _)| self.snapshots.get(id));
        let older = undeleted.filter(|snapshot| snapshot.committed <= position);
        let waiting = Vec::from_iter(self.snapshots.committed_after(position).chain(older));
        // An imported snapshot is dated long before it came.
        let first = waiting.iter().map(|snapshot| snapshot.record.time.max(began)).min();
        MirrorLag { snapshots: waiting.len() as u64 + left_out, since: first }
    }

    /// Turns a new cluster's first state into that of a successor to the cluster which a mirror remembers. So the hosts'
    /// credentials keep their meaning, and new snapshots are numbered after the mirror's.
    pub fn awaiting_fill(self, mut remnant: Remnant, last_writer: WriterId) -> Result<Self> {
        remnant.note_inherited();
        let taken_in = (self.level() >= Level::SIXTH).then(|| TakenIn::of(&remnant));
        let old = std::mem::replace(&mut remnant.map, self.map.into_inner());
        remnant.predecessors.insert(old.ledger);
        remnant.map.number_nodes_after(remnant.last_removed_node);
        remnant.map.settings.chunk_bytes = old.settings.chunk_bytes;
        // The fleet's other rules are in the remnant, and without these counts they would keep too little.
        let counts = Rules::default().with_counts_of(&old.settings.policy);
        remnant.map.settings.policy = counts.put_counts_in(remnant.map.settings.policy);
        if old.settings.policy.grace() > remnant.map.settings.policy.grace() {
            remnant.map.settings.policy.grace = old.settings.policy.grace;
        }
        remnant.map.client_level = old.client_level.min(remnant.map.level);
        // A cluster that was filled as a drill mustn't take the mirror over by itself.
        remnant.mirroring = Mirroring { awaits_fill: true, taken_in, ..Mirroring::default() };
        let inventory = Inventory { jobs: remnant.hosts.jobs.clone(), ..Inventory::default() };
        Self::succeeding(remnant, &inventory, last_writer)
    }

    /// For the first state of a cluster that awaits its fill.
    #[must_use]
    pub fn made_for(mut self, url: String, is_rehearsal: bool) -> Self {
        self.mirroring.is_rehearsal = is_rehearsal && self.level() >= Level::SIXTH;
        self.mirroring.to_take_over = (self.level() >= Level::SIXTH).then_some(url);
        self
    }

    /// A fill begins the lock of a forgotten snapshot anew, which may by then be shorter than what is left of its own.
    pub fn add_locks_of_trash(&self, remnant: &mut Remnant) {
        let anew = self.age.after(self.lock.period);
        for old in self.snapshots.forgotten().filter(|old| old.locked_until > anew) {
            let kept = remnant.kept_locks.undeleted.entry(old.snapshot.lasting_id()).or_default();
            *kept = old.locked_until.max(*kept);
        }
    }

    /// Call it after [`Self::add_rules_by_series`]. A series without a listed snapshot comes without its name, so a copy of the
    /// rules would hide later changes to the job's. It needs one only if one of the mirror's `records` lacks that name too.
    pub fn drop_rules_of_empty_series<'r>(
        &self,
        remnant: &mut Remnant,
        records: impl Iterator<Item = (HostId, &'r SnapshotRecord)>,
    ) {
        let is_empty = |scope: &Scope| match *scope {
            Scope::Job(host, source) => self.snapshots.newest(host, source).is_none(),
            _ => false,
        };
        let copies = remnant.keeping.rules.keys().copied().filter(|it| !self.keeping.rules.contains_key(it));
        let mut needless = BTreeSet::from_iter(copies.filter(is_empty));
        for (host, record) in records {
            let scope = Scope::Job(host, record.source);
            if needless.contains(&scope)
                && record.public().ok().flatten().and_then(|it| it.job?.name).is_none()
            {
                needless.remove(&scope);
            }
        }
        needless.iter().for_each(|scope| _ = remnant.keeping.rules.remove(scope));
    }

    pub fn check_not_awaiting_fill(&self) -> Result<()> {
        ensure!(
            !self.mirroring.awaits_fill,
            NeedsRecovery,
            "the cluster is being filled from a mirror; try again once `cairn mirror fill` has ended, which the admin must run \
             again if it was stopped"
        );
        Ok(())
    }

    /// As an adoption, but the objects are the writer's own copies. What was left out may follow until the check passes.
    pub(super) fn fill(&mut self, by: Principal, id: WriterId, adoption: Adoption) -> Result<()> {
        let Adoption { batch, mut snapshots, first, next } = adoption;
        let writer = self.check_commit(by, id, &batch)?;
        snapshots.iter().try_for_each(|(_, object, _)| writer.check_object(object))?;
        let is_top_up =
            self.level() >= Level::FOURTH && self.recovery == Some(Recovery::AwaitingCheck) && next.is_none();
        let is_next = self.mirroring.awaits_fill && self.recovery == Some(Recovery::Adopting { next: first });
        if is_top_up && !snapshots.is_empty() {
            let unknown =
                BTreeSet::from_iter(self.never_had(snapshots.iter().map(|(record, ..)| record.id())));
            snapshots.retain(|(record, ..)| unknown.contains(&record.id()));
        }
        if !(is_next || is_top_up && batch.packs.len() + snapshots.len() > 0) {
            return Ok(());
        }
        ensure!(
            snapshots.iter().all(|(record, ..)| self.lineage.has_inherited(record.writer)),
            Invalid,
            "the mirror has snapshots of a later cluster than this one was made for; make it again"
        );
        self.commit(id, batch);
        for (record, object, bytes) in snapshots {
            self.list_copied_snapshot(record, object, bytes);
        }
        if is_top_up {
            // That has the damage assessed again.
            self.epoch.0 += 1;
            self.snapshots.note_loss(self.epoch);
        } else {
            self.advance_adoption(next);
            self.mirroring.awaits_fill = next.is_some();
        }
        Ok(())
    }
}
