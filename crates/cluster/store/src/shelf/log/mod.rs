//! A disk's one stream of writes: shards are appended to the open volume, many to a sync. Every call blocks.

mod load;
mod tidy;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use cairn_core::Level;
use cairn_env::{Disk, Env, File};
use parking_lot::Mutex;

use super::{
    catalog::{Catalog, Home},
    reading::Body,
    volume::{PREFIX_BYTES, VolumeName, is_large, record_bytes},
};
use crate::ShardHeader;

/// A volume is closed at this many bytes or records. They bound what one compaction copies, and the table.
const SHORT_VOLUME: (u64, usize) = (64 << 20, 8192);
/// The same for a volume that frees its space by holes. A disk then has so few that a start reads their tables in
/// seconds, and their inodes stay in memory.
const LONG_VOLUME: (u64, usize) = (32 << 30, 65_536);
/// The open volume gets a new table whenever it has grown by this much. That bounds what a restart scans.
const TABLE_EVERY_BYTES: u64 = 512 << 20;
/// The most that one sync covers, unless it is one shard. Its seeks are then a sixth of a spinning disk's time.
pub const BATCH_BYTES: u64 = 48 << 20;
/// Above this, copying a body into a buffer costs more than a write of its own.
const BUFFERED_BYTES: usize = 16 << 10;
/// The least and the most zeros that are written ahead, and their greatest share of what the disk stores.
const RUNWAY_BYTES: (u64, u64) = (32 << 10, 2 << 20);
const RUNWAY_DIVISOR: u64 = 128;

#[derive(Clone)]
pub struct Append {
    pub header: ShardHeader,
    pub body: Bytes,
    /// Set by compaction. The copy is void if the shard has left there meanwhile.
    pub from: Option<Home>,
}

pub struct Log {
    env: Env,
    folder: Arc<dyn Disk>,
    catalog: Arc<Mutex<Catalog>>,
    /// Taken before `catalog`, and held across a sync.
    head: Mutex<Head>,
    /// Held by whoever compacts, punches holes or writes tables.
    tidying: Mutex<()>,
    /// The first release can't read a long volume.
    allows_long_volumes: AtomicBool,
}

#[derive(Default)]
struct Head {
    last_number: u32,
    open: Option<Open>,
}

struct Open {
    name: VolumeName,
    file: Arc<dyn File>,
    /// Where the records end.
    len: u64,
    /// Where the zeros after them end.
    size: u64,
    records: usize,
    is_long: bool,
    /// It has taken a large shard since it was last given a table for that reason.
    is_unsettled: bool,
}

/// What an append leaves to do.
#[derive(Default)]
pub struct Appended {
    /// The shards that it has replaced, and that had files of their own.
    pub spare_files: Vec<ShardHeader>,
    pub needs_table: bool,
}

impl Log {
    pub fn note_level(&self, level: Level) {
        self.allows_long_volumes.store(level >= Level::SECOND, Relaxed);
    }

    /// Makes the shards durable with one sync, and then lists them. The batch must keep to [`BATCH_BYTES`].
    pub fn append(&self, batch: &[Append]) -> io::Result<Appended> {
        let mut head = self.head.lock();
        // A void copy would lie after the shard that has replaced it, so a restart would prefer it.
        let is_wanted = |&&Append { header, from, .. }: &&Append| {
            from.is_none_or(|from| self.catalog.lock().get(header.object.id) == Some((header, from)))
        };
        let batch = &batch.iter().filter(is_wanted).cloned().collect::<Vec<_>>();
        if batch.is_empty() {
            return Ok(Appended::default());
        }
        let mut open = match head.open.take() {
            Some(open) => open,
            None => self.create(&mut head.last_number)?,
        };
        let (name, start) = (open.name, open.len);
        let end = start + batch.iter().map(|append| record_bytes(&append.header)).sum::<u64>();
        let written = write(&open, batch).map(|()| self.lay_runway(&mut open, end));
        if let Err(error) = written.and_then(|()| open.file.sync()) {
            // After a failed sync the bytes can still be read, but will never reach the disk. They are cut off
            // so that a restart doesn't list them.
            let _ = open.file.set_size(start);
            self.catalog.lock().outdate_table(name);
            return Err(error);
        }
        let spare_files = self.list(&mut open, batch, end);
        let stays_open = self.has_room(&mut open);
        let needs_table = !stays_open || start / TABLE_EVERY_BYTES < end / TABLE_EVERY_BYTES;
        if needs_table {
            self.catalog.lock().outdate_table(name);
        }
        head.open = stays_open.then_some(open);
        Ok(Appended { spare_files, needs_table })
    }

