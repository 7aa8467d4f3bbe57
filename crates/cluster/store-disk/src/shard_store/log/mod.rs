//! A disk's one stream of writes: shards are appended to the open volume, many to a sync. Every call blocks.
//!
//! # Rule 34: A shard is acknowledged only once it is synced
//!
//! The volume's name must also still lead to that file, on the disk that was loaded. After any other change, a disk is
//! loaded and counted again. What can't be read is never freed. A mount that hides shards, or that has gone, is not
//! taken for an empty disk.
//!
//! For a backup's shard, the sync may be that of a *journal* on the node's SSD. A load replays the journal first, and
//! no table vouches for what the volume hasn't synced. If a journal can't be replayed, its shards are stored anew, on
//! any disk, before repair begins. A journal goes only once each of its shards is synced on a disk or unwanted, and
//! until then the node calls none of them absent. A shard without parity never depends on a journal.

mod journal;
mod load;
mod roll;
mod tags;
mod tidy;

use std::{
    collections::VecDeque,
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use cairn_core::{Level, ObjectKind};
use cairn_env::{Disk, Env, File};
use cairn_store_client::ShardHeader;
use parking_lot::Mutex;
use tokio::time::Instant;

pub use self::journal::{Journals, SyncDue};
use self::{journal::Journal, roll::Roll};
use super::{
    catalog::{Catalog, Home},
    reading::Body,
    volume::{PREFIX_BYTES, VolumeName, is_large, record_bytes},
};

/// A volume is closed at this many bytes or records. They bound what one compaction copies, and the table.
const SHORT_VOLUME: (u64, usize) = (64 << 20, 8192);
/// The same for a volume that frees its space by holes. A disk then has so few that a start reads their tables in
/// seconds, and their inodes stay in memory.
const LONG_VOLUME: (u64, usize) = (32 << 30, 65_536);
/// The open volume gets a new table whenever it has grown by this much. That bounds what a restart scans. A table costs a
/// spinning disk as much as 40 MB.
const TABLE_EVERY_BYTES: u64 = 1 << 30;
/// The most that one sync covers, unless it is one shard. A start doubts that much of a volume's end.
pub const BATCH_BYTES: u64 = 128 << 20;
/// The same below level 3, since earlier builds doubt no more.
pub const SHORT_BATCH_BYTES: u64 = 48 << 20;
/// Above this, copying a body into a buffer costs more than a write of its own.
const BUFFERED_BYTES: usize = 16 << 10;
/// The most for a batch that may go through the journal.
pub const JOURNALLED_BATCH_BYTES: u64 = journal::LARGEST_BATCH_BYTES;
/// The disk is set to work at each multiple of this, or it would idle until the sync. No page lies across one, so none
/// is written twice.
const EARLY_BYTES: u64 = 2 << 20;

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
    roll: Roll,
    /// `None` if the node's SSD is this very disk.
    journal: Option<Journal>,
    /// No volume up to this one is appended to again.
    last_loaded_number: u32,
    /// Without that, space comes back only by compaction.
    holes_free_space: bool,
    /// Where the reads of the start failed, in the order in which they are to be tried again.
    failed_reads: Mutex<VecDeque<(VolumeName, Range<u64>)>>,
    /// The files that say that a volume depends on a journal, where the start didn't get that journal's shards, and those that
    /// show that a volume has vanished or was cut short.
    unmet_flags: Mutex<Vec<String>>,
    /// Taken before `catalog`, and held across a sync.
    head: Mutex<Head>,
    /// Held by whoever compacts, punches holes or writes tables.
    tidying: Mutex<()>,
    /// The first release can't read a long volume.
    allows_long_volumes: AtomicBool,
    allows_long_batches: AtomicBool,
    allows_journal: AtomicBool,
}

#[derive(Default)]
struct Head {
    last_number: u32,
    open: Option<Open>,
}

