//! What can be asked of the ledger. Every command is safe to repeat.
//!
//! The wire and levels 3 and 4 go by a command's position here, so new ones go at the end. Level 5 goes by its name.

use std::time::Duration;

use bytes::Bytes;
use cairn_core::{
    Build, Code, Epoch, GroupId, HostId, LedgerId, Level, NodeId, Numbered, ObjectId, ObjectRef, Position,
    Principal, SegmentRef, SnapshotId, SourceId, Timestamp, WriterId,
};
use cairn_format::snapshot::SnapshotRecord;
use serde::{Deserialize, Serialize};

use super::{
    Acknowledgement, Adoption, Age, Batch, Decision, Intent, Link, NodeSpec, OperatorSpec, PackSet, Policy,
    Reliance, Role, Settings, SlotMove,
};
use crate::{PackList, changes::Ticket};

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Proposal {
    pub by: Principal,
    /// The leader's wall clock.
    pub time: Timestamp,
    pub command: Command,
    /// What the leader's policy chose. A command that needs a decision and has none gets that of level 1.
    #[serde(default)]
    pub decision: Option<Decision>,
    /// From level 3, for what a backup commits.
    #[serde(default)]
    pub link: Option<Link>,
    /// From level 3, by the leader's monotonic clock.
    #[serde(default)]
    pub age: Age,
    /// From level 6, on the last command of a change.
    #[n(7)]
    pub ticket: Option<Ticket>,
}

