//! Where level 4 put the fields that it added: all in one struct, after the rest of the state, and in the middle of a remnant.
//!
//! In memory, and in the state of level 5, each lies with its subject. A remnant keeps the old layout, since the release
//! before reads it from nodes and from mirrors.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    sync::Arc,
};

use cairn_core::{HostId, LedgerId, Numbered, ObjectId, Position, SnapshotId, WriterId};
use imbl::{OrdMap, Vector};

use super::{
    Age, ClusterMap, Deed, Horizon, Hosts, Keeping, KeptLocks, KnownMirror, KnownMirrors, Ledger, Lock,
    Mirroring, Operators, Remnant, Tombstones, doubts::Doubts, rejection::Rejection, reliance::Bound,
};

/// This is frozen. The fields are explained where they lie in memory.
#[derive(Default, Numbered)]
#[serde(default = "Additions::default")]
pub(super) struct Additions {
    #[serde(with = "super::cautious")]
    undeleted_locks: OrdMap<SnapshotId, Age>,
    former_hosts: BTreeMap<String, BTreeMap<HostId, WriterId>>,
    inherited: BTreeMap<LedgerId, Position>,
    mirrors: BTreeMap<String, KnownMirror>,
    #[serde(with = "super::cautious")]
    undeleted: OrdMap<SnapshotId, Position>,
    #[serde(with = "super::cautious")]
    rejections: OrdMap<ObjectId, Rejection>,
    last_repacked: WriterId,
    doubts: Option<Doubts>,
    #[serde(with = "super::cautious")]
    bounds_of_hosts: OrdMap<HostId, Arc<Bound>>,
    #[serde(with = "super::cautious")]
    single_voter_commits: Vector<Deed>,
}

impl Additions {
    pub(super) fn of(ledger: &Ledger) -> Self {
        Self {
            former_hosts: ledger.hosts.former_hosts.clone(),
            inherited: ledger.inherited.clone(),
            doubts: ledger.snapshots.doubts.clone(),
            bounds_of_hosts: ledger.snapshots.bounds_of_hosts.clone(),
            single_voter_commits: ledger.single_voter_commits.clone(),
            ..Self::from_subjects(ledger.kept_locks.clone(), ledger.known_mirrors.clone())
        }
    }

    pub(super) fn add_to(mut self, mut ledger: Ledger) -> Ledger {
        (ledger.kept_locks, ledger.known_mirrors) = self.take_subjects();
        ledger.hosts.former_hosts = self.former_hosts;
        ledger.inherited = self.inherited;
        ledger.snapshots.doubts = self.doubts;
        ledger.snapshots.bounds_of_hosts = self.bounds_of_hosts;
        ledger.single_voter_commits = self.single_voter_commits;
        ledger
    }

    /// Every field is named, so that whoever adds one gives it a place in [`StoredRemnant`].
    fn from_subjects(locks: KeptLocks, mirrors: KnownMirrors) -> Self {
        let KeptLocks { undeleted: undeleted_locks, rejections } = locks;
        let KnownMirrors { by_address: mirrors, undeleted, last_repacked } = mirrors;
        Self { undeleted_locks, rejections, mirrors, undeleted, last_repacked, ..Self::default() }
    }

    fn take_subjects(&mut self) -> (KeptLocks, KnownMirrors) {
        let locks =
            KeptLocks { undeleted: take(&mut self.undeleted_locks), rejections: take(&mut self.rejections) };
        let (by_address, undeleted) = (take(&mut self.mirrors), take(&mut self.undeleted));
        (locks, KnownMirrors { by_address, undeleted, last_repacked: self.last_repacked })
    }
}

/// A [`Remnant`] on the wire, in a mirror and in the log. A new field of that is added here, with its number.
#[derive(Numbered)]
pub(super) struct StoredRemnant {
    position: Position,
    map: ClusterMap,
    hosts: Hosts,
    predecessors: BTreeSet<LedgerId>,
    tombstones: Tombstones,
    #[serde(default)]
    mirroring: Mirroring,
    #[serde(default)]
    age: Age,
    #[serde(default)]
    lock: Lock,
    #[serde(default)]
    operators: Operators,
    #[serde(default)]
    keeping: Keeping,
    #[serde(default)]
    additions: Additions,
    #[serde(default)]
    last_writer: Option<WriterId>,
    #[serde(default)]
    last_removed_node: u32,
    #[serde(default)]
    horizon: Option<Horizon>,
    #[n(15)]
    disowned: super::Disowned,
}

impl From<Remnant> for StoredRemnant {
    fn from(mut remnant: Remnant) -> Self {
        let additions = Additions {
            former_hosts: take(&mut remnant.hosts.former_hosts),
            inherited: remnant.inherited,
            ..Additions::from_subjects(remnant.kept_locks, remnant.known_mirrors)
        };
        Self {
            position: remnant.position,
            map: remnant.map,
            hosts: remnant.hosts,
            predecessors: remnant.predecessors,
            tombstones: remnant.tombstones,
            mirroring: remnant.mirroring,
            age: remnant.age,
            lock: remnant.lock,
            operators: remnant.operators,
            keeping: remnant.keeping,
            additions,
            last_writer: remnant.last_writer,
            last_removed_node: remnant.last_removed_node,
            horizon: remnant.horizon,
            disowned: remnant.disowned,
        }
    }
}

impl From<StoredRemnant> for Remnant {
    fn from(mut stored: StoredRemnant) -> Self {
        let (kept_locks, known_mirrors) = stored.additions.take_subjects();
        stored.hosts.former_hosts = stored.additions.former_hosts;
        Self {
            position: stored.position,
            map: stored.map,
            hosts: stored.hosts,
            predecessors: stored.predecessors,
            inherited: stored.additions.inherited,
            tombstones: stored.tombstones,
            mirroring: stored.mirroring,
            known_mirrors,
            age: stored.age,
            lock: stored.lock,
            kept_locks,
            operators: stored.operators,
            keeping: stored.keeping,
            last_writer: stored.last_writer,
            last_removed_node: stored.last_removed_node,
            horizon: stored.horizon,
            disowned: stored.disowned,
        }
    }
}
