//! What the ledger knows of one snapshot.

use std::ops::RangeInclusive;

use cairn_core::{
    Epoch, HostId, Numbered, ObjectRef, Position, Principal, Result, SnapshotId, Timestamp, WriterId, ensure,
};
use cairn_format::snapshot::{Public, SnapshotRecord};
use serde::{Deserialize, Serialize};

use super::{
    packed::{self, Packed},
    rows,
};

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

/// What a backup asks of each snapshot of its series. It heads the snapshot's row, so that no record is decoded for it.
/// No command goes by it, since a later release may read a record that this one can't.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub precedence: (bool, Timestamp, WriterId),
    /// See [`Comparison::with`](cairn_format::series::Comparison::with).
    pub compared_with: Option<WriterId>,
    pub is_emptied: bool,
    /// See [`JobMark::subject`](cairn_format::series::JobMark::subject).
    pub subject: Option<u64>,
}

impl Outline {
    pub fn is_import(&self) -> bool {
        !self.precedence.0
    }

    pub fn writer(&self) -> WriterId {
        self.precedence.2
    }
}

impl Packed for Snapshot {
    fn pack(&self, out: &mut Vec<u8>) {
        let Public { comparison, emptied_paths, job, .. } = self.public();
        let outline = Outline {
            precedence: self.record.precedence_if(comparison.as_ref().is_some_and(|it| it.is_import)),
            compared_with: comparison.map(|comparison| comparison.with),
            // A record of level 1 doesn't say what it lacks, but its size shows.
            is_emptied: emptied_paths > 0 || self.record.version() == 1 && self.bytes == 0,
            subject: job.map(|mark| mark.subject),
        };
        packed::put(out, &outline);
        out.extend(rows::encode(self));
    }

    fn unpack(mut bytes: &[u8]) -> Self {
        packed::take::<Outline>(&mut bytes);
        packed::whole(bytes)
    }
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
