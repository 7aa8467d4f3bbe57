//! The ledger's state machine. It does no I/O and reads no clock, so a model checker can drive it.
//!
//! A command that is refused changes nothing but the position and the age.

mod absences;
mod admission;
mod age;
mod audit;
mod audit_room;
mod cautious;
mod collection;
mod command;
mod command_table;
mod decision;
mod departure;
mod disowned;
mod doubts;
mod electorate;
mod enrollers;
mod enrolments;
mod erasure;
mod fill_stages;
mod filling;
mod garbage;
mod group_use;
mod groups;
mod growth;
mod halt;
mod halves;
mod history;
mod hosts;
mod imports;
mod index_servers;
mod inheritance;
mod jobs;
mod lazy;
mod level1_policy;
mod level4;
mod limits;
mod map;
mod members;
mod mirror;
mod mirror_delays;
mod namesakes;
mod operators;
mod outcome;
mod packed;
mod packs;
mod placement;
mod protections;
mod pushes;
mod quotas;
mod ranges;
mod recoding;
mod records;
mod recovery;
mod rejection;
mod reliance;
mod retention;
mod rows;
mod runs;
mod schedules;
mod seen;
mod segments;
mod series;
mod settings;
mod shared;
mod snapshot;
mod snapshots;
mod stored;
mod table;
mod take_over;
#[cfg(test)]
mod tests;
mod tickets;
mod tombstones;
mod trash;
mod view;
mod work;
mod writer_table;
mod writers;

use std::collections::{BTreeMap, BTreeSet};

use cairn_core::{
    Epoch, LedgerId, Level, NodeId, Numbered, ObjectId, ObjectKind, Position, Principal, Result, Timestamp,
    WriterId, ensure,
};

pub(crate) use self::snapshot::Outline;
pub use self::{
    admission::stopped,
    age::Age,
    audit::{Actor, Audit, Event, Trail},
    collection::Collection,
    command::{Command, Proposal},
    command_table::Subject,
    decision::{Decision, Layout, SlotMove},
    disowned::Disowned,
    electorate::{Counting, Electorate},
    enrolments::{Enrolment, NewHost},
    erasure::{ERASURE_SOURCE, ErasureNotice, RevisedSnapshot, Revisions},
    fill_stages::{FillStage, FillStep},
    filling::MirroredSnapshot,
    garbage::Garbage,
    group_use::GroupUse,
    growth::Growth,
    halt::{Deed, Milestone},
    history::{History, Link, gone_back},
    hosts::{Host, Hosts},
    imports::sort_by_age,
    inheritance::{LOST_LEDGER_HOLD, LOST_SNAPSHOTS_HOLD},
    jobs::{Ending, Intent, Job, JobSchedule, Jobs, Run},
    map::{ClusterMap, Group, Node, NodeSpec, NodeState, Slot},
    members::HostMember,
    mirror::{Horizon, KnownMirror, KnownMirrors, MirrorLag, Mirroring, Uploaders},
    operators::{Operator, OperatorSpec, Operators},
    outcome::{Grant, Opened, Outcome, Parent, View},
    packs::{LivePacks, PackSet, Packs, WriterPacks},
    protections::Protections,
    pushes::{MirrorSchedule, Pushed},
    quotas::Charges,
    records::KeptRecords,
    recovery::{Inventory, Lineage, Recovery, Remnant},
    rejection::verdict_on,
    retention::{Holds, Keeping, NamedHold, Retention, Rules, Scope},
    rows::Sums,
    runs::{Cause, Figures, Profile, Spent, TestRestore, WhyRead},
    schedules::ScheduledMirror,
    seen::{Confirmed, Seen},
    segments::{Listing, Segments},
    settings::{Hours, Policy, Settings},
    snapshot::{Snapshot, Wholeness},
    snapshots::Snapshots,
    tombstones::Tombstones,
    trash::{Forgotten, KeptLocks, Lock, TrashEntry},
    view::Applied,
    work::{Acknowledgement, Adoption, Batch, Reliance, Role},
    writer_table::RunningBackups,
    writers::Writer,
};
use self::{shared::Shared, writer_table::WriterTable};

