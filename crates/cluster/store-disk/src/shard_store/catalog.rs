//! Which shards a disk holds, and where. This is all that the shard store keeps in memory. No I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeBounds},
};

use cairn_core::{Code, GroupId, LedgerId, ObjectId, ObjectKind, ObjectRef};
use cairn_store_client::ShardHeader;

use super::{
    entries::Entries,
    volume::{Record, Table, VolumeName, is_large, record_bytes},
};

/// Volumes are compacted once the garbage in them is this share of all that is stored.
const GARBAGE_DIVISOR: u64 = 32;
/// Less than this isn't worth the syncs.
const NEGLIGIBLE_GARBAGE_BYTES: u64 = 16 << 10;
/// A volume notes its shards' ids without this many low bits: the sequence number, and four of the writer's.
const SPAN_BITS: u32 = 28;
const OFFSET_BITS: u32 = 40;
/// No more of a volume than this is looked at. None is written that is nearly as long.
pub const MAX_VOLUME_BYTES: u64 = 1 << OFFSET_BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Home {
    OwnFile,
    Volume { name: VolumeName, offset: u64 },
}

/// A 240 TB node has over 200 million of these.
#[derive(Clone, Copy)]
struct Entry {
    class: u32,
    object_len: u32,
    /// A key of `Catalog::volumes` above an offset, or zero for a file of its own.
    place: u64,
}

const _: () = assert!(size_of::<(ObjectId, Entry)>() == 24);

impl Entry {
    fn volume(&self) -> u32 {
        (self.place >> OFFSET_BITS) as u32
    }

    fn offset(&self) -> u64 {
        self.place % MAX_VOLUME_BYTES
    }
}

/// The part of a header that many shards share.
type Class = (LedgerId, GroupId, ObjectKind, Code, u8, bool);

struct Volume {
    name: VolumeName,
    /// How much of it is durable.
    len: u64,
    /// How much of that has been given back to the file system.
    hole_bytes: u64,
    live_bytes: u64,
    /// The part of `live_bytes` that compaction would copy.
    small_bytes: u64,
    /// What compaction had to leave at the edges of large shards.
    slack_bytes: u64,
    /// Whether it has held a large shard. Only then are holes punched in it.
    has_large: bool,
    /// The high bits of the id of every shard that is still here, so that finding them all is a short search.
    spans: BTreeSet<u64>,
    /// The start found records here and couldn't sync them. A table would vouch for them, so it gets none.
    is_unsynced: bool,
    /// What the start couldn't read, in order. It may hold shards, so it is never freed, and no table covers it.
    unread: Vec<Range<u64>>,
}

impl Volume {
    fn used_bytes(&self) -> u64 {
        self.live_bytes.max(self.len - self.hole_bytes)
    }

    fn garbage_bytes(&self) -> u64 {
        (self.used_bytes() - self.live_bytes).saturating_sub(self.slack_bytes)
    }
}

