//! The write-ahead journal: a durable copy, on the node's SSD, of what the open volume has taken since its last sync.
//! Every call blocks.
//!
//! A spinning disk spends as long on a sync as on 8 MB. With a journal a backup needn't wait for that, so the volume can be
//! synced seldom. A start copies the journal's records to their places in the volume before it reads that (rule 34).
//!
//! ```text
//! journal: (envelope(offset:u64 mark[8] shard_header) body)*
//! ```
//!
//! A volume has two such files. One takes records while the volume is synced for the other's, and is then overwritten from its
//! start. Old records may thus follow the new ones. They do no harm, since a place in a volume is never given other bytes.
//!
//! While a volume depends on its journal, an empty file beside it says so: its *flag*. A disk that is loaded without its SSD thus
//! knows that it may lack acknowledged shards.

use std::{io, sync::Arc, time::Duration};

use cairn_core::{ObjectId, envelope::Envelope};
use cairn_env::{Disk, File, is_shortage};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Append, write_records};
use crate::{
    ShardHeader,
    shelf::{
        failures::remove_if_there,
        volume::{PREFIX_BYTES, Record, VolumeName, record_bytes},
    },
};

const ENTRY: Envelope = Envelope { name: "journal entry", magic: *b"CWAL", version: 1 };
const ENTRY_BYTES: usize = Envelope::OVERHEAD + size_of::<u64>() + PREFIX_BYTES;
const FOLDER: &str = "journal";
/// The volume is synced once this much waits, which keeps four fifths of a spinning disk's time for the bytes.
const DUE_BYTES: u64 = 32 << 20;
/// A file takes no more than this. Two of them and a batch are what a start doubts of a volume's end.
const FILE_BYTES: u64 = (super::BATCH_BYTES - LARGEST_BATCH_BYTES) / 2;
/// A larger batch repays a sync of its own, and would only wear the SSD.
const LARGEST_BATCH_BYTES: u64 = 24 << 20;
/// Both disks must have this much free. The ledger needs the SSD's room, and a start needs the other's.
const LEAST_FREE_BYTES: u64 = 1 << 30;
/// So many batches go without the journal after it has failed, or was no faster than the volume.
const PAUSE_BATCHES: u32 = 16;
/// A disk takes about as long to write this much as to sync.
const SYNC_BYTES: f64 = 8e6;

/// The journals of all of a node's disks.
#[derive(Clone)]
pub struct Journals(Arc<dyn Disk>);

fn file_name(volume: VolumeName, number: usize) -> String {
    format!("{}.{number}", volume.file().replace(".volume", ".journal"))
}

pub(super) fn flag_name(volume: VolumeName) -> String {
    volume.file().replace(".volume", ".journalled")
}

/// `folder` is that of the volumes.
pub(super) fn remove_flag(folder: &dyn Disk, flag: &str) -> io::Result<()> {
    remove_if_there(folder, flag).and_then(|()| folder.sync_dir())
}

impl Journals {
    /// `home` is the store's own folder.
    pub fn open(home: &dyn Disk) -> io::Result<Self> {
        home.folder(FOLDER).map(Self)
    }

    /// The other disks must load beside an SSD that is full or failing.
    pub fn open_if_usable(home: &dyn Disk) -> io::Result<Option<Self>> {
        match Self::open(home).and_then(|all| all.volumes().map(|_| all)) {
            Err(error) if !is_shortage(&error) => {
                tracing::warn!(%error, "can't use `{FOLDER}` in the store's folder");
                Ok(None)
            }
            opened => opened.map(Some),
        }
    }

    /// The volumes that have one.
    pub(crate) fn volumes(&self) -> io::Result<Vec<VolumeName>> {
        let parse = |file: String| VolumeName::parse(&format!("{}.volume", file.split_once(".journal.")?.0));
        let mut volumes = Vec::from_iter(self.0.list()?.into_iter().filter_map(parse));
        volumes.dedup();
        Ok(volumes)
    }

    /// The whole records with their bodies, in the volume's order.
    pub(crate) fn read(&self, volume: VolumeName) -> io::Result<Vec<(Record, Vec<u8>)>> {
        let mut records = Vec::new();
        for number in 0..2 {
            let bytes = self.0.read(&file_name(volume, number))?.unwrap_or_default();
            let mut rest = &bytes[..];
            records.extend(std::iter::from_fn(|| take_record(volume, &mut rest)));
        }
        records.sort_by_key(|(record, _)| record.offset);
        Ok(records)
    }

