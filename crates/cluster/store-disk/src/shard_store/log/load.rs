//! Finding a disk's volumes and their shards at a start. Every call blocks.

use std::{collections::BTreeSet, io, ops::Range, sync::Arc};

use cairn_core::{Context, ObjectId, ObjectKind, Result};
use cairn_env::{Disk, Env, File, is_shortage};
use cairn_store_client::ShardHeader;
use parking_lot::Mutex;

use super::{
    BATCH_BYTES, Journal, Journals, Log, Roll,
    journal::{MOST_UNSYNCED_BYTES, flag_name, remove_flag},
    tags::{self, CUT, TAG, tag_name},
};
use crate::shard_store::{
    catalog::{Catalog, Home, MAX_VOLUME_BYTES},
    failures::{from_io, is_damage, unless_damaged},
    volume::{PREFIX_BYTES, Record, Scanned, Table, VolumeName, record_bytes},
};

/// How much of a volume a scan holds at once, unless a shard is larger.
const WINDOW_BYTES: u64 = 8 << 20;
/// A read that fails costs the scan this much.
const STRETCH_BYTES: usize = 256 << 10;
/// This much of a record's end includes its last checksum.
const END_BYTES: usize = 16;
/// Releases before 0.4.0 wrote up to this many zeros ahead of their records.
const RUNWAY_BYTES: u64 = 2 << 20;

impl Log {
    /// Loads the volumes into the catalog. None of them is appended to again, since its tail may be torn.
    pub fn open(
        env: Env,
        folder: Arc<dyn Disk>,
        journals: Option<Journals>,
        catalog: Arc<Mutex<Catalog>>,
    ) -> Result<Self> {
        let mut log = Self {
            env,
            roll: Roll::new(folder.clone())?,
            journal: journals.clone().and_then(|all| Journal::of(all, folder.clone())),
            last_loaded_number: 0,
            holes_free_space: folder.holes_free_space()?,
            failed_reads: Mutex::default(),
            unmet_flags: Mutex::default(),
            folder,
            catalog,
            head: Mutex::default(),
            tidying: Mutex::new(()),
            allows_long_volumes: false.into(),
            allows_long_batches: false.into(),
            allows_journal: false.into(),
        };
        let files = log.folder.list().map_err(from_io)?;
        let volumes: Vec<_> = files.iter().filter_map(|file| VolumeName::parse(file)).collect();
        let replayed = journals.as_ref().map(|all| log.replay(all, &volumes)).transpose().map_err(from_io)?;
        for &name in &volumes {
            // No more than this is ever unsynced.
            let doubted_bytes =
                if files.contains(&flag_name(name)) { MOST_UNSYNCED_BYTES } else { BATCH_BYTES };
            log.load(name, doubted_bytes).context(|| format!("volumes/{}", name.file()))?;
            log.head.lock().last_number = name.number;
            log.last_loaded_number = name.number;
        }
        let mut flags = Vec::from_iter(files.iter().filter(|file| file.ends_with(".journalled")).cloned());
        for (name, objects) in replayed.unwrap_or_default() {
            // A table that was written while the journal was out of reach hides the shards below its end.
            let is_listed = |&id: &ObjectId| {
                let catalog = log.catalog.lock();
                catalog.get(id).is_some() && catalog.is_sound(id)
            };
            let was_emptied = objects.is_empty() && flags.contains(&flag_name(name));
            if was_emptied || remove_flag(&*log.folder, &flag_name(name)).is_err() {
                continue;
            }
            flags.retain(|flag| *flag != flag_name(name));
            if objects.iter().all(is_listed) {
                journals.iter().for_each(|all| drop(all.remove(name)));
            }
        }
        flags.extend(files.iter().filter(|file| file.ends_with(CUT)).cloned());
        log.unmet_flags.get_mut().extend(flags);
        let wanted = BTreeSet::from_iter(volumes.iter().map(|&name| tag_name(name)));
        let tags = BTreeSet::from_iter(files.iter().filter(|file| file.ends_with(TAG)).cloned());
        wanted.difference(&tags).for_each(|tag| drop(log.folder.open_or_create(tag)));
        log.unmet_flags.get_mut().extend(&tags - &wanted);
        let is_orphan = |file: &str| {
            file.strip_suffix(".table")
                .is_some_and(|stem| files.binary_search(&format!("{stem}.volume")).is_err())
        };
        for file in files.iter().filter(|file| file.ends_with(".new") || is_orphan(file)) {
            // A disk that takes no writes can still be read.
            let _ = log.folder.remove(file);
        }
        Ok(log)
    }

    /// Returns the objects of each journal that it has replayed. The node stores the shards of any other anew.
    fn replay(
        &self,
        journals: &Journals,
        volumes: &[VolumeName],
    ) -> io::Result<Vec<(VolumeName, Vec<ObjectId>)>> {
        let mut replayed = Vec::new();
        for name in journals.volumes()?.into_iter().filter(|name| volumes.contains(name)) {
            match journals.replay(name, &*self.folder) {
                Err(error) if !is_shortage(&error) => {
                    tracing::warn!(%error, volume = name.file(), "can't replay a volume's journal");
                }
                objects => replayed.push((name, objects?)),
            }
        }
        Ok(replayed)
    }

