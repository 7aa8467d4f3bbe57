//! Which shards a disk holds, and where. This is all that the shelf keeps in memory. No I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeBounds,
};

use cairn_core::{Code, GroupId, LedgerId, ObjectId, ObjectKind, ObjectRef};

use super::volume::{Record, Table, VolumeName, record_bytes};
use crate::ShardHeader;

/// Volumes are compacted once the garbage in them is this share of all that is stored.
const GARBAGE_DIVISOR: u64 = 32;
/// Less than this isn't worth the syncs.
const NEGLIGIBLE_GARBAGE_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Home {
    OwnFile,
    Volume { name: VolumeName, offset: u32 },
}

/// A 33 TB node has some 30 million of these.
#[derive(Clone, Copy)]
struct Entry {
    class: u32,
    object_len: u32,
    /// A key of `Catalog::volumes`, or zero for a file of its own.
    volume: u32,
    offset: u32,
}

/// The part of a header that many shards share.
type Class = (LedgerId, GroupId, ObjectKind, Code, u8);

struct Volume {
    name: VolumeName,
    /// How much of it is durable.
    len: u32,
    live_bytes: u32,
    /// Includes every shard that is still here.
    ids: Vec<ObjectId>,
    /// The start found records here and couldn't sync them. A table would vouch for them, so it gets none.
    is_unsynced: bool,
}

#[derive(Default)]
pub struct Catalog {
    entries: BTreeMap<ObjectId, Entry>,
    classes: Vec<Class>,
    class_numbers: BTreeMap<Class, u32>,
    volumes: BTreeMap<u32, Volume>,
    /// A volume's own number won't do as a key: a folder that was copied over another has numbers twice.
    volume_keys: BTreeMap<VolumeName, u32>,
    last_volume_key: u32,
    /// The volumes whose tables list removed shards, or lack some although the volume is closed.
    outdated_tables: BTreeSet<VolumeName>,
    /// The shards that have failed a checksum since they were loaded or stored.
    rotten: BTreeSet<ObjectId>,
    /// The shards that may be only in the page cache.
    unsynced: BTreeSet<ObjectId>,
    /// Includes the garbage.
    used_bytes: u64,
    garbage_bytes: u64,
}

impl Catalog {
    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn get(&self, id: ObjectId) -> Option<(ShardHeader, Home)> {
        self.entries.get(&id).map(|entry| (self.header(id, entry), self.home(entry)))
    }

    pub fn list(&self, ids: impl RangeBounds<ObjectId>, limit: usize) -> Vec<ShardHeader> {
        self.entries.range(ids).take(limit).map(|(&id, entry)| self.header(id, entry)).collect()
    }

    pub fn count(&self) -> u64 {
        self.entries.len() as u64
    }

    pub fn last_id(&self) -> ObjectId {
        self.entries.last_key_value().map_or(ObjectId(0), |(&id, _)| id)
    }

    pub fn is_sound(&self, id: ObjectId) -> bool {
        !self.rotten.contains(&id) && !self.unsynced.contains(&id)
    }

    pub fn unsound(&self) -> Vec<ShardHeader> {
        self.rotten.union(&self.unsynced).filter_map(|&id| Some(self.get(id)?.0)).collect()
    }

    /// How many shards are rotten now, if this one is news.
    pub fn note_rotten(&mut self, id: ObjectId) -> Option<usize> {
        (self.entries.contains_key(&id) && self.rotten.insert(id)).then_some(self.rotten.len())
    }

    /// Lists a shard that can be read, but that a power cut may take away.
    pub fn insert_unsynced(&mut self, header: ShardHeader, home: Home) {
        self.insert(header, home);
        self.unsynced.insert(header.object.id);
        if let Some(volume) = self.volumes.get_mut(&self.entries[&header.object.id].volume) {
            volume.is_unsynced = true;
        }
    }

    /// Lists the copy that compaction has made, which is as rotten as the original.
    pub fn relocate(&mut self, header: ShardHeader, home: Home) {
        let is_rotten = self.rotten.contains(&header.object.id);
        self.insert(header, home);
        self.rotten.extend(is_rotten.then_some(header.object.id));
    }

    /// Lists a durable shard, and returns what it replaces. A volume must have been extended over it.
    pub fn insert(&mut self, header: ShardHeader, home: Home) -> Option<(ShardHeader, Home)> {
        let ShardHeader { ledger, object, kind, code, slot } = header;
        let class = (ledger, object.group, kind, code, slot);
        let class = *self.class_numbers.entry(class).or_insert_with(|| {
            self.classes.push(class);
            self.classes.len() as u32 - 1
        });
        let (volume, offset) = match home {
            Home::OwnFile => {
                self.used_bytes += header.stored_bytes();
                (0, 0)
            }
            Home::Volume { name, offset } => {
                let key = self.volume_keys[&name];
                let volume = self.volumes.get_mut(&key).expect("the volume is listed");
                volume.ids.push(object.id);
                volume.live_bytes += record_bytes(&header);
                self.garbage_bytes -= u64::from(record_bytes(&header));
                (key, offset)
            }
        };
        let old = self.entries.insert(object.id, Entry { class, object_len: object.len, volume, offset })?;
        Some(self.release(object.id, &old))
    }

