//! One file of records, in the order in which a backup reads them, and its index beside it.
//!
//! A file that changes in place keeps its records' places, so the order lasts, and a quiet night writes next to nothing.
//! Nothing is synced: after a crash the index may lead to other bytes, which then fail to open.

use std::{
    fs::{self, File},
    io::{self, Read},
    mem,
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use cairn_source::prefetch;
use cairn_sys::Lockable;
use rustc_hash::FxHashMap;

use super::{
    hashing::MOST_DOUBLINGS,
    index::{Index, MAX_INDEX_BYTES, MAX_RECORD_BYTES, MOST_SLOTS, Slot},
    read_ahead::{ReadAhead, STEP_BYTES},
    sheet::Sealer,
};

/// The index is saved whenever so much has been written, so a backup that is killed keeps most of its signatures.
const SAVE_BYTES: u64 = 256 << 20;

pub struct Log {
    path: PathBuf,
    file: Lockable,
    pub index: Index,
    /// The numbers of the slots, by both their keys.
    numbers: FxHashMap<u64, u32>,
    /// The most that the file may take.
    pub room_bytes: u64,
    ahead: ReadAhead,
    unsaved_bytes: u64,
    /// Then no record can have been superseded.
    began_empty: bool,
    /// Whether this pass had to double the blocks.
    pub was_coarsened: bool,
    /// Whether it has had to leave a record out.
    pub is_full: bool,
    /// What those records would take with the coarsest blocks.
    pub refused_bytes: u64,
}

/// What [`Log::store`] is to keep.
pub struct Record<'r> {
    pub key: u64,
    /// They are padded.
    pub bytes: &'r mut Vec<u8>,
    /// [`MOST_DOUBLINGS`] for anything but a sheet.
    pub doublings: u8,
    /// The key of the record that it replaces, and how many bytes they both begin with.
    pub replaces: Option<(u64, usize)>,
}

pub fn index_path(log: &Path) -> PathBuf {
    log.with_extension("index")
}