    /// Whether a volume has vanished, was cut short, or depended on a journal whose shards the load didn't get.
    pub fn misses_file(&self) -> bool {
        !self.unmet_flags.lock().is_empty()
    }

    /// Call it once the node has all its shards again.
    pub fn stop_missing_files(&self) -> io::Result<()> {
        self.check_disk()?;
        let flags = self.unmet_flags.lock().clone();
        flags.iter().try_for_each(|flag| remove_flag(&*self.folder, flag))?;
        self.unmet_flags.lock().clear();
        Ok(())
    }

    fn load(&self, name: VolumeName, doubted_bytes: u64) -> Result<()> {
        let measure = |file: Arc<dyn File>| Ok((file.size()?, file.used_bytes()?, file));
        let (size, used_bytes, file) = match self.folder.open(&name.file()).and_then(measure) {
            Ok(measured) => measured,
            Err(error) if is_damage(&error) => {
                tracing::warn!(%error, volume = name.file(), "can't open a volume, so its shards will be rebuilt");
                self.failed_reads.lock().push_back((name, 0..0));
                return Ok(());
            }
            Err(error) => return Err(from_io(error)),
        };
        self.roll.enter(name, size);
        let len = size.min(MAX_VOLUME_BYTES);
        let table = match self.folder.read(&name.table_file()) {
            Err(error) if is_damage(&error) => None,
            table => table.map_err(from_io)?,
        };
        let table = table.map_or(Ok(None), |bytes| unless_damaged(Table::decode(&bytes)))?;
        let is_short_of_table = table.as_ref().is_some_and(|table| table.covered > len);
        let mut table = table.filter(|table| table.covered <= len).unwrap_or_default();
        let unwritten = count_unwritten(&*file, &table.records, len);
        let unwritten = table.records[table.records.len() - unwritten..].to_vec();
        let (has_tail, mut unsynced, mut unread) = (table.covered < len, Vec::new(), Vec::new());
        let (mut damaged, mut sound_len) = (Vec::new(), table.covered);
        if has_tail {
            // This frees the blocks beyond the end that were reserved for a batch which a crash cut short.
            let _ = file.set_size(size);
            let (scanned, failed) = scan(&*file, name, table.covered..len)?;
            let mut found = Vec::new();
            for (at, &(record, is_whole)) in scanned.iter().enumerate() {
                if is_whole {
                    found.push(record);
                } else if scanned.get(at + 1).is_none_or(|(next, _)| next.offset >= record.end()) {
                    damaged.push(record);
                }
            }
            // A shard that begins or ends in a stretch that failed wasn't found, so all up to its neighbours is kept.
            for between in stretches_between(&found, table.covered..len) {
                let overlaps =
                    |failed: &&Range<u64>| failed.start < between.end && between.start < failed.end;
                if let Some(failed) = failed.iter().find(overlaps) {
                    self.failed_reads.lock().push_back((name, failed.clone()));
                    unread.push(between);
                }
            }
            sound_len = stretches_between(&found, table.covered..len).next().map_or(len, |gap| gap.start);
            let doubtful_from = found.last().map_or(0, |last| last.end().saturating_sub(doubted_bytes));
            let last = found.split_off(found.partition_point(|record| record.end() <= doubtful_from));
            if make_durable(&*file, &last).is_ok() {
                found.extend(last);
            } else {
                // Compaction's copies may be only in the page cache, and it would go on to delete their originals.
                unsynced.extend(last.into_iter().filter(|record| !self.has_sound_copy(record.header)));
            }
            table.records.extend(found);
        }
        let noted_end = tags::noted_end(&*self.folder, name);
        if is_short_of_table || noted_end.is_some_and(|end| sound_len < end) {
            tracing::warn!(
                volume = name.file(),
                "a part of a volume is missing or damaged, so its shards will be rebuilt"
            );
            let flag = tags::note_cut(&*self.folder, name);
            self.unmet_flags.lock().push(flag);
        } else if let Some(end) =
            end_of_snapshots(&table.records, sound_len).filter(|&end| Some(end) > noted_end)
            && let Err(error) = tags::note_end(&*self.folder, name, end)
        {
            // A disk that takes no writes can still be read, and the next start tries again.
            tracing::warn!(%error, volume = name.file(), "can't note a volume's length");
        }
        let mut catalog = self.catalog.lock();
        catalog.extend_volume(name, len);
        // Holes that a crash undid, or that a copy of the disk filled, count as garbage again.
        catalog.note_holes(name, if self.holes_free_space { len.saturating_sub(used_bytes) } else { 0 });
        for &Record { header, offset } in &table.records {
            catalog.insert(header, Home::Volume { name, offset });
        }
        for Record { header, offset } in unwritten {
            if catalog.get(header.object.id) == Some((header, Home::Volume { name, offset })) {
                catalog.note_rotten(header.object.id);
            }
        }
        for Record { header, offset } in unsynced {
            catalog.insert_unsynced(header, Home::Volume { name, offset });
        }
        // Rot looks like a torn write. The sound blocks may be needed, but mustn't displace another copy.
        for Record { header, offset } in damaged {
            if catalog.get(header.object.id).is_none() {
                catalog.insert(header, Home::Volume { name, offset });
                catalog.doubt(header.object.id);
            }
        }
        if !unread.is_empty() {
            tracing::warn!(volume = name.file(), "can't read all of a volume; it is kept, and tried again");
            catalog.note_unread(name, unread);
        } else if has_tail || table.records.is_empty() {
            catalog.outdate_table(name);
        }
        Ok(())
    }

