//! The names of the snapshots' records that nodes must keep. This is all that the placement has of snapshots.

use cairn_core::{GroupId, ObjectId, ObjectRef, SnapshotId};
use imbl::{OrdMap, ordmap::DiffItem};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A copy shares its memory with the ledger. Only the ids are stored, and the rest is filled in from the snapshots.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct KeptRecords(OrdMap<ObjectId, (GroupId, SnapshotId)>);

super::rows::rows!(KeptRecords { placement { 1 0: Rows } });

impl KeptRecords {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The snapshot whose record this object is, if that is kept.
    pub fn snapshot_of(&self, record: ObjectId) -> Option<SnapshotId> {
        self.0.get(&record).map(|&(_, snapshot)| snapshot)
    }

    /// Those that are no longer kept `later`, in order. It looks only at what has changed.
    pub fn dropped_by<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = ObjectId> + 'a {
        self.0.diff(&later.0).filter_map(|change| match change {
            DiffItem::Remove(&id, _) => Some(id),
            DiffItem::Add(..) | DiffItem::Update { .. } => None,
        })
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (ObjectId, GroupId, SnapshotId)> {
        self.0.iter().map(|(&id, &(group, snapshot))| (id, group, snapshot))
    }

    pub(super) fn insert(&mut self, object: ObjectRef, snapshot: SnapshotId) {
        self.0.insert(object.id, (object.group, snapshot));
    }

    /// Fills in what isn't stored.
    pub(super) fn describe(&mut self, object: ObjectRef, snapshot: SnapshotId) {
        if let Some(known) = self.0.get_mut(&object.id) {
            *known = (object.group, snapshot);
        }
    }

    pub(super) fn remove(&mut self, record: ObjectId) {
        self.0.remove(&record);
    }
}

impl Serialize for KeptRecords {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        super::cautious::write_sequence(serializer, self.0.len(), self.0.keys())
    }
}

impl<'de> Deserialize<'de> for KeptRecords {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let ids = Vec::<ObjectId>::deserialize(deserializer)?;
        Ok(Self(ids.into_iter().map(|id| (id, (GroupId(0), SnapshotId(0)))).collect()))
    }
}