    /// Makes the records durable in their volume, which lies in `folder`. Returns their objects.
    pub(super) fn replay(&self, volume: VolumeName, folder: &dyn Disk) -> io::Result<Vec<ObjectId>> {
        let (file, mut objects) = (folder.open(&volume.file())?, Vec::new());
        for (Record { header, offset }, body) in self.read(volume)? {
            // Writing past the end of an old copy of the volume would hide that it is one.
            if offset > file.size()? {
                return Err(io::Error::other("the volume ends before its journal begins"));
            }
            file.write_at(&[volume.record_prefix(&header), body].concat(), offset)?;
            objects.push(header.object.id);
        }
        file.sync().map(|()| objects)
    }

    pub(crate) fn remove(&self, volume: VolumeName) -> io::Result<()> {
        (0..2).try_for_each(|number| remove_if_there(&*self.0, &file_name(volume, number)))
    }
}

/// A host can't plant an entry in its shard's body, since it doesn't know the volume's mark.
fn take_record(volume: VolumeName, bytes: &mut &[u8]) -> Option<(Record, Vec<u8>)> {
    let (offset, prefix) = ENTRY.open(bytes.split_off(..ENTRY_BYTES)?).ok()?.split_first_chunk()?;
    let header = ShardHeader::decode(prefix.strip_prefix(&volume.mark.to_le_bytes())?).ok()?;
    let body = bytes.split_off(..header.body_len()).filter(|body| header.verify(body).is_ok())?;
    Some((Record { header, offset: u64::from_le_bytes(*offset) }, body.to_vec()))
}

/// That of one disk's open volume.
pub struct Journal {
    all: Journals,
    /// The folder of the volumes.
    volumes: Arc<dyn Disk>,
    /// Held across a sync of the volume, and taken before `state`. It is true once one has failed. The journal then has the only
    /// durable copies, so it stays as it is.
    has_failed: Mutex<bool>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    files: [Option<Arc<dyn File>>; 2],
    has_flag: bool,
    /// Which of them takes records, and how far it is filled.
    current: usize,
    len: u64,
    /// The volume, if the current file has records.
    unsynced: Option<Arc<dyn File>>,
    /// What the volume's last sync took, apart from its bytes. There is no journal before the first.
    sync_time: Option<Duration>,
    batches_to_skip: u32,
}

impl State {
    fn note_sync(&mut self, bytes: u64, time: Duration) {
        self.sync_time = Some(time.div_f64(1.0 + bytes as f64 / SYNC_BYTES));
    }
}

/// When to call [`Journal::sync_volume`].
#[derive(Clone, Copy, Default, PartialEq)]
pub enum SyncDue {
    /// It is needless, or has been asked for already.
    #[default]
    No,
    Soon,
    Now,
}

impl Journal {
    /// `None` if it would lie on the volumes' own file system.
    pub fn of(all: Journals, volumes: Arc<dyn Disk>) -> Option<Self> {
        let is_apart = all.0.file_system().ok()? != volumes.file_system().ok()?;
        is_apart.then(|| Self { all, volumes, has_failed: Mutex::default(), state: Mutex::default() })
    }

    /// Whether a batch of this size should go through the journal.
    pub fn takes(&self, bytes: u64) -> bool {
        let state = self.state.lock();
        bytes <= LARGEST_BATCH_BYTES && state.sync_time.is_some() && state.batches_to_skip == 0
    }

    /// Call it after each batch that didn't.
    pub fn note_direct(&self, bytes: u64, time: Duration) {
        let mut state = self.state.lock();
        state.note_sync(bytes, time);
        state.batches_to_skip = state.batches_to_skip.saturating_sub(1);
    }

