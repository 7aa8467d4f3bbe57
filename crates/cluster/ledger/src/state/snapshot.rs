//! What the ledger knows of one snapshot.

use std::ops::RangeInclusive;

use cairn_core::{Epoch, HostId, Numbered, ObjectRef, Position, Principal, Result, SnapshotId, ensure};
use cairn_format::snapshot::{Public, SnapshotRecord};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Numbered)]
pub struct Snapshot {
    pub id: SnapshotId,
    pub host: HostId,
    pub record: SnapshotRecord,
    /// The copy of the record on the nodes.
    pub object: ObjectRef,
    /// Orders snapshots whatever the clocks said.
    pub committed: Position,
    /// The last loss that its references were checked against (rule 18).
    pub checked_loss: Epoch,
    /// The size of its files, as the host reported it.
    pub bytes: u64,
    /// Set if this is what that snapshot was before an erasure. It is then in the trash or pinned, and never listed.
    #[n(8)]
    pub former_of: Option<SnapshotId>,
}

impl Snapshot {
    pub(super) fn new(record: SnapshotRecord, object: ObjectRef, checked_loss: Epoch, bytes: u64) -> Self {
        let (host, committed) = (HostId(0), Position(0));
        Self { id: record.id(), host, record, object, committed, checked_loss, bytes, former_of: None }
    }

    /// The id that people and holds know it by.
    pub fn lasting_id(&self) -> SnapshotId {
        self.former_of.unwrap_or(self.id)
    }

    /// What it lacks. A record of level 1 doesn't say, and counts as complete. One that can't be read doesn't.
    pub fn public(&self) -> Public {
        let unreadable = |_| Public { is_flawed: true, ..Public::default() };
        self.record.public().map_or_else(unreadable, Option::unwrap_or_default)
    }

    /// Refuses what a node has sent in place of a snapshot among `ids`, and of `host` if that was named.
    pub fn check_answers(&self, ids: &RangeInclusive<SnapshotId>, host: Option<&str>) -> Result<()> {
        let (id, owner) = (self.record.id(), &self.record.host);
        ensure!(
            id == self.id
                && ids.contains(&id)
                && host.is_none_or(|host| super::Hosts::may_be_label_of(host, owner)),
            Corrupt,
            "the cluster answered with snapshot {id} of host {owner}, which wasn't asked for; the node that leads is \
             faulty or in the wrong hands, so stop it and try again"
        );
        Ok(())
    }

    pub fn is_visible_to(&self, peer: Principal) -> bool {
        peer.sees_all_hosts() || self.host == peer.host()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Wholeness {
    Whole,
    /// A pack was lost, and nobody has yet worked out which snapshots that hit.
    Unassessed,
    Damaged,
}