/// A clone shares all that is large, so it costs microseconds. A new field must keep that true, and needs a line in `halves.rs`.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Ledger {
    #[serde(skip)]
    lacks_catalog: bool,
    position: Position,
    epoch: Epoch,
    map: Shared<ClusterMap>,
    hosts: Hosts,
    /// The highest writer number issued.
    last_writer: WriterId,
    /// The writers that are open or closed. An issued number that isn't here is settled.
    writers: WriterTable,
    packs: Packs,
    segments: Segments,
    snapshots: Snapshots,
    collection: Option<Collection>,
    last_collected: Option<Timestamp>,
    last_retirement: Position,
    last_removal: Position,
    lineage: Lineage,
    recovery: Option<Recovery>,
    #[serde(default)]
    tombstones: Shared<Tombstones>,
    #[serde(default)]
    growth: Growth,
    #[serde(default)]
    garbage: Garbage,
    /// The backups that the admin has stopped lately.
    #[serde(default)]
    stopped: Shared<BTreeSet<WriterId>>,
    #[serde(default)]
    mirroring: Mirroring,
    #[serde(default)]
    age: Age,
    #[serde(default)]
    lock: Lock,
    /// No snapshot has been locked beyond this.
    #[serde(default)]
    last_unlocking: Age,
    #[serde(default)]
    operators: Operators,
    #[serde(default)]
    audit: Audit,
    #[serde(default)]
    keeping: Keeping,
    #[serde(default)]
    charges: Charges,
    /// How far this ledger knows each predecessor. A copy that goes no further has nothing to add.
    #[n(28)]
    inherited: BTreeMap<LedgerId, Position>,
    /// The members that the admin has declared gone. They don't count towards "most of the members" until they return.
    #[n(29)]
    declared_gone: BTreeSet<NodeId>,
    #[n(30)]
    known_mirrors: KnownMirrors,
    #[n(31)]
    kept_locks: KeptLocks,
    /// The last commits from the time when the ledger had only one voter.
    #[n(32)]
    #[serde(with = "cautious")]
    single_voter_commits: imbl::Vector<Deed>,
    /// Who made each of the latest changes, and its outcome.
    #[n(33)]
    #[serde(with = "cautious")]
    used_tickets: imbl::OrdMap<crate::changes::Ticket, (Principal, Outcome)>,
    #[n(34)]
    disowned: Disowned,
    #[n(35)]
    down_since: BTreeMap<NodeId, Age>,
    /// By the erasure's writer. From level 7.
    #[n(36)]
    #[serde(with = "cautious")]
    erasure_notices: imbl::OrdMap<WriterId, ErasureNotice>,
}

impl Ledger {
    /// Applies the proposal that was committed at `position`. Positions rise, and may skip.
    pub fn apply(&mut self, position: Position, proposal: Proposal) -> Result<Outcome> {
        self.apply_briefly(position, proposal).map(Applied::into_outcome)
    }

    /// As [`Ledger::apply`], but it leaves a view to be built later, away from the lock.
    pub fn apply_briefly(&mut self, position: Position, proposal: Proposal) -> Result<Applied> {
        let by = proposal.by;
        self.step(position, proposal).map(|outcome| self.applied(by, outcome))
    }

    fn step(&mut self, position: Position, proposal: Proposal) -> Result<Outcome> {
        assert!(position > self.position, "the ledger went back from {} to {position}", self.position);
        assert!(self.has_catalog(), "a command needs the catalog");
        self.position = position;
        let Proposal { by, time, command, decision, link, age, ticket } = proposal;
        self.age = self.age.max(age);
        self.admit(by)?;
        command.check_logged_access(by)?;
        self.check_halt_allows(by, &command)?;
        ensure!(
            self.is_initialised() || matches!(command, Command::Init { .. }),
            Unavailable,
            "the cluster is still being formed"
        );
        if self.level() >= Level::SECOND {
            self.check_limits(by, &command)?;
        }
        if link.map_or(Ok(false), |link| self.is_repeat(by, link))? {
            return Ok(Outcome::Done);
        }
        self.note_single_voter_commit(by, time, &command);
        let events = self.events_of(by, time, &command);
        let outcome = self.carry_out(by, time, command, decision.as_ref())?;
        for event in events {
            self.audit.add(&self.actor(by), event, self.level());
        }
        link.into_iter().for_each(|link| self.extend_history(link));
        ticket.into_iter().for_each(|ticket| self.note_ticket(by, ticket, &outcome));
        Ok(outcome)
    }

