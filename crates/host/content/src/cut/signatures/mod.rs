//! Signatures of the stored chunks of large files, by which the next backup makes patches without having those chunks.
//! `journal/signatures.md` has the reasons and the figures.
//!
//! [`hashing`] signs a block. The signatures for one section of a file make a [`sheet`], which is filed in the job's [`log`]
//! under the id of that section's node. They vouch for nothing: a base counts only if the parent snapshot has it (rule 7).

mod draft;
mod folder;
pub mod hashing;
mod index;
mod log;
mod read_ahead;
mod sheet;
mod sweep;
#[cfg(target_arch = "x86_64")]
mod vectors;

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use cairn_core::{ChunkId, SourceId};
use cairn_format::keys::HostKeys;
use parking_lot::{Mutex, MutexGuard};

pub use self::{draft::Draft, folder::erase, sheet::Row};
use self::{
    hashing::{MOST_DOUBLINGS, Signature, Signer, block_bytes},
    log::{Log, Record},
    sheet::{COUNT_BYTES, Sealer, Sheet},
};
use crate::report::Shortage;

/// From this many doublings on, patches are about twice their least size, so each backup that makes any says so.
const COSTLY_DOUBLINGS: u8 = 3;
/// Any change in a section has its whole sheet read, so a quiet one gets blocks of 512 bytes. That saves the disk 7% of the
/// section's size each night, and adds a few hundred bytes to each of its few edits.
const QUIET_DOUBLINGS: u8 = 2;
/// With larger chunks the least block grows too, so that a section's sheet stays at 3 MB.
const USUAL_CHUNK_BYTES: u32 = 64 << 10;
/// No less is advised. A log without room has nothing to estimate from until a large file is read.
const LEAST_WANTED_BYTES: u64 = 1 << 20;

pub struct Options<'o> {
    pub cache_folder: &'o Path,
    pub source: SourceId,
    /// The series of the parent snapshot. A dump with a numbered path begins a new one each night.
    pub parent_source: Option<SourceId>,
    /// For the logs of all jobs. `None` is a share of the free space.
    pub limit_bytes: Option<u64>,
    pub chunk_bytes: u32,
    pub is_read_only: bool,
}

pub struct Signatures {
    sealer: Sealer,
    folder: PathBuf,
    logs: Mutex<Logs>,
    least_doublings: u8,
    is_read_only: bool,
    /// What the logs of other jobs take of the room that all share.
    other_bytes: u64,
    /// How much of the lender's log has served for sheets that succeed its own.
    succeeded_bytes: AtomicU64,
    /// Whether some chunk could have been patched. A host whose large files never change loses nothing by a small cache.
    was_asked: AtomicBool,
}

struct Logs {
    own: Log,
    /// The log of the parent's series, if that is another one. It is only read.
    lender: Option<Log>,
    /// Sheets are put together in this, since the allocator would keep one for each thread.
    buffer: Vec<u8>,
}

/// The rows of a section's sheet, with the places of their entries.
pub struct Rows {
    pub section: ChunkId,
    placed: Vec<(Row, Range<usize>)>,
}

fn sheet_key(section: &ChunkId) -> u64 {
    section.prefix()
}

/// The short records beside the sheets. Each backup that reads a file writes them anew at the log's end, where the next
/// finds them all together.
#[derive(Clone, Copy)]
pub enum Hint {
    /// Of a file.
    Landmarks = 1,
    /// Of a section.
    Prints = 2,
}

impl Hint {
    /// A file of one section has one id for all its records.
    fn key(self, id: &ChunkId) -> u64 {
        id.prefix() ^ self as u64
    }
}

impl Logs {
    fn lend_buffer(&mut self, sheet: &mut Sheet) {
        if sheet.entries.capacity() == 0 {
            sheet.entries = std::mem::take(&mut self.buffer);
        }
    }

    fn holding(&mut self, key: u64) -> Option<&mut Log> {
        [Some(&mut self.own), self.lender.as_mut()].into_iter().flatten().find(|log| log.slot(key).is_some())
    }

    fn rows(&mut self, section: ChunkId) -> Option<Rows> {
        let (key, mut bytes) = (sheet_key(&section), Vec::new());
        let log = self.holding(key)?;
        let len = log.slot(key)?.len as usize;
        log.read(key, len.checked_sub(COUNT_BYTES)?..len, &mut bytes)?;
        let place = sheet::place_of_rows(&bytes, len)?;
        bytes.clear();
        log.read(key, place.clone(), &mut bytes)?;
        Some(Rows { section, placed: sheet::parse_rows(&bytes, place.start)? })
    }
}

impl Signatures {
    pub fn open(keys: &HostKeys, options: Options) -> io::Result<Self> {
        let Options { cache_folder, source, parent_source, limit_bytes, chunk_bytes, is_read_only } = options;
        let open = |source, is_read_only| Log::open(folder::log_path(cache_folder, source), is_read_only);
        if !is_read_only {
            folder::prepare(cache_folder)?;
        }
        let mut lender = parent_source.filter(|&other| other != source).and_then(|it| open(it, true).ok());
        let mut own = open(source, is_read_only).or_else(|e| lender.take_if(|_| is_read_only).ok_or(e))?;
        let mut other_bytes = 0;
        if !is_read_only {
            (own.room_bytes, other_bytes) = folder::room_for(own.path(), limit_bytes)?;
        }
        let least_doublings = (chunk_bytes / USUAL_CHUNK_BYTES).max(1).ilog2() as u8;
        own.index.doublings = own.index.doublings.max(least_doublings);
        let (sealer, logs) = (Sealer::new(&keys.host), Mutex::new(Logs { own, lender, buffer: Vec::new() }));
        let (folder, (succeeded_bytes, was_asked)) = (cache_folder.to_owned(), Default::default());
        Ok(Self {
            sealer,
            folder,
            logs,
            least_doublings,
            is_read_only,
            other_bytes,
            succeeded_bytes,
            was_asked,
        })
    }