    pub fn remove(&mut self, id: ObjectId) -> Option<(ShardHeader, Home)> {
        self.entries.remove(&id).map(|old| self.release(id, &old))
    }

    fn release(&mut self, id: ObjectId, entry: &Entry) -> (ShardHeader, Home) {
        let header = self.header(id, entry);
        self.rotten.remove(&id);
        self.unsynced.remove(&id);
        match self.volumes.get_mut(&entry.volume) {
            Some(volume) => {
                volume.live_bytes -= record_bytes(&header);
                self.garbage_bytes += u64::from(record_bytes(&header));
                self.outdated_tables.insert(volume.name);
            }
            None => self.used_bytes -= header.stored_bytes(),
        }
        (header, self.home(entry))
    }

    /// Notes that a volume is durable up to `len`. The new part is garbage until shards in it are inserted.
    pub fn extend_volume(&mut self, name: VolumeName, len: u32) {
        let key = *self.volume_keys.entry(name).or_insert_with(|| {
            self.last_volume_key += 1;
            self.last_volume_key
        });
        let empty = Volume { name, len: 0, live_bytes: 0, ids: vec![], is_unsynced: false };
        let volume = self.volumes.entry(key).or_insert(empty);
        let growth = u64::from(len - std::mem::replace(&mut volume.len, len));
        self.used_bytes += growth;
        self.garbage_bytes += growth;
    }

    /// Forgets a volume that holds no shard.
    pub fn drop_volume(&mut self, name: VolumeName) {
        let volume = self.volume_keys.remove(&name).and_then(|key| self.volumes.remove(&key));
        let volume = volume.expect("the volume is listed");
        assert_eq!(volume.live_bytes, 0, "volume {} still holds shards", name.number);
        self.used_bytes -= u64::from(volume.len);
        self.garbage_bytes -= u64::from(volume.len);
        self.outdated_tables.remove(&name);
    }

    /// Does nothing for a volume that has been dropped meanwhile.
    pub fn outdate_table(&mut self, name: VolumeName) {
        self.outdated_tables.extend(self.volume_keys.contains_key(&name).then_some(name));
    }

    pub fn take_outdated_table(&mut self) -> Option<VolumeName> {
        self.outdated_tables.pop_first()
    }

    pub fn is_untidy(&self) -> bool {
        !self.outdated_tables.is_empty() || self.next_to_compact().is_some()
    }

    pub fn is_unsynced(&self, name: VolumeName) -> bool {
        self.volumes[&self.volume_keys[&name]].is_unsynced
    }

    /// The shards in a volume, in the order they lie.
    pub fn table(&self, name: VolumeName) -> Table {
        let key = self.volume_keys[&name];
        let volume = &self.volumes[&key];
        let record = |&id: &ObjectId| {
            let entry = self.entries.get(&id).filter(|entry| entry.volume == key)?;
            Some((entry.offset, Record { header: self.header(id, entry), offset: entry.offset }))
        };
        let records: BTreeMap<u32, Record> = volume.ids.iter().filter_map(record).collect();
        Table { covered: volume.len, records: records.into_values().collect() }
    }

    /// The volume that frees the most for each byte copied, if there is enough garbage to bother.
    pub fn next_to_compact(&self) -> Option<VolumeName> {
        let is_due = self.garbage_bytes > NEGLIGIBLE_GARBAGE_BYTES.max(self.used_bytes / GARBAGE_DIVISOR);
        let live_share =
            |volume: &&Volume| (u64::from(volume.live_bytes) << 32).checked_div(volume.len.into());
        is_due.then(|| self.volumes.values().min_by_key(live_share))?.map(|volume| volume.name)
    }

    fn header(&self, id: ObjectId, entry: &Entry) -> ShardHeader {
        let (ledger, group, kind, code, slot) = self.classes[entry.class as usize];
        ShardHeader { ledger, object: ObjectRef { id, group, len: entry.object_len }, kind, code, slot }
    }

    fn home(&self, entry: &Entry) -> Home {
        let in_volume = |volume: &Volume| Home::Volume { name: volume.name, offset: entry.offset };
        self.volumes.get(&entry.volume).map_or(Home::OwnFile, in_volume)
    }
}