    fn carry_out(
        &mut self,
        by: Principal,
        time: Timestamp,
        command: Command,
        decision: Option<&Decision>,
    ) -> Result<Outcome> {
        let position = self.position;
        match command {
            Command::Init { id, settings, nodes } => self.map.init(id, settings, nodes, position)?,
            Command::SetPolicy(policy) => self.map.change_settings(|settings| settings.policy = policy),
            Command::AddNode(node) => return self.add_node(node, decision).map(Outcome::Node),
            Command::InviteNode(node) => return self.map.invite_node(node).map(Outcome::Node),
            Command::SetNodeHealth { node, up, full } => self.set_health(node, up, full, decision)?,
            Command::Drain(node) => self.drain(node, decision)?,
            Command::CancelDrain(node) => self.cancel_drain(node, decision)?,
            Command::Narrow(groups) => self.narrow(&groups),
            Command::Remove(node) => self.remove_drained(node)?,
            Command::GiveUp(node) => self.map.give_up(node)?,
            Command::Release { writer, map_version } => self.release_groups(by, writer, map_version)?,
            Command::Evacuate(node) => self.evacuate(node, decision)?,
            Command::Filled { node, as_of } => self.note_filled(node, as_of),
            Command::SplitRanges { bits } => self.split_ranges(bits, decision)?,
            Command::AddHosts(names) => {
                if self.level() >= Level::FIFTH {
                    self.hosts.check_keys_of_names_suit(&names, self.level())?;
                }
                self.check_names_are_free(&names)?;
                self.free_names(&names);
                return self.hosts.add(names).map(Outcome::Hosts);
            }
            Command::EnrolHosts(hosts) => return self.enrol_hosts(by, hosts).map(Outcome::Enrolled),
            Command::RemoveHost(name) => self.remove_host(time, &name)?,
            Command::AllowImports { host, is_allowed } => {
                self.hosts.named_mut(&host)?.may_import = is_allowed
            }
            Command::SetQuota { host, bytes } => self.hosts.named_mut(&host)?.quota = bytes,
            Command::Charge(parts) => self.charge_copies(&parts),
            Command::SetRules { scope, rules } => self.set_rules(scope, rules)?,
            Command::AddHold { name, host, snapshots } => self.add_hold(time, name, host, snapshots)?,
            Command::ReleaseHold(name) => self.release_hold(&name),
            Command::AddHostMember { host, name, number } => {
                return self.hosts.add_member(&host, name, number).map(|host| Outcome::Enrolled(vec![host]));
            }
            Command::RevokeHostMember { host, name } => self.hosts.revoke_member(&host, &name)?,
            Command::RevokeHost(name) => self.hosts.revoke(&name)?,
            Command::Open { nonce, role } => return self.open(by, time, nonce, role, None, decision),
            Command::OpenBackup { nonce, source, intent } => {
                return self.open_backup(by, time, nonce, source, intent, decision);
            }
            Command::NoteFailure { source, writer, label, reason } => {
                self.note_failure(by, time, source, writer, label, reason)
            }
            Command::NoteRun { source, writer, figures } => self.note_run(by, source, writer, figures),
            Command::NoteTest(test) => self.note_test(by, time, test)?,
            Command::DismissJob { host, source } => self.dismiss_job(by, host, source)?,
            Command::Grant { writer, avoid } => {
                return self.grant(by, writer, &avoid, decision).map(Outcome::Granted);
            }
            Command::Spread { writer, avoid } => {
                return self.spread(by, writer, &avoid, decision).map(Outcome::Groups);
            }
            Command::Checkpoint { writer, batch, acknowledge } => {
                self.checkpoint(by, writer, batch, acknowledge)?
            }
            Command::Finish { batch, snapshot, record, checked_loss, bytes, reliance, figures } => {
                let (source, writer) = (snapshot.source, Some(snapshot.writer));
                self.finish(by, time, batch, Snapshot::new(snapshot, record, checked_loss, bytes), reliance)?;
                if let Some(figures) = figures.filter(|_| self.level() >= Level::THIRD) {
                    self.note_run(by, source, writer, figures);
                }
            }
            Command::Close(writer) => self.close(by, time, writer)?,
            Command::Settle { salvager, writer, batch } => {
                self.keep_salvaged(by, time, salvager, writer, batch)?;
                self.settle_writer(writer);
            }
            Command::KeepSalvaged { salvager, writer, batch } => {
                self.keep_salvaged(by, time, salvager, writer, batch)?
            }
            Command::Pin { writer, snapshots } => return self.pin(by, writer, snapshots).map(Outcome::view),
            Command::Swap { writer, inputs, outputs } => self.swap(by, writer, &inputs, outputs)?,
            Command::Forget(snapshots) => self.forget(time, &snapshots)?,
            Command::Undelete(snapshots) => self.undelete(&snapshots)?,
            Command::Discard { grace } => self.discard(grace),
            Command::SetLock(period) => self.set_lock(period)?,
            Command::AddOperator(spec) => return self.add_operator(time, spec).map(Outcome::Operator),
            Command::RevokeOperator(name) => self.operators.revoke(&name)?,
            Command::Condemn { collector, victims } => {
                return self.condemn(by, collector, victims).map(Outcome::Epoch);
            }
            Command::CondemnListed { collector, victims } => {
                return self.condemn(by, collector, victims.iter().collect()).map(Outcome::Epoch);
            }
            Command::Mark { collector, epoch } => return self.mark(by, collector, epoch).map(Outcome::view),
            Command::Retire { collector, epoch, survivors } => {
                return self.retire(by, time, collector, epoch, survivors).map(Outcome::Retired);
            }
            Command::NoteGarbage { packs, seen } => self.note_garbage(&packs, seen),
            Command::MarkLost(packs) => self.mark_lost(&packs),
            Command::Omit(packs) => {
                self.mark_lost(&packs);
                self.packs.omit(&packs, position);
            }
            Command::Reindexed { packs, as_of } => {
                self.packs.note_reindexed(&packs, as_of);
                self.end_doubts_if_all_is_back();
            }
            Command::Reject(packs) => self.reject(by, packs),
            Command::Adopt { writer, adoption } => self.adopt(by, time, writer, adoption)?,
            Command::EndRecovery => self.end_recovery()?,
            Command::Halt => self.recovery = Some(Recovery::Needed),
            Command::MoveSlots(moves) => self.map.move_slots(&moves, position),
            Command::RaiseLevel { level, client_level } => self.raise_level(level, client_level),
            Command::NoteReach { host, credential, unreached } => {
                self.hosts.note_reach(host, credential, unreached)
            }
            Command::NoteBuild { host, build } => self.hosts.note_build(host, build),
            Command::SetCode(code) => self.set_code(code)?,
            Command::Recoded(code) => self.end_recoding(code),
            Command::Dissolve(groups) => self.dissolve(&groups),
            Command::NoteStored(bytes) => self.growth.note(time, bytes),
            Command::Distrust(snapshots) => self.distrust(by, snapshots),
            Command::Verified { loss, snapshots } => self.snapshots.note_verified(loss, &snapshots),
            Command::Stop(writers) => self.stop(&writers),
            Command::SetSlow { node, part } => self.map.set_slow(node, part)?,
            Command::ScheduleMirror(schedule) => self.schedule_mirrors(schedule)?,
            Command::EndMirrorSchedule(url) => self.end_mirror_schedule(&url),
            Command::NotePush { url, outcome } => self.note_push(time, url, outcome),
            Command::Fill { writer, adoption } => self.fill(by, writer, adoption)?,
            Command::FillPacks { writer, batch, sources } => self.fill_packs(by, writer, batch, sources)?,
            Command::AdvanceFill(step) => self.advance_fill(step),
            Command::FillSnapshots { writer, snapshots } => {
                self.fill_snapshots(by, time, writer, snapshots)?
            }
            Command::KnowMirror { name, known } => self.know_mirror(name, known),
            Command::TakeOverMirror(remnant) => self.take_over_mirror(remnant.as_deref()),
            Command::SetMirrorDelay { name, delay, may_shorten } => {
                self.set_mirror_delay(&name, delay, may_shorten)
            }
            Command::NoteRottenInMirror(pack) => self.mirroring.note_rotten(pack),
            Command::Inherit(remnant) => self.inherit_from_mirror(&remnant),
            Command::ReadOn { nonce, snapshot } => {
                let role = Role::Reader { snapshot: Some(snapshot) };
                return self.open(by, time, nonce, role, Some(snapshot), None);
            }
            Command::NoteLevelHold(_) => {}
            Command::NoteAccess { person, action, snapshot, path } => {
                self.check_note_of_access(by, [&person, &action], snapshot, &path)?
            }
            Command::HandOnGrace { copier, originals } => self.hand_on_grace(by, copier, &originals)?,
            Command::MoveRecord { snapshot, object } => self.move_record(by, snapshot, object)?,
            Command::MarkFound(packs) => self.mark_found(&packs),
            Command::Assess { loss, damaged } => self.snapshots.assess(loss, damaged)?,
            Command::ConfirmJob { host, source } => self.confirm_job(by, host, source)?,
            Command::SetDailyFloor(days) => self.keeping.daily_floor = Some(days),
            Command::DeclareGone(nodes) => self.declare_gone(nodes),
            Command::CountAgain(node) => self.count_again(node),
            Command::SetCounting(counting) => self.set_counting(counting)?,
            Command::Revise(revisions) => self.revise(by, time, *revisions)?,
        }
        Ok(Outcome::Done)
    }

