//! The names of the snapshots' records that nodes must keep. This is all that the placement has of snapshots.

use cairn_core::{GroupId, ObjectId, ObjectRef, SnapshotId, WriterId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::table::{Stored, Table};

/// A record's id and group, and its snapshot.
type Entry = (ObjectId, GroupId, SnapshotId);

/// A copy shares its memory with the ledger. Below level 8 only the ids are stored, and the rest is filled in from the snapshots.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct KeptRecords {
    entries: Table<Entry, ()>,
    /// `MoveRecord` can give two snapshots one object, which goes once either lets go of it. No leader asks for that, but what
    /// a command does never changes (rule 24).
    disowned: Table<ObjectId, ()>,
}

super::rows::rows!(KeptRecords { placement { 1 entries: Rows, 2 disowned: Rows } });

/// The lowest entry that an id can have, and the one that it has until it is filled in.
fn bare(id: ObjectId) -> Entry {
    (id, GroupId(0), SnapshotId(0))
}

impl KeptRecords {
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    /// The snapshot whose record this object is, if that is kept.
    pub fn snapshot_of(&self, record: ObjectId) -> Option<SnapshotId> {
        let ((id, _, snapshot), _) = self.entries.rows(bare(record)..).next()?;
        (id == record && !self.disowned.contains_key(&id)).then_some(snapshot)
    }

    /// The last record that this writer has stored, of those that are kept.
    pub(super) fn last_of(&self, writer: WriterId) -> Option<ObjectId> {
        let all = bare(ObjectId::new(writer, 0))..bare(ObjectId::new(WriterId(writer.0 + 1), 0));
        self.entries.rows(all).next_back().map(|((id, ..), _)| id)
    }

    /// Those that are no longer kept `later`, in order. It looks only at what has changed.
    pub fn dropped_by<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = ObjectId> + 'a {
        self.entries.changes_to(&later.entries).filter_map(|((id, ..), _, kept)| kept.is_none().then_some(id))
    }

    pub fn snapshots(&self) -> impl Iterator<Item = SnapshotId> {
        self.iter().map(|(.., snapshot)| snapshot)
    }

    /// The snapshots whose records lie in the wanted groups.
    pub fn in_groups(&self, is_wanted: impl Fn(GroupId) -> bool) -> impl Iterator<Item = SnapshotId> {
        self.iter().filter(move |&(_, group, _)| is_wanted(group)).map(|(.., snapshot)| snapshot)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = Entry> {
        self.entries.keys()
    }

    pub(super) fn tables(&mut self) -> [&mut dyn Stored; 2] {
        [&mut self.entries, &mut self.disowned]
    }

    pub(super) fn insert(&mut self, object: ObjectRef, snapshot: SnapshotId) {
        self.entries.insert((object.id, object.group, snapshot), ());
        self.disowned.remove(&object.id);
    }

    pub(super) fn remove(&mut self, object: ObjectRef, snapshot: SnapshotId) {
        self.entries.remove(&(object.id, object.group, snapshot));
        self.disowned.remove(&object.id);
        if self.snapshot_of(object.id).is_some() {
            self.disowned.insert(object.id, ());
        }
    }

    /// Call it after decoding, with the object of every snapshot that is kept.
    pub(super) fn fill_in(&mut self, mut kept: Vec<(ObjectRef, SnapshotId)>) {
        kept.sort_unstable_by_key(|(object, _)| object.id);
        let (mut stored, mut entries) = (self.entries.keys().peekable(), Vec::new());
        for namesakes in kept.chunk_by(|(one, _), (other, _)| one.id == other.id) {
            let id = namesakes[0].0.id;
            entries.extend(std::iter::from_fn(|| stored.next_if(|entry| entry.0 < id)));
            entries.extend(namesakes.iter().map(|&(object, snapshot)| (id, object.group, snapshot)));
            if stored.next_if(|entry| entry.0 == id).is_none() {
                self.disowned.insert(id, ());
            }
        }
        entries.extend(stored);
        self.entries = entries.into_iter().map(|entry| (entry, ())).collect();
    }
}

impl Serialize for KeptRecords {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut ids =
            Vec::from_iter(self.iter().map(|(id, ..)| id).filter(|id| !self.disowned.contains_key(id)));
        ids.dedup();
        ids.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for KeptRecords {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let entries = Vec::deserialize(deserializer)?.into_iter().map(|id| (bare(id), ())).collect();
        Ok(Self { entries, disowned: Table::default() })
    }
}