struct Open {
    name: VolumeName,
    /// `None` while the disk is idle.
    file: Option<Arc<dyn File>>,
    /// Where the records end.
    len: u64,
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
    /// For [`Log::sync_journalled`].
    pub sync_due: SyncDue,
}

impl Log {
    pub fn note_level(&self, level: Level) {
        self.allows_long_volumes.store(level >= Level::SECOND, Relaxed);
        self.allows_long_batches.store(level >= Level::THIRD, Relaxed);
        self.allows_journal.store(level >= Level::FIFTH, Relaxed);
        self.journal
            .iter()
            .for_each(|journal| journal.allows_long_files.store(level >= Level::EIGHTH, Relaxed));
    }

    fn journal_for(&self, batch_bytes: u64) -> Option<&Journal> {
        self.journal
            .as_ref()
            .filter(|journal| self.allows_journal.load(Relaxed) && journal.takes(batch_bytes))
    }

    pub fn may_append_to(&self, name: VolumeName) -> bool {
        let catalog = self.catalog.lock();
        name.number > self.last_loaded_number
            && catalog.has_volume(name)
            && name.number == catalog.last_volume_number()
    }

    pub fn is_open(&self, name: VolumeName) -> bool {
        !self.roll.has(name)
    }

    pub fn has_journal(&self) -> bool {
        self.journal_for(0).is_some()
    }

    /// Makes all that is listed durable on this disk itself.
    pub fn sync_journalled(&self) -> io::Result<()> {
        self.journal.as_ref().map_or(Ok(()), |journal| self.or_reload(journal.sync_volume()))
    }

    /// Makes the syncs that [`SyncDue::Now`] asks for.
    pub fn keep_up_with_journal(&self) -> io::Result<()> {
        self.journal.as_ref().map_or(Ok(()), |journal| self.or_reload(journal.keep_up()))
    }

    /// What the journal has taken faster than the disk can follow.
    pub fn overdue_bytes(&self) -> u64 {
        self.journal.as_ref().map_or(0, Journal::overdue_bytes)
    }

    /// After a failed sync the volume may lack shards that are listed. Loading the disk again replays them.
    fn or_reload<T>(&self, synced: io::Result<T>) -> io::Result<T> {
        synced.map_err(|error| self.roll.outdate(format!("a sync has failed ({error})")))
    }

    pub fn most_batch_bytes(&self) -> u64 {
        if self.allows_long_batches.load(Relaxed) { BATCH_BYTES } else { SHORT_BATCH_BYTES }
    }

    /// Makes the shards durable with one sync, and then lists them. The batch must keep to [`Self::most_batch_bytes`].
    pub fn append(&self, batch: &[Append]) -> io::Result<Appended> {
        self.append_with(batch, false)
    }

    /// The same. If it `may_journal`, that sync may be the journal's.
    pub fn append_with(&self, batch: &[Append], may_journal: bool) -> io::Result<Appended> {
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
        let start = open.len;
        let end = start + batch.iter().map(|append| record_bytes(&append.header)).sum::<u64>();
        let journal = self.journal_for(end - start).filter(|_| may_journal);
        let (file, sync_due) = match self.write_durably(&mut open, batch, end, journal) {
            Ok(written) => written,
            Err(error) => {
                self.finish(open);
                return Err(error);
            }
        };
        let spare_files = self.list(&mut open, batch, end);
        let stays_open = self.has_room(&mut open, &*file);
        let needs_table = !stays_open || start / TABLE_EVERY_BYTES < end / TABLE_EVERY_BYTES;
        if needs_table {
            self.catalog.lock().outdate_table(open.name);
        }
        if stays_open {
            head.open = Some(open);
        } else {
            self.finish(open);
        }
        Ok(Appended { spare_files, needs_table, sync_due })
    }