impl Log {
    /// A writer fails if another backup has the log.
    pub fn open(path: PathBuf, is_read_only: bool) -> io::Result<Self> {
        let mut options = File::options();
        let file = options.read(true).write(!is_read_only).create(!is_read_only).mode(0o600).open(&path)?;
        let file = Lockable::from(file);
        if !is_read_only && let Err(fs::TryLockError::WouldBlock) = file.try_lock() {
            return Err(io::Error::other("another backup of this job is running"));
        }
        let mut bytes = Vec::new();
        File::open(index_path(&path)).and_then(|it| it.take(MAX_INDEX_BYTES).read_to_end(&mut bytes)).ok();
        let index = Index::decode(&bytes, file.metadata()?.len()).unwrap_or_default();
        let (numbers, room_bytes, ahead, unsaved_bytes, was_coarsened, is_full) = Default::default();
        let began_empty = index.slots.is_empty();
        let mut log = Self {
            path,
            file,
            index,
            numbers,
            room_bytes,
            ahead,
            unsaved_bytes,
            began_empty,
            was_coarsened,
            is_full,
            refused_bytes: 0,
        };
        log.renumber();
        Ok(log)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    fn renumber(&mut self) {
        self.index.slots.retain(|slot| slot.len > 0);
        let slots = || self.index.slots.iter().zip(0..);
        let formers = slots().map(|(slot, number)| (slot.former_key, number));
        self.numbers = formers.chain(slots().map(|(slot, number)| (slot.key, number))).collect();
    }

    fn number_of(&self, key: u64) -> Option<usize> {
        let number = *self.numbers.get(&key)? as usize;
        (self.index.slots[number].len > 0).then_some(number)
    }

    pub fn slot(&self, key: u64) -> Option<&Slot> {
        Some(&self.index.slots[self.number_of(key)?])
    }

    pub fn end(&self) -> u64 {
        self.index.slots.last().map_or(0, Slot::end)
    }

    pub fn live_bytes(&self) -> u64 {
        self.index.slots.iter().filter(|slot| slot.len > 0).map(|slot| u64::from(slot.capacity)).sum()
    }

    /// Appends a part of the record to `bytes`.
    pub fn read(&mut self, key: u64, part: Range<usize>, bytes: &mut Vec<u8>) -> Option<()> {
        let slot = *self.slot(key).filter(|slot| part.end <= slot.len as usize)?;
        self.read_slot(&slot, part, bytes).ok()
    }

    fn read_slot(&mut self, slot: &Slot, part: Range<usize>, bytes: &mut Vec<u8>) -> io::Result<()> {
        let steps = self.ahead.before(slot.offset..slot.end());
        for step in steps.into_iter().filter(|&step| self.has_records_in(step..step + STEP_BYTES)) {
            prefetch::request(&self.file, step..step + STEP_BYTES);
        }
        let start = bytes.len();
        bytes.resize(start + part.len(), 0);
        self.file.read_exact_at(&mut bytes[start..], slot.offset + part.start as u64)
    }

    fn has_records_in(&self, range: Range<u64>) -> bool {
        let from = &self.index.slots[self.index.slots.partition_point(|slot| slot.end() <= range.start)..];
        from.iter().take_while(|slot| slot.offset < range.end).any(|slot| slot.len > 0)
    }

    /// Notes that tonight's snapshot needs the record as it is. Returns whether there is one.
    pub fn claim(&mut self, key: u64) -> bool {
        let Some(number) = self.number_of(key) else { return false };
        let slot = &mut self.index.slots[number];
        if !slot.is_claimed {
            (slot.key, slot.is_claimed) = (key, true);
        }
        slot.key == key
    }

    /// Gives a record a new key. Returns its number, unless it is missing or claimed.
    pub fn take_over(&mut self, former_key: u64, key: u64) -> Option<usize> {
        let number = self.number_of(former_key).filter(|&number| !self.index.slots[number].is_claimed)?;
        let slot = &mut self.index.slots[number];
        *slot = Slot { key, former_key, is_claimed: true, ..*slot };
        self.numbers.insert(key, number as u32);
        Some(number)
    }

    pub fn store(&mut self, mut record: Record, sealer: &Sealer) -> io::Result<()> {
        if record.bytes.len() > MAX_RECORD_BYTES {
            return Ok(());
        }
        let (key, len) = (record.key, record.bytes.len() as u32);
        let mut former_key = key;
        if let Some((replaced, same_bytes)) = record.replaces
            && let Some(number) = self.take_over(replaced, key)
        {
            // Short records are cheaper to write together at the end, where the next backup finds them together too.
            let is_worth_a_seek = u64::from(len) >= STEP_BYTES / 2 || self.end() > self.room_bytes / 2;
            let slot = &mut self.index.slots[number];
            if is_worth_a_seek && (slot.capacity / 2..=slot.capacity).contains(&len) {
                record.bytes.resize(slot.len.max(len) as usize, 0);
                (slot.len, slot.doublings) = (len, record.doublings);
                let offset = slot.offset + same_bytes as u64;
                return self.write(&record.bytes[same_bytes..], offset);
            }
            (slot.len, former_key) = (0, replaced);
        } else if !self.began_empty {
            self.index.unswept_bytes = self.index.unswept_bytes.saturating_add(len.into());
        }
        while !self.has_room_for(record.bytes.len()) {
            if record.doublings < self.index.doublings {
                record.doublings = self.index.doublings;
                *record.bytes = sealer.coarsen(mem::take(record.bytes), record.doublings).unwrap_or_default();
            } else if self.is_full {
                self.refused_bytes += record.bytes.len() as u64;
                return Ok(());
            } else {
                self.shrink(record.bytes.len(), record.doublings, sealer)?;
            }
        }
        let Record { bytes, doublings, .. } = record;
        let (offset, number) = (self.end(), self.index.slots.len() as u32);
        let (len, capacity) = (bytes.len() as u32, capacity_for(bytes.len()));
        self.index.slots.push(Slot { key, former_key, offset, len, capacity, doublings, is_claimed: true });
        self.numbers.extend([(former_key, number), (key, number)]);
        bytes.resize(capacity as usize, 0);
        self.write(bytes, offset)
    }

    fn write(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)?;
        self.unsaved_bytes += bytes.len() as u64;
        if self.unsaved_bytes >= SAVE_BYTES { self.save(true) } else { Ok(()) }
    }