#[derive(Default)]
pub struct Catalog {
    entries: Entries<Entry>,
    classes: Vec<Class>,
    class_numbers: BTreeMap<Class, u32>,
    volumes: BTreeMap<u32, Volume>,
    /// A volume's own number won't do as a key: a folder that was copied over another has numbers twice.
    volume_keys: BTreeMap<VolumeName, u32>,
    /// The volumes whose tables list removed shards, or lack some although the volume is closed.
    outdated_tables: BTreeSet<VolumeName>,
    /// The shards that are known to have a damaged block.
    rotten: BTreeSet<ObjectId>,
    rot_findings: u64,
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
        self.entries.get(id).map(|entry| (self.header(id, entry), self.home(entry)))
    }

    pub fn list(&self, ids: impl RangeBounds<ObjectId>, limit: usize) -> Vec<ShardHeader> {
        self.entries.range(ids).take(limit).map(|(id, entry)| self.header(*id, entry)).collect()
    }

    pub fn count(&self) -> u64 {
        self.entries.len() as u64
    }

    pub fn is_sound(&self, id: ObjectId) -> bool {
        !self.rotten.contains(&id) && !self.unsynced.contains(&id)
    }

    pub fn unsound(&self) -> Vec<ShardHeader> {
        self.rotten.union(&self.unsynced).filter_map(|&id| Some(self.get(id)?.0)).collect()
    }

    /// How many shards are rotten now, if this one is news.
    pub fn note_rotten(&mut self, id: ObjectId) -> Option<usize> {
        let is_news = self.entries.get(id).is_some() && self.rotten.insert(id);
        self.rot_findings += u64::from(is_news);
        is_news.then_some(self.rotten.len())
    }

    /// Marks a shard as rotten without holding that against the disk: it has been counted before, or may be a torn write.
    pub fn doubt(&mut self, id: ObjectId) {
        self.rotten.extend(self.entries.get(id).map(|_| id));
    }

    pub fn note_mended(&mut self, id: ObjectId) {
        self.rotten.remove(&id);
    }

    pub fn rotten(&self) -> &BTreeSet<ObjectId> {
        &self.rotten
    }

    pub fn rot_findings(&self) -> u64 {
        self.rot_findings
    }

    /// Lists a shard that can be read, but that a power cut may take away.
    pub fn insert_unsynced(&mut self, header: ShardHeader, home: Home) {
        self.insert(header, home);
        self.unsynced.insert(header.object.id);
        if let Home::Volume { name, .. } = home {
            self.change(self.volume_keys[&name], |volume| volume.is_unsynced = true);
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
        let ShardHeader { ledger, object, kind, code, slot, is_closed } = header;
        let class = (ledger, object.group, kind, code, slot, is_closed);
        let class = *self.class_numbers.entry(class).or_insert_with(|| {
            self.classes.push(class);
            self.classes.len() as u32 - 1
        });
        let place = match home {
            Home::OwnFile => {
                self.used_bytes += header.stored_bytes();
                0
            }
            Home::Volume { name, offset } => {
                let key = self.volume_keys[&name];
                self.change(key, |volume| {
                    volume.spans.insert(object.id.0 >> SPAN_BITS);
                    volume.live_bytes += record_bytes(&header);
                    volume.small_bytes += small_bytes(&header);
                    volume.has_large |= is_large(&header);
                });
                u64::from(key) << OFFSET_BITS | offset
            }
        };
        let old = self.entries.insert(object.id, Entry { class, object_len: object.len, place })?;
        Some(self.release(object.id, &old))
    }

    pub fn remove(&mut self, id: ObjectId) -> Option<(ShardHeader, Home)> {
        self.entries.remove(id).map(|old| self.release(id, &old))
    }

    fn release(&mut self, id: ObjectId, entry: &Entry) -> (ShardHeader, Home) {
        let header = self.header(id, entry);
        self.rotten.remove(&id);
        self.unsynced.remove(&id);
        let home = self.home(entry);
        match home {
            Home::Volume { name, .. } => {
                self.change(entry.volume(), |volume| {
                    volume.live_bytes -= record_bytes(&header);
                    volume.small_bytes -= small_bytes(&header);
                });
                self.outdated_tables.insert(name);
            }
            Home::OwnFile => self.used_bytes -= header.stored_bytes(),
        }
        (header, home)
    }

    /// Keeps the totals in step with a change to one volume.
    fn change(&mut self, key: u32, change: impl FnOnce(&mut Volume)) {
        let volume = self.volumes.get_mut(&key).expect("the volume is listed");
        self.used_bytes -= volume.used_bytes();
        self.garbage_bytes -= volume.garbage_bytes();
        change(volume);
        self.used_bytes += volume.used_bytes();
        self.garbage_bytes += volume.garbage_bytes();
    }

    /// Notes that a volume is durable up to `len`. The new part is garbage until shards in it are inserted.
    pub fn extend_volume(&mut self, name: VolumeName, len: u64) {
        let key = *self.volume_keys.entry(name).or_insert_with(|| {
            let next = self.volumes.last_key_value().map_or(1, |(key, _)| key + 1);
            let is_free =
                |key: &u32| *key < 1 << (u64::BITS - OFFSET_BITS) && !self.volumes.contains_key(key);
            [next].into_iter().chain(1..next).find(is_free).expect("a disk has under 16 million volumes")
        });
        self.volumes.entry(key).or_insert_with(|| Volume {
            name,
            len: 0,
            hole_bytes: 0,
            live_bytes: 0,
            small_bytes: 0,
            slack_bytes: 0,
            has_large: false,
            spans: BTreeSet::new(),
            is_unsynced: false,
            unread: Vec::new(),
        });
        self.change(key, |volume| volume.len = len);
    }

    /// `hole_bytes` is the volume's total.
    pub fn note_holes(&mut self, name: VolumeName, hole_bytes: u64) {
        self.change(self.volume_keys[&name], |volume| volume.hole_bytes = hole_bytes);
    }

    /// What is neither in `table` nor in its gaps can't be freed without copying large shards, so it no longer counts.
    pub fn accept_slack(&mut self, name: VolumeName, table: &Table) {
        let slack_bytes = table.covered - table.gap_bytes() - table.live_bytes();
        self.change(self.volume_keys[&name], |volume| volume.slack_bytes = slack_bytes);
    }

    /// The garbage that the volume has now can't be freed, so it no longer counts.
    pub fn accept_garbage(&mut self, name: VolumeName) {
        self.change(self.volume_keys[&name], |volume| {
            volume.slack_bytes = volume.used_bytes() - volume.live_bytes
        });
    }

    /// Call it once the volume's shards are listed.
    pub fn note_unread(&mut self, name: VolumeName, unread: Vec<Range<u64>>) {
        self.change(self.volume_keys[&name], |volume| volume.unread = unread);
        self.accept_garbage(name);
    }

    pub fn unread(&self, name: VolumeName) -> Vec<Range<u64>> {
        self.volumes[&self.volume_keys[&name]].unread.clone()
    }

    /// Forgets a volume that holds no shard.
    pub fn drop_volume(&mut self, name: VolumeName) {
        let volume = self.volume_keys.remove(&name).and_then(|key| self.volumes.remove(&key));
        let volume = volume.expect("the volume is listed");
        assert_eq!(volume.live_bytes, 0, "volume {} still holds shards", name.number);
        self.used_bytes -= volume.used_bytes();
        self.garbage_bytes -= volume.garbage_bytes();
        self.outdated_tables.remove(&name);
    }

    /// Does nothing for a volume that has been dropped meanwhile.
    pub fn outdate_table(&mut self, name: VolumeName) {
        self.outdated_tables.extend(self.volume_keys.contains_key(&name).then_some(name));
    }

    /// The volumes whose tables are outdated.
    pub fn outdated_tables(&self) -> Vec<VolumeName> {
        self.outdated_tables.iter().copied().collect()
    }

    /// Call it before making the table, so that any later change outdates it again.
    pub fn begin_table(&mut self, name: VolumeName) {
        self.outdated_tables.remove(&name);
    }

    pub fn is_untidy(&self) -> bool {
        !self.outdated_tables.is_empty() || self.next_to_compact().is_some()
    }

    pub fn is_unsynced(&self, name: VolumeName) -> bool {
        self.volumes[&self.volume_keys[&name]].is_unsynced
    }

    pub fn has_large(&self, name: VolumeName) -> bool {
        self.volume_keys.get(&name).is_some_and(|key| self.volumes[key].has_large)
    }

    /// The shards in a volume, in the order they lie.
    pub fn table(&self, name: VolumeName) -> Table {
        let key = self.volume_keys[&name];
        let volume = &self.volumes[&key];
        let ids =
            |span: &u64| ObjectId(span << SPAN_BITS)..=ObjectId(span << SPAN_BITS | ((1 << SPAN_BITS) - 1));
        let mut records: Vec<_> = (volume.spans.iter().flat_map(|span| self.entries.range(ids(span))))
            .filter(|(_, entry)| entry.volume() == key)
            .map(|(id, entry)| Record { header: self.header(*id, entry), offset: entry.offset() })
            .collect();
        records.sort_unstable_by_key(|record| record.offset);
        Table { covered: volume.len, records }
    }

    /// The first volume that has bytes at this place or after it.
    pub fn volume_from(&self, name: VolumeName, offset: u64) -> Option<VolumeName> {
        let is_left = |(other, key): &(&VolumeName, &u32)| **other > name || self.volumes[key].len > offset;
        self.volume_keys.range(name..).find(is_left).map(|(name, _)| *name)
    }

    pub fn has_volume(&self, name: VolumeName) -> bool {
        self.volume_keys.contains_key(&name)
    }

    pub fn last_volume_number(&self) -> u32 {
        self.volume_keys.last_key_value().map_or(0, |(name, _)| name.number)
    }

    pub fn volumes_with_garbage(&self) -> Vec<VolumeName> {
        self.volumes.values().filter(|volume| volume.garbage_bytes() > 0).map(|volume| volume.name).collect()
    }

    /// The volume that frees the most for each byte copied, and the bytes to copy, if there is enough garbage to bother.
    pub fn next_to_compact(&self) -> Option<(VolumeName, u64)> {
        let is_due = self.garbage_bytes > NEGLIGIBLE_GARBAGE_BYTES.max(self.used_bytes / GARBAGE_DIVISOR);
        let price =
            |volume: &&Volume| (u128::from(volume.small_bytes) << 32) / u128::from(volume.garbage_bytes());
        let candidates = self.volumes.values().filter(|volume| volume.garbage_bytes() > 0);
        is_due.then(|| candidates.min_by_key(price))?.map(|volume| (volume.name, volume.small_bytes))
    }

    fn header(&self, id: ObjectId, entry: &Entry) -> ShardHeader {
        let (ledger, group, kind, code, slot, is_closed) = self.classes[entry.class as usize];
        ShardHeader {
            ledger,
            object: ObjectRef { id, group, len: entry.object_len },
            kind,
            code,
            slot,
            is_closed,
        }
    }

    fn home(&self, entry: &Entry) -> Home {
        let in_volume = |volume: &Volume| Home::Volume { name: volume.name, offset: entry.offset() };
        self.volumes.get(&entry.volume()).map_or(Home::OwnFile, in_volume)
    }
}

fn small_bytes(header: &ShardHeader) -> u64 {
    if is_large(header) { 0 } else { record_bytes(header) }
}