    pub fn signer(&self) -> &Signer {
        &self.sealer.signer
    }

    fn quiet_doublings(&self) -> u8 {
        (self.least_doublings + QUIET_DOUBLINGS).min(MOST_DOUBLINGS)
    }

    /// Whether the section has a sheet that is as fine as a new one would be, if it is quiet. The log isn't read for this.
    pub fn has_fine_sheet(&self, section: &ChunkId) -> bool {
        let (mut logs, key) = (self.logs.lock(), sheet_key(section));
        let doublings = logs.own.index.doublings.max(self.quiet_doublings());
        logs.holding(key).and_then(|log| log.slot(key)).is_some_and(|slot| slot.doublings <= doublings)
    }

    /// They are empty if the section has no sheet.
    pub fn rows(&self, section: ChunkId) -> Rows {
        self.was_asked.store(true, Relaxed);
        self.logs.lock().rows(section).unwrap_or(Rows { section, placed: Vec::new() })
    }

    /// The signatures of the chunk `base`, if it is among the rows.
    pub fn get(&self, rows: &Rows, base: &ChunkId) -> Option<(Row, Vec<Signature>)> {
        let (base, key, mut entry) = (sheet::base_id(base), sheet_key(&rows.section), Vec::new());
        let (row, place) = rows.placed.iter().find(|(row, _)| row.base == base)?;
        self.logs.lock().holding(key)?.read(key, place.clone(), &mut entry)?;
        Some((*row, self.sealer.open(row, &mut entry)?))
    }

    pub fn has_room_to_spare(&self) -> bool {
        let own = &self.logs.lock().own;
        self.is_read_only || (own.index.doublings == self.least_doublings && own.end() <= own.room_bytes / 2)
    }

    pub fn hint(&self, hint: Hint, id: &ChunkId) -> Option<Vec<u8>> {
        let (mut logs, key, mut bytes) = (self.logs.lock(), hint.key(id), Vec::new());
        let log = logs.holding(key)?;
        log.read(key, 0..log.slot(key)?.len as usize, &mut bytes).map(|()| bytes)
    }

    pub fn store_hint(&self, hint: Hint, id: &ChunkId, replaces: Option<ChunkId>, mut bytes: Vec<u8>) {
        let key = hint.key(id);
        if let Some(mut logs) = self.for_writing()
            && (replaces == Some(*id) || !logs.own.claim(key))
        {
            let replaces = replaces.map(|old| (hint.key(&old), 0));
            self.store(&mut logs.own, Record { key, bytes: &mut bytes, doublings: MOST_DOUBLINGS, replaces });
        }
    }

    fn for_writing(&self) -> Option<MutexGuard<'_, Logs>> {
        (!self.is_read_only).then(|| self.logs.lock())
    }

    /// A failure costs the next backup bytes, and nothing more.
    fn store(&self, log: &mut Log, record: Record) {
        if let Err(error) = log.store(record, &self.sealer) {
            tracing::debug!(%error, "signatures weren't saved");
            log.is_full = true;
        }
    }

    /// Ends a pass, and tells whether the user should hear that the room is short.
    pub fn finish(&self, is_complete: bool) -> Option<Shortage> {
        let mut logs = self.for_writing()?;
        let Logs { own, lender, .. } = &mut *logs;
        if let Err(error) = own.save(!is_complete) {
            tracing::debug!(%error, "the index of signatures wasn't saved");
        }
        if let Some(lender) = lender.as_ref().filter(|_| is_complete) {
            match self.succeeded_bytes.load(Relaxed) > lender.live_bytes() / 2 {
                true => folder::remove_log(lender.path()),
                false => folder::doubt_log(lender.path()),
            }
        }
        let sheets = own.index.slots.iter().filter(|slot| slot.doublings < MOST_DOUBLINGS);
        let finest = |bytes: u64, doublings: u8| bytes << doublings.saturating_sub(self.least_doublings);
        let own_bytes = match own.index.doublings {
            MOST_DOUBLINGS => {
                finest((own.live_bytes() + own.refused_bytes).max(own.room_bytes), MOST_DOUBLINGS)
            }
            _ => sheets.map(|slot| finest(slot.len.into(), slot.doublings)).sum(),
        };
        let wanted_bytes = self.other_bytes + own_bytes.max(2 * own.room_bytes).max(LEAST_WANTED_BYTES);
        let is_costly = own.index.doublings >= self.least_doublings + COSTLY_DOUBLINGS;
        (own.was_coarsened || (self.was_asked.load(Relaxed) && (own.is_full || is_costly))).then(|| {
            Shortage {
                room_bytes: own.room_bytes,
                wanted_bytes,
                block_bytes: block_bytes(own.index.doublings),
                is_full: own.is_full,
            }
        })
    }
}