    /// How many stretches the start couldn't read. They may hold shards that aren't listed.
    pub fn unread_count(&self) -> usize {
        self.failed_reads.lock().len()
    }

    /// Tries the next of those again. If it can be read now, the disk is to be loaded again.
    pub fn retry_unread(&self) {
        let Some((name, stretch)) = self.failed_reads.lock().front().cloned() else { return };
        let mut buffer = vec![0; (stretch.end - stretch.start) as usize];
        if self.folder.open(&name.file()).and_then(|file| file.read_at(&mut buffer, stretch.start)).is_ok() {
            self.roll.outdate(format!("volumes/{} can be read again", name.file()));
        }
        self.failed_reads.lock().rotate_left(1);
    }

    /// Whether a volume has this shard. Being listed isn't enough: compaction punches out what it has moved, and repair
    /// replaces what has rotted.
    pub fn has_sound_copy(&self, header: ShardHeader) -> bool {
        let listed = self.catalog.lock().get(header.object.id).filter(|(listed, _)| *listed == header);
        let Some((_, Home::Volume { name, offset })) = listed else { return false };
        let mut body = vec![0; header.body_len()];
        self.body(name, offset).read_unchecked(&mut body).is_ok() && header.verify(&body).is_ok()
    }
}

/// Where the last snapshot's record ends, of those within `sound_len`. Earlier releases didn't always note that.
fn end_of_snapshots(records: &[Record], sound_len: u64) -> Option<u64> {
    let of_snapshots = records.iter().filter(|record| record.header.kind == ObjectKind::SnapshotRecord);
    of_snapshots.map(Record::end).filter(|&end| end <= sound_len).max()
}

/// How many of a table's last `records` aren't in the volume. An older copy of a volume may be as long as its table
/// says, and have only the zeros that were written ahead in their place. Records are written in order, so the first
/// one from the back that ends in a checksum vouches for all before it.
fn count_unwritten(file: &dyn File, records: &[Record], len: u64) -> usize {
    let is_unwritten = |record: &&Record| {
        let mut end = [0; END_BYTES];
        record.end() + RUNWAY_BYTES > len
            && file.read_at(&mut end, record.end() - END_BYTES as u64).is_ok()
            && end == [0; END_BYTES]
    };
    records.iter().rev().take_while(is_unwritten).count()
}

/// The records in `tail`, which reaches to the end of the volume, and the stretches that couldn't be read.
fn scan(file: &dyn File, name: VolumeName, tail: Range<u64>) -> Result<(Vec<Scanned>, Vec<Range<u64>>)> {
    let (mut records, mut failed, mut next) = (Vec::new(), Vec::new(), Some(tail.start..tail.start));
    while let Some(Range { start, end }) = next {
        let mut window = vec![0; (end.max(start + WINDOW_BYTES).min(tail.end) - start) as usize];
        // Zeros are left for what the medium doesn't give, so that one bad sector doesn't stop the node.
        for (stretch, offset) in window.chunks_mut(STRETCH_BYTES).zip((start..).step_by(STRETCH_BYTES)) {
            match file.read_at(stretch, offset) {
                Err(error) if is_damage(&error) => failed.push(offset..offset + stretch.len() as u64),
                read => read.map_err(from_io)?,
            }
        }
        let found;
        (found, next) = name.scan(&window, start, tail.end)?;
        records.extend(found);
    }
    Ok((records, failed))
}

fn stretches_between(records: &[Record], within: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let starts = [within.start].into_iter().chain(records.iter().map(Record::end));
    let ends = records.iter().map(|record| record.offset).chain([within.end]);
    starts.zip(ends).map(|(start, end)| start..end).filter(|stretch| !stretch.is_empty())
}

/// Only durable shards may be listed, and the last process may have died before its sync, or just after one that
/// failed. That leaves pages readable but clean, so a sync alone would pass them over. A full disk that copies on
/// write refuses even this, perhaps only at the sync.
fn make_durable(file: &dyn File, records: &[Record]) -> io::Result<()> {
    for Record { header, offset } in records {
        let mut bytes = vec![0; record_bytes(header) as usize];
        file.read_at(&mut bytes, *offset)?;
        // Such pages may have left the cache since the scan.
        header.verify(&bytes[PREFIX_BYTES..]).map_err(io::Error::other)?;
        file.write_at(&bytes, *offset)?;
    }
    file.sync()
}
