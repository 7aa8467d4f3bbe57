//! The state that level 4 added. It is stored after the rest, so the types of level 3 still give the bytes that they gave.

use std::{collections::BTreeMap, sync::Arc};

use cairn_core::{HostId, LedgerId, Numbered, ObjectId, Position, SnapshotId, WriterId};
use imbl::{OrdMap, Vector};

use super::{Age, Deed, doubts::Doubts, rejection::Rejection, reliance::Bound};

/// Below level 4 every field keeps its default, since there is nowhere to store it.
///
/// A [`Remnant`](super::Remnant) has all of it, so it outlives a recovery and goes into a mirror. Keep it small.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
#[serde(default = "Fourth::default")]
pub struct Fourth {
    /// Until when each undeleted snapshot was locked. Forgetting it again mustn't cut that short.
    #[serde(with = "super::cautious")]
    pub(super) undeleted_locks: OrdMap<SnapshotId, Age>,
    /// For a name that was given away: each earlier holder, and the last writer that can have been theirs.
    pub(super) former_hosts: BTreeMap<String, BTreeMap<HostId, WriterId>>,
    /// How far this ledger knows each predecessor. A copy that goes no further has nothing to add.
    pub(super) inherited: BTreeMap<LedgerId, Position>,
    /// By address, whatever the schedule.
    pub(super) mirrors: BTreeMap<String, super::KnownMirror>,
    /// The snapshots that were undeleted since the last push began, and when.
    #[serde(with = "super::cautious")]
    pub(super) undeleted: OrdMap<SnapshotId, Position>,
    /// The packs that the admin rejected under a lock, until they are retired.
    #[serde(with = "super::cautious")]
    pub(super) rejections: OrdMap<ObjectId, Rejection>,
    /// The latest writer of a host of which a pack has been retired.
    pub(super) last_repacked: WriterId,
    /// `None` if a pack has been given up since the store was last known to be whole.
    pub(super) doubts: Option<Doubts>,
    /// What any snapshot of each host may rely on, lost packs included. Nothing is known of a host that has none.
    #[serde(with = "super::cautious")]
    pub(super) bounds_of_hosts: OrdMap<HostId, Arc<Bound>>,
    /// The last from the time when it had one voter.
    #[serde(with = "super::cautious")]
    pub(super) lone_deeds: Vector<Deed>,
}

impl Fourth {
    /// Drops what holds only for the commits, packs and snapshots that one ledger has seen come.
    pub(super) fn drop_first_hand_knowledge(&mut self) {
        (self.doubts, self.bounds_of_hosts, self.lone_deeds) = Default::default();
    }
}