    /// A sync that lengthens a file also commits the file system's journal, which triples its cost. So a small batch
    /// that has to do that writes zeros ahead, and the next ones only overwrite them.
    fn lay_runway(&self, open: &mut Open, end: u64) {
        let (least, most) = RUNWAY_BYTES;
        let bytes = most.min(self.catalog.lock().used_bytes() / RUNWAY_DIVISOR);
        let is_worthwhile = end > open.size && bytes >= least && end - open.len < bytes / 2;
        // A full disk does without.
        if is_worthwhile && open.file.write_at(&vec![0; bytes as usize], end).is_ok() {
            open.size = end + bytes;
        }
    }

    fn list(&self, open: &mut Open, batch: &[Append], end: u64) -> Vec<ShardHeader> {
        let (mut catalog, name, mut spare_files) = (self.catalog.lock(), open.name, Vec::new());
        catalog.extend_volume(name, end);
        for &Append { header, from, .. } in batch {
            let home = Home::Volume { name, offset: open.len };
            match from {
                None => {
                    if let Some((old, Home::OwnFile)) = catalog.insert(header, home) {
                        spare_files.push(old);
                    }
                }
                Some(from) if catalog.get(header.object.id) == Some((header, from)) => {
                    catalog.relocate(header, home)
                }
                Some(_) => catalog.outdate_table(name),
            }
            open.len += record_bytes(&header);
            open.is_unsettled |= is_large(&header);
        }
        open.records += batch.len();
        spare_files
    }

    fn has_room(&self, open: &mut Open) -> bool {
        let is_within = |(bytes, records)| open.len < bytes && open.records < records;
        if is_within(SHORT_VOLUME) {
            return true;
        }
        // A hole beyond the end changes nothing, and shows whether the file system can punch them.
        open.is_long = open.is_long
            || (self.allows_long_volumes.load(Relaxed)
                && self.catalog.lock().has_large(open.name)
                && open.file.punch_hole(open.len.max(open.size), 1).is_ok());
        open.is_long && is_within(LONG_VOLUME)
    }

    /// Outdates the open volume's table if it lacks large shards, and says whether it did.
    pub fn settle(&self) -> bool {
        let mut head = self.head.lock();
        let Some(open) = head.open.as_mut().filter(|open| open.is_unsettled) else { return false };
        open.is_unsettled = false;
        self.catalog.lock().outdate_table(open.name);
        true
    }

    /// Lets go of the open volume, so that a failed disk can be unmounted. It does nothing while a write hangs.
    pub fn close(&self) {
        if let Some(open) = self.head.try_lock().and_then(|mut head| head.open.take()) {
            self.catalog.lock().outdate_table(open.name);
        }
    }

    fn create(&self, last_number: &mut u32) -> io::Result<Open> {
        *last_number = last_number.saturating_add(1);
        let name = VolumeName { number: *last_number, mark: self.env.random() };
        let file = self.folder.open_or_create(&name.file())?;
        self.catalog.lock().extend_volume(name, 0);
        self.folder.sync_dir().inspect_err(|_| self.catalog.lock().outdate_table(name))?;
        Ok(Open { name, file, len: 0, size: 0, records: 0, is_long: false, is_unsettled: false })
    }

    pub fn body(&self, name: VolumeName, record_offset: u64) -> Body<'_> {
        Body { folder: &*self.folder, file: name.file(), offset: record_offset + PREFIX_BYTES as u64 }
    }
}

fn write(open: &Open, batch: &[Append]) -> io::Result<()> {
    let (mut buffer, mut offset) = (Vec::new(), open.len);
    let mut write = |bytes: &[u8]| {
        offset += bytes.len() as u64;
        open.file.write_at(bytes, offset - bytes.len() as u64)
    };
    for Append { header, body, .. } in batch {
        buffer.extend(open.name.record_prefix(header));
        if body.len() <= BUFFERED_BYTES {
            buffer.extend_from_slice(body);
        } else {
            write(&std::mem::take(&mut buffer))?;
            write(body)?;
        }
    }
    if buffer.is_empty() { Ok(()) } else { write(&buffer) }
}

/// How many of the shards fit into `bytes` of a volume. The first always does.
pub fn count_within<'a>(headers: impl Iterator<Item = &'a ShardHeader>, bytes: u64) -> usize {
    let mut sum = 0;
    let fits = |(number, header): &(usize, &ShardHeader)| {
        sum += record_bytes(header);
        *number == 0 || sum <= bytes
    };
    headers.enumerate().take_while(fits).count()
}