    /// Makes a batch durable that has just been written to `file`, from `offset` on. It fails only if the volume does.
    pub fn record(
        &self,
        volume: VolumeName,
        file: &Arc<dyn File>,
        offset: u64,
        batch: &[Append],
    ) -> io::Result<SyncDue> {
        let bytes = batch.iter().map(|append| (ENTRY_BYTES + append.body.len()) as u64).sum::<u64>();
        if self.state.lock().len + bytes > FILE_BYTES {
            self.sync_volume()?;
        }
        let mut state = self.state.lock();
        let (journal, began) = (self.prepare(&mut state, volume), Instant::now());
        let before = state.len;
        state.unsynced = Some(file.clone());
        let written = journal.and_then(|journal| write(&*journal, before, volume, offset, batch));
        let time = began.elapsed();
        if let Err(error) = written.and_then(|()| self.raise_flag(&mut state, volume)) {
            tracing::debug!(%error, "writing without the journal");
            state.batches_to_skip = PAUSE_BATCHES;
            drop(state);
            return self.sync_volume().map(|()| SyncDue::No);
        }
        state.len += bytes;
        if state.sync_time.is_some_and(|sync| time > sync.mul_f64(0.5 + bytes as f64 / SYNC_BYTES)) {
            state.batches_to_skip = PAUSE_BATCHES;
        }
        Ok(match before {
            ..DUE_BYTES if state.len >= DUE_BYTES => SyncDue::Now,
            0 => SyncDue::Soon,
            _ => SyncDue::No,
        })
    }

    /// Gives the file that takes records.
    fn prepare(&self, state: &mut State, volume: VolumeName) -> io::Result<Arc<dyn File>> {
        if state.len == 0
            && self.all.0.space()?.free_bytes.min(self.volumes.space()?.free_bytes) < LEAST_FREE_BYTES
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let file = match &mut state.files[state.current] {
            Some(file) => file,
            none => {
                let file = self.all.0.open_or_create(&file_name(volume, state.current))?;
                self.all.0.sync_dir()?;
                none.insert(file)
            }
        };
        Ok(file.clone())
    }

    /// It follows the first batch, so a flag beside a journal that is missing or empty shows a loss.
    fn raise_flag(&self, state: &mut State, volume: VolumeName) -> io::Result<()> {
        if !state.has_flag {
            self.volumes.open_or_create(&flag_name(volume))?;
            self.volumes.sync_dir()?;
            state.has_flag = true;
        }
        Ok(())
    }

    /// On return, every batch that was recorded before the call is durable in the volume itself.
    pub fn sync_volume(&self) -> io::Result<()> {
        let mut has_failed = self.has_failed.lock();
        if *has_failed {
            return Err(io::Error::other("a sync has failed"));
        }
        let mut state = self.state.lock();
        let Some(volume) = state.unsynced.take() else { return Ok(()) };
        let (full, len) = (state.files[state.current].clone(), std::mem::take(&mut state.len));
        // The last sync covered the other file's records.
        state.current ^= 1;
        drop(state);
        let began = Instant::now();
        volume.sync().inspect_err(|_| *has_failed = true)?;
        self.state.lock().note_sync(len, began.elapsed());
        // Otherwise the shards of a busier time could stay here for as long as the volume is open.
        full.inspect(|full| drop(full.set_size(len)));
        Ok(())
    }

    /// Syncs the volume, and removes its journal. No batch may be recorded meanwhile.
    pub fn close(&self, volume: VolumeName) -> io::Result<()> {
        self.sync_volume()?;
        let mut state = self.state.lock();
        state.has_flag = false;
        let files = std::mem::take(&mut state.files);
        drop(state);
        if files.iter().any(Option::is_some) {
            // The next start replays and removes what is left.
            let _ = remove_flag(&*self.volumes, &flag_name(volume)).and_then(|()| self.all.remove(volume));
        }
        Ok(())
    }
}

/// Adds a batch that lies at `offset` of its volume to the first `len` bytes of a journal's file, durably.
fn write(
    file: &dyn File,
    mut len: u64,
    volume: VolumeName,
    mut offset: u64,
    batch: &[Append],
) -> io::Result<()> {
    let entry = |header: &ShardHeader| {
        let entry = ENTRY.wrap(&[&offset.to_le_bytes()[..], &volume.record_prefix(header)].concat());
        offset += record_bytes(header);
        entry
    };
    write_records(batch, entry, |bytes| file.write_at(bytes, len).map(|()| len += bytes.len() as u64))?;
    file.sync()?;
    if file.is_named()? { Ok(()) } else { Err(io::ErrorKind::NotFound.into()) }
}