    /// Writes, syncs, and then checks that a restart would find what was written. Nothing is ever written ahead, so a copy of
    /// the file that is made meanwhile can only be too short, which a start notices.
    fn write_durably(
        &self,
        open: &mut Open,
        batch: &[Append],
        end: u64,
        journal: Option<&Journal>,
    ) -> io::Result<(Arc<dyn File>, SyncDue)> {
        let file = match &open.file {
            Some(file) => file.clone(),
            None => self.reopen(open)?,
        };
        // The file is open by now, so if this is the right disk, and the last check passes, it lies on the right disk.
        self.roll.check_disk()?;
        // Writing past the end of a file that was cut short would hide that.
        if file.size()? < open.len {
            self.roll.check_open(open.name, &*file, open.len)?;
        }
        let sync_due = match journal {
            Some(journal) => {
                write(open, &*file, batch, false)?;
                self.or_reload(journal.record(open.name, &file, open.len, batch))?
            }
            None => self.write_and_sync(open, &*file, batch, end).map(|()| SyncDue::No)?,
        };
        if batch.iter().any(|append| append.header.kind == ObjectKind::SnapshotRecord) {
            tags::note_end(&*self.folder, open.name, end)?;
        }
        self.roll.check_open(open.name, &*file, end)?;
        Ok((file, sync_due))
    }

    fn write_and_sync(&self, open: &Open, file: &dyn File, batch: &[Append], end: u64) -> io::Result<()> {
        // A sync reports a failure only once, so this batch's mustn't cover shards that are listed already.
        self.sync_journalled()?;
        let began = Instant::now();
        // Asked for a piece at a time, an aged ext4 takes a part of any free run. Asked for all, it takes whole runs in order.
        if end - open.len > 2 * EARLY_BYTES {
            file.reserve(open.len..end);
        }
        write(open, file, batch, true)?;
        file.sync()?;
        self.journal.iter().for_each(|journal| journal.note_direct(end - open.len, began.elapsed()));
        Ok(())
    }

    fn reopen(&self, open: &mut Open) -> io::Result<Arc<dyn File>> {
        let file = self.folder.open(&open.name.file());
        self.roll.check_volume(open.name)?;
        let file = open.file.insert(file?).clone();
        self.roll.strike(open.name);
        Ok(file)
    }

    /// Closes the volume's file, and cuts off what follows its records. After a failed sync that can still be read, but
    /// will never reach the disk, so a restart mustn't list it.
    fn put_down(&self, open: &mut Open) {
        let Some(file) = open.file.take() else { return };
        self.journal.iter().for_each(|journal| drop(self.or_reload(journal.close(open.name))));
        if self.roll.outdated().is_none() && file.size().map_or(true, |size| size > open.len) {
            let _ = file.set_size(open.len);
        }
        self.roll.enter(open.name, file.size().map_or(open.len, |size| size.max(open.len)));
    }