    /// Moves past a log entry that holds no proposal.
    pub fn skip_to(&mut self, position: Position) {
        self.position = self.position.max(position);
    }

    /// Refuses a revoked host or operator and a removed node, and every host once the ledger has halted.
    pub fn admit(&self, peer: Principal) -> Result<()> {
        match peer {
            Principal::Host { id, credential } => {
                self.check_not_halted().and_then(|()| self.hosts.admit(id, credential))
            }
            Principal::Node(id) => {
                let removed = self.map.node(id).is_some_and(|node| node.state == NodeState::Removed);
                ensure!(!removed, Removed, "node {id} was removed from the cluster; join it as a new node");
                Ok(())
            }
            Principal::Operator { id, .. } => self.admit_operator(id, Timestamp(0)),
            Principal::Admin | Principal::Stranger => Ok(()),
        }
    }

    /// Whether this state has issued the peer's credential. [`Ledger::admit`] lets the others in, since a replica may lag.
    /// One that has caught up must refuse them: they come from a drill, or from commits that were lost.
    pub fn has_enrolled(&self, peer: Principal) -> bool {
        match peer {
            Principal::Host { id, credential } => {
                self.hosts.get(id).is_some_and(|host| host.lets_in(credential))
            }
            Principal::Operator { id, .. } => self.operators.get(id).is_some_and(|it| it.principal() == peer),
            // A node that this ledger doesn't know may have the proof that it has gone back.
            Principal::Node(_) | Principal::Admin | Principal::Stranger => true,
        }
    }