    /// Drops the records of which neither key `is_needed`.
    pub fn sweep(&mut self, is_needed: impl Fn(u64) -> bool) {
        self.index.slots.retain(|slot| is_needed(slot.key) || is_needed(slot.former_key));
        self.index.unswept_bytes = 0;
        self.renumber();
    }

    pub fn has_room_for(&self, len: usize) -> bool {
        self.end() + u64::from(capacity_for(len)) <= self.room_bytes && self.index.slots.len() < MOST_SLOTS
    }

    /// One round of making room for a record of `len` bytes and so many `doublings`, by doubling the finest blocks if
    /// need be. A round frees a good part of the room, so that there are few of them, or else finds the log full.
    pub fn shrink(&mut self, len: usize, doublings: u8, sealer: &Sealer) -> io::Result<()> {
        let mut live_bytes = self.live_bytes() + u64::from(capacity_for(len));
        let is_tight = live_bytes > self.room_bytes / 8 * 7;
        let live = || self.index.slots.iter().enumerate().filter(|(_, slot)| slot.len > 0);
        let finest = live().map(|(_, slot)| slot.doublings).fold(doublings, u8::min);
        let (doubles, mut first) = (is_tight && finest < MOST_DOUBLINGS, usize::MAX);
        if doubles {
            // It begins at the end, since all that follows a shrunken record must move.
            for (number, slot) in live().rev().filter(|(_, slot)| slot.doublings == finest) {
                (first, live_bytes) = (number, live_bytes - u64::from(slot.capacity / 2));
                if live_bytes <= self.room_bytes / 4 * 3 {
                    break;
                }
            }
            self.index.doublings = self.index.doublings.max(finest + 1);
            self.was_coarsened = true;
        }
        self.compact(|number, slot| number >= first && slot.doublings == finest, sealer)?;
        self.is_full = !doubles && (is_tight || self.index.slots.len() > MOST_SLOTS / 8 * 7);
        Ok(())
    }

    /// Closes the gaps in place, since a full cache has no room for a copy. It doubles the blocks of the chosen slots.
    pub fn compact(&mut self, is_chosen: impl Fn(usize, &Slot) -> bool, sealer: &Sealer) -> io::Result<()> {
        let mut end = 0;
        self.ahead = ReadAhead::default();
        for number in 0..self.index.slots.len() {
            let mut slot = self.index.slots[number];
            if slot.len > 0 && (slot.offset > end || is_chosen(number, &slot)) {
                let mut bytes = Vec::new();
                self.read_slot(&slot, 0..slot.len as usize, &mut bytes)?;
                if is_chosen(number, &slot) {
                    slot.doublings += 1;
                    bytes = sealer.coarsen(bytes, slot.doublings).unwrap_or_default();
                }
                let capacity = capacity_for(bytes.len()).min(slot.capacity);
                slot = Slot { offset: end, len: bytes.len() as u32, capacity, ..slot };
                bytes.resize(capacity as usize, 0);
                self.file.write_all_at(&bytes, end)?;
                self.index.slots[number] = slot;
            }
            end = if slot.len > 0 { slot.end() } else { end };
        }
        if self.index.slots.iter().all(|slot| slot.len == 0 || slot.doublings == MOST_DOUBLINGS) {
            // The room may have shrunk so far that doubling can't help.
            self.index.slots.retain(|slot| slot.end() <= self.room_bytes);
        }
        self.renumber();
        self.ahead = ReadAhead::default();
        self.file.set_len(self.end())?;
        self.save(true)
    }

    pub fn save(&mut self, is_unfinished: bool) -> io::Result<()> {
        self.unsaved_bytes = 0;
        self.index.is_unfinished = is_unfinished;
        let bytes = self.index.encode();
        // Truncating it first would make ext4 and XFS flush it at once.
        let mut options = File::options();
        let file =
            options.write(true).create(true).truncate(false).mode(0o600).open(index_path(&self.path))?;
        file.write_all_at(&bytes, 0)?;
        file.set_len(bytes.len() as u64)
    }
}

/// The rest lets a sheet take a few more chunks where it is.
fn capacity_for(len: usize) -> u32 {
    (len + len / 64) as u32
}