    /// The volume takes no more shards.
    fn finish(&self, mut open: Open) {
        self.put_down(&mut open);
        self.catalog.lock().outdate_table(open.name);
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

    fn has_room(&self, open: &mut Open, file: &dyn File) -> bool {
        let is_within = |(bytes, records)| open.len < bytes && open.records < records;
        if is_within(SHORT_VOLUME) {
            return true;
        }
        // A hole beyond the end changes nothing, and shows whether the file system can punch them.
        open.is_long = open.is_long
            || (self.allows_long_volumes.load(Relaxed)
                && self.catalog.lock().has_large(open.name)
                && self.holes_free_space
                && file.punch_hole(open.len, 1).is_ok());
        open.is_long && is_within(LONG_VOLUME)
    }

    /// Closes the open volume's file until the next append, so that the disk can be unmounted. Says whether that volume
    /// needs a table. It does nothing during a write.
    pub fn rest(&self) -> bool {
        let Some(mut head) = self.head.try_lock() else { return false };
        let Some(open) = &mut head.open else { return false };
        self.put_down(open);
        let needs_table = std::mem::take(&mut open.is_unsettled);
        if needs_table {
            self.catalog.lock().outdate_table(open.name);
        }
        needs_table
    }

    /// Checks that the disk is as the catalog has it. A call looks at only some of the volumes.
    pub fn call_roll(&self) -> io::Result<()> {
        // A write that is under way makes this check itself.
        if let Some(head) = self.head.try_lock()
            && let Some(Open { name, file: Some(file), len, .. }) = &head.open
        {
            self.roll.check_open(*name, &**file, *len)?;
        }
        self.roll.call()
    }

    /// Why the disk must be loaded again, if it must.
    pub fn outdated(&self) -> Option<&str> {
        self.roll.outdated()
    }

    fn create(&self, last_number: &mut u32) -> io::Result<Open> {
        self.roll.check_disk()?;
        *last_number = last_number.saturating_add(1);
        let name = VolumeName { number: *last_number, mark: self.env.random() };
        let file = self.folder.open_or_create(&name.file())?;
        self.catalog.lock().extend_volume(name, 0);
        self.folder.sync_dir().inspect_err(|_| self.catalog.lock().outdate_table(name))?;
        // If this fails, the next start tries again.
        let _ = self.folder.open_or_create(&tags::tag_name(name));
        Ok(Open { name, file: Some(file), len: 0, records: 0, is_long: false, is_unsettled: false })
    }

    /// Fails unless this is the disk that was loaded.
    pub fn check_disk(&self) -> io::Result<()> {
        self.roll.check_disk()
    }

    pub fn folder(&self) -> &dyn Disk {
        &*self.folder
    }

    /// See [`super::ShardStore::overwrite`]. Whatever a crash leaves of this write, the shard's sound blocks stay as they were.
    pub fn overwrite(&self, header: ShardHeader, body: &[u8]) -> io::Result<bool> {
        // With these, the shard neither moves nor is replaced, and no hole is punched.
        let (_tidying, _head, id) = (self.tidying.lock(), self.head.lock(), header.object.id);
        let rotten = || {
            let catalog = self.catalog.lock();
            catalog.get(id).filter(|&(held, _)| held == header && catalog.rotten().contains(&id))
        };
        let Some((_, Home::Volume { name, offset })) = rotten() else { return Ok(false) };
        self.roll.check_volume(name)?;
        // A sync reports a failure only once, so this one mustn't cover other shards.
        self.sync_journalled()?;
        let file = self.folder.open(&name.file())?;
        if self.catalog.lock().is_unsynced(name) || file.size()? < offset + record_bytes(&header) {
            return Ok(false);
        }
        file.write_at(&[&name.record_prefix(&header), body].concat(), offset)?;
        file.sync()?;
        self.roll.check_disk()?;
        self.catalog.lock().note_mended(id);
        Ok(true)
    }

    pub fn body(&self, name: VolumeName, record_offset: u64) -> Body<'_> {
        Body { folder: &*self.folder, file: name.file(), offset: record_offset + PREFIX_BYTES as u64 }
    }
}

fn write(open: &Open, file: &dyn File, batch: &[Append], is_synced_next: bool) -> io::Result<()> {
    let mut offset = open.len;
    let write = |mut bytes: &[u8]| {
        while !bytes.is_empty() {
            let part = bytes.split_off(..bytes.len().min((EARLY_BYTES - offset % EARLY_BYTES) as usize));
            let part = part.expect("it is no longer than the rest");
            file.write_at(part, offset)?;
            offset += part.len() as u64;
            if is_synced_next && offset.is_multiple_of(EARLY_BYTES) {
                file.start_sync(offset - EARLY_BYTES..offset);
            }
        }
        io::Result::Ok(())
    };
    write_records(batch, |header| open.name.record_prefix(header), write)
}

/// Gives `write` each shard's `prefix` and body, in order.
fn write_records(
    batch: &[Append],
    mut prefix: impl FnMut(&ShardHeader) -> Vec<u8>,
    mut write: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut buffer = Vec::new();
    for Append { header, body, .. } in batch {
        buffer.extend(prefix(header));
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