    /// Rule 16: whether a node may remove its shard of this object. Once true, it stays true.
    pub fn is_garbage(&self, kind: ObjectKind, id: ObjectId) -> bool {
        self.is_settled(id.writer()) && !self.is_kept(kind, id)
    }

    /// Whether the object is live, listed or pinned.
    pub fn is_kept(&self, kind: ObjectKind, id: ObjectId) -> bool {
        match kind {
            ObjectKind::Pack => self.packs.is_live(id),
            ObjectKind::Segment => self.segments.is_kept(id),
            ObjectKind::SnapshotRecord => self.records().snapshot_of(id).is_some(),
        }
    }

    /// The segments and snapshot records that nodes must keep, with their groups.
    pub fn kept_listings(&self) -> impl Iterator<Item = (ObjectKind, ObjectId, cairn_core::GroupId)> {
        let segments = self.segments.kept().map(|s| (ObjectKind::Segment, s.object.id, s.object.group));
        let records = self.records().iter().map(|(id, group, _)| (ObjectKind::SnapshotRecord, id, group));
        segments.chain(records)
    }

    pub fn is_initialised(&self) -> bool {
        self.id() != LedgerId(0)
    }

    pub fn id(&self) -> LedgerId {
        self.map.ledger
    }

    /// The highest writer number issued.
    pub fn last_writer(&self) -> WriterId {
        self.last_writer
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// Unlike a clone of the map, this takes no time that grows with the groups.
    pub fn shared_map(&self) -> std::sync::Arc<ClusterMap> {
        self.map.to_arc()
    }

    pub fn settings(&self) -> &Settings {
        &self.map.settings
    }

    pub fn hosts(&self) -> &Hosts {
        &self.hosts
    }

    pub fn packs(&self) -> &Packs {
        &self.packs
    }

    pub fn segments(&self) -> &Segments {
        &self.segments
    }

    /// Only for the leader, or after a look at [`Ledger::has_catalog`]. An empty list would be a wrong answer.
    #[track_caller]
    pub fn snapshots(&self) -> &Snapshots {
        assert!(self.has_catalog(), "this node lacks the catalog");
        &self.snapshots
    }

    pub fn records(&self) -> &KeptRecords {
        &self.snapshots.records
    }

    /// The epoch that the last loss of a pack began.
    pub fn last_loss(&self) -> Epoch {
        self.snapshots.last_loss()
    }

    /// The last position at which a pack was retired.
    pub fn last_retirement(&self) -> Position {
        self.last_retirement
    }

    /// The last position at which an object stopped being kept. A writer's settling can make garbage too.
    pub fn last_removal(&self) -> Position {
        self.last_removal
    }

    /// What nodes may write. A command behaves for ever as it did at the level at which it was applied.
    pub fn level(&self) -> Level {
        self.map.level
    }
}