impl Proposal {
    pub fn new(by: Principal, time: Timestamp, command: Command) -> Self {
        Self { by, time, command, decision: None, link: None, age: Age(0), ticket: None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Forms the cluster. Its nodes are numbered from 1, in order. Only the first `Init` counts.
    Init {
        id: LedgerId,
        settings: Settings,
        nodes: Vec<NodeSpec>,
    },
    SetPolicy(Policy),
    /// Adds a node, or updates the one of that name.
    AddNode(NodeSpec),
    /// New groups leave out a node that is down or full.
    SetNodeHealth {
        node: NodeId,
        up: bool,
        full: bool,
    },
    /// Moves a node's slots to others, so that it can be removed.
    Drain(NodeId),
    /// Moves those of a node's slots that have somewhere to go. The node stays a member.
    Evacuate(NodeId),
    /// The node holds its shard of every object that was kept at `as_of` (rule 19).
    Filled {
        node: NodeId,
        as_of: Position,
    },
    /// Has index servers split the id space into `2^bits` ranges. The number never falls.
    SplitRanges {
        bits: u8,
    },
    /// Enrols hosts. A name that is known keeps its id.
    AddHosts(Vec<String>),
    RevokeHost(String),

    /// Opens a writer. `nonce` is random, and tells a repeat from a new request.
    Open {
        nonce: u64,
        role: Role,
    },
    /// Gives the writer groups without the nodes in `avoid`.
    Grant {
        writer: WriterId,
        avoid: Vec<NodeId>,
    },
    Checkpoint {
        writer: WriterId,
        batch: Batch,
        acknowledge: Option<Acknowledgement>,
    },
    /// Commits a backup's last batch and its snapshot, and settles its writer, in one step.
    Finish {
        batch: Batch,
        snapshot: SnapshotRecord,
        record: ObjectRef,
        checked_loss: Epoch,
        bytes: u64,
        /// From level 3. Without it, any loss puts the snapshot in doubt.
        #[serde(default)]
        reliance: Option<Reliance>,
        /// From level 3. What `NoteRun` would add, without a commit of its own.
        #[serde(default)]
        figures: Option<super::Figures>,
    },
    /// Ends or evicts a writer. A backup then awaits salvage; any other writer is settled at once.
    Close(WriterId),
    /// Ends the salvage of `writer`. The batch's packs are that writer's, or the salvager's copies.
    Settle {
        salvager: WriterId,
        writer: WriterId,
        batch: Batch,
    },
    /// Pins the present list of segments, and with `snapshots` that of snapshots, until the writer ends.
    Pin {
        writer: WriterId,
        snapshots: bool,
    },
    /// Replaces listed segments (rule 17). Refused as `Stale` unless all the inputs are listed.
    Swap {
        writer: WriterId,
        inputs: Vec<ObjectId>,
        outputs: Vec<SegmentRef>,
    },
    /// Ids that aren't listed are passed over. From level 3 the snapshots go to the trash.
    Forget(Vec<SnapshotId>),

    /// Rule 12. It takes over from any other collector.
    Condemn {
        collector: WriterId,
        victims: PackSet,
    },
    /// Rule 14: fixes the position of the second mark. Refused as `Stale` until the drain is over.
    Mark {
        collector: WriterId,
        epoch: Epoch,
    },
    /// Rule 15. The rescue is committed before this, with `Checkpoint`.
    Retire {
        collector: WriterId,
        epoch: Epoch,
        /// From level 3, the hosts' packs that hold the copies which made the victims needless (rule 33).
        #[serde(default)]
        survivors: Option<PackSet>,
    },
    /// Rule 18.
    MarkLost(Vec<ObjectId>),
    MarkFound(Vec<ObjectId>),
    /// Names every snapshot that lacks a chunk, as of a position at which `loss` was the last loss.
    Assess {
        loss: Epoch,
        damaged: Vec<SnapshotId>,
    },
    /// Gives a node its id, which its certificate needs. It becomes a member with `AddNode`, once it runs.
    InviteNode(NodeSpec),
    /// Marks packs as lost for good. Their shards may be sound, but what a host put in them is wrong.
    Reject(Vec<ObjectId>),
    /// Ends a drain, if the node's slots are filled elsewhere. The leader asks once the node no longer votes.
    Remove(NodeId),
    /// Marks packs as lost, and notes that a rebuilt segment lacks their entries.
    Omit(Vec<ObjectId>),
    /// A job that began at `as_of` has put the entries of these omitted packs back, or has omitted them anew.
    Reindexed {
        packs: Vec<ObjectId>,
        as_of: Position,
    },
    /// Lists objects of a lost ledger in its successor. It does nothing unless it is the next in turn.
    Adopt {
        writer: WriterId,
        adoption: Adoption,
    },
    /// Says that a check has passed since the last adoption, and so allows deletion.
    EndRecovery,
    /// Says that a node has seen commits that this ledger lacks, or that it is only a step of a recovery. Only `cairn recover` ends the halt.
    Halt,
    /// Gives the writer wide groups all over the cluster, without the nodes in `avoid`.
    Spread {
        writer: WriterId,
        avoid: Vec<NodeId>,
    },
    /// Moves slots, or adds slots of parity. A move that no longer fits is passed over.
    MoveSlots(Vec<SlotMove>),
    /// Allows newer formats. Only the leader proposes it, once every member has said that it supports them.
    RaiseLevel {
        level: Level,
        client_level: Level,
    },
    /// Opens a backup's writer, as `Open` does, with a parent of the host's choosing.
    OpenBackup {
        nonce: u64,
        source: SourceId,
        intent: Intent,
    },
    /// Says why one of the caller's jobs made no snapshot. `label` and `reason` are encrypted.
    NoteFailure {
        source: SourceId,
        writer: Option<WriterId>,
        label: Bytes,
        reason: Bytes,
    },
    /// Stops a job from asking for attention until it runs again.
    DismissJob {
        host: HostId,
        source: SourceId,
    },
    /// Takes a draining node for gone, if it is down. Packs that can't be read without it then become lost.
    GiveUp(NodeId),
    /// Rule 23: the writer has committed all that it counts on, and has no write under way.
    Release {
        writer: WriterId,
        map_version: u64,
    },
    /// Records what a host runs. The leader proposes it for the host.
    NoteBuild {
        host: HostId,
        build: Build,
    },
    /// Changes the code that new groups get.
    SetCode(Code),
    /// The packs have been rewritten under this code. It does nothing if the code has changed again.
    Recoded(Code),
    /// Takes the slots of these groups away. One that isn't empty is passed over.
    Dissolve(Vec<GroupId>),
    /// Records how many bytes all groups hold, parity included. It does nothing within a day of the last.
    NoteStored(u64),
    /// Makes a draining node active again.
    CancelDrain(NodeId),
    /// Drops the copies that these groups have beyond the code's. One that holds more than records is passed over.
    Narrow(Vec<GroupId>),
    /// A round saw chunks in these packs that no snapshot needs. `seen` is by the clock that most nodes agree on.
    NoteGarbage {
        packs: Vec<ObjectId>,
        seen: Timestamp,
    },
    /// Rule 18: these snapshots need chunks of which one copy was lost, and no node can tell whether the others are forged.
    /// Their hosts' next backups verify every chunk again, unless they were checked against the last loss.
    Distrust(Vec<SnapshotId>),
    /// Tells these backups to end. They do so themselves, with a last checkpoint, or else are evicted.
    Stop(Vec<WriterId>),
    /// Undoes `Distrust`: a check has read all of these snapshots' chunks, when `loss` was the last loss.
    Verified {
        loss: Epoch,
        snapshots: Vec<SnapshotId>,
    },
    /// Records the leader's verdict on a node's speed. It changes only which nodes are preferred.
    SetSlow {
        node: NodeId,
        part: Option<crate::slowness::Part>,
    },
    /// `Condemn`, in a form that holds a whole night's victims.
    CondemnListed {
        collector: WriterId,
        victims: PackList,
    },
    ScheduleMirror(Option<super::MirrorSchedule>),
    /// Records how a push to a mirror has ended.
    NotePush {
        url: String,
        outcome: Result<super::Pushed, String>,
    },
    /// Lists copies of a mirror's packs and snapshots. It does nothing unless it is the next in turn.
    Fill {
        writer: WriterId,
        adoption: Adoption,
    },
    AddOperator(OperatorSpec),
    RevokeOperator(String),
    /// Lists snapshots of the trash again. It does nothing unless each is there, or listed.
    Undelete(Vec<SnapshotId>),
    /// Lets go of the snapshots that have been in the trash for `grace`, and are no longer locked (rule 35).
    Discard {
        grace: Duration,
    },
    SetLock(Duration),
    /// With `None`, a host or job goes back to the wider rules.
    SetRules {
        scope: super::Scope,
        rules: Option<super::Rules>,
    },
    /// Makes a hold, or adds to it. It does nothing unless each snapshot is listed.
    AddHold {
        name: String,
        host: Option<String>,
        snapshots: Vec<SnapshotId>,
    },
    ReleaseHold(String),
    SetQuota {
        host: String,
        bytes: Option<u64>,
    },
    /// Says how many bytes each host has in packs that collection is about to commit.
    Charge(Vec<(ObjectId, HostId, u32)>),
    /// Revokes a host, and forgets its snapshots, jobs and settings. It does nothing if any of that is on hold.
    RemoveHost(String),
    /// Adds the host's figures to its job's last run with that writer. It does nothing if there is none.
    NoteRun {
        source: SourceId,
        writer: Option<WriterId>,
        figures: super::Figures,
    },
    NoteTest(super::TestRestore),
    /// Whether the host may date its snapshots.
    AllowImports {
        host: String,
        is_allowed: bool,
    },
    /// From level 4. Takes in the hosts and protections of the push that is being filled from.
    Inherit(Box<super::Remnant>),
    /// From level 4. Opens a reader again after its eviction. The snapshot may have gone to the trash since.
    ReadOn {
        nonce: u64,
        snapshot: SnapshotId,
    },
    /// From level 4, and only for the audit record: someone has held the level, or released it.
    NoteLevelHold(bool),
    /// From level 4. `copier` has committed copies of these packs of one crashed backup, and they have its grace from now on.
    HandOnGrace {
        copier: WriterId,
        originals: Vec<ObjectId>,
    },
    /// From level 4. The snapshot's record has been stored again, by an open writer of the leader's.
    MoveRecord {
        snapshot: SnapshotId,
        object: ObjectRef,
    },
    /// From level 5. Says that the dumps of one job are one thing, so that they may expire each other.
    ConfirmJob {
        host: HostId,
        source: SourceId,
    },
    /// From level 5. Sets for how many days expiry keeps each day's first snapshot, whatever the rules.
    SetDailyFloor(u32),
    /// From level 5. The admin's word that these nodes are off, so that the others may confirm without them.
    DeclareGone(Vec<NodeId>),
    /// From level 5. A node that was declared gone has returned.
    CountAgain(NodeId),
    /// From level 5. Enrols new hosts, and prepares another credential for known ones.
    EnrolHosts(Vec<super::NewHost>),
    /// From level 5. The snapshots of a fill, each with its host and whether it was forgotten.
    FillSnapshots {
        writer: WriterId,
        snapshots: Vec<super::MirroredSnapshot>,
    },
    /// From level 5. Tells the audit record for whom a server has used its credential. It changes nothing else.
    NoteAccess {
        person: String,
        /// A word, such as `download`.
        action: String,
        snapshot: Option<SnapshotId>,
        /// Encrypted under the key of the snapshot's host, or else of the sender.
        path: Bytes,
    },
    /// From level 5. Changes what "most of the members" means. Refused as `Stale` if it would skip [`super::Counting::Both`].
    SetCounting(super::Counting),
    /// From level 5. The copies that a fill has made of the mirror's packs `sources`.
    FillPacks {
        writer: WriterId,
        batch: Batch,
        sources: Vec<ObjectId>,
    },
    /// From level 5.
    AdvanceFill(super::FillStep),
    /// From level 5. Gives snapshots new records, to erase a path from them or to undo that. It does all or nothing.
    Revise(Box<super::Revisions>),
    /// From level 5. Lets in a certificate of the host that has this number.
    AddHostMember {
        host: String,
        name: String,
        number: u32,
    },
    /// From level 5. Refuses the credentials of one member of a host.
    RevokeHostMember {
        host: String,
        name: String,
    },
    /// From level 6. Like `Settle`, but the writer goes on awaiting salvage, since silent nodes may hold more of its packs.
    KeepSalvaged {
        salvager: WriterId,
        writer: WriterId,
        batch: Batch,
    },
    /// From level 6. Sets what is remembered of a mirror, or forgets it.
    KnowMirror {
        name: String,
        known: Option<super::KnownMirror>,
    },
    /// From level 6. Takes in what the original has told the mirror since the fill. `None` follows the commit, and ends a rehearsal.
    TakeOverMirror(Option<Box<super::Remnant>>),
    /// From level 6. A fill has found this pack of the mirror rotten, and may not leave a note there.
    NoteRottenInMirror(ObjectId),
    /// From level 7. The sites that the holder of this credential can't reach, in place of those noted before.
    NoteReach {
        host: cairn_core::HostId,
        credential: u32,
        unreached: std::collections::BTreeSet<String>,
    },
    /// From level 7. Ends one mirror's schedule, and leaves the others.
    EndMirrorSchedule(String),
    /// From level 8. Sets how long a mirror keeps forgotten snapshots. Unless it `may_shorten` that, the longer one counts.
    SetMirrorDelay {
        name: String,
        delay: std::time::Duration,
        may_shorten: bool,
    },
}

impl Command {
    /// For a `Release` from level 3, where its writer's history tells a late repeat. Each release raises the map's
    /// version, so of all that name one at the same time, only the first could succeed.
    pub const ANY_MAP_VERSION: u64 = 0;
}
