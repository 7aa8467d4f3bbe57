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

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use cairn_core::{ObjectId, envelope::Envelope};
use cairn_env::{Disk, File, is_shortage};
use cairn_store_client::ShardHeader;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use super::{Append, write_records};
use crate::shard_store::{
    failures::remove_if_there,
    owner::BATCH_TIME,
    volume::{PREFIX_BYTES, Record, VolumeName, record_bytes},
};

const ENTRY: Envelope = Envelope { name: "journal entry", magic: *b"CWAL", version: 1 };
const ENTRY_BYTES: usize = Envelope::OVERHEAD + size_of::<u64>() + PREFIX_BYTES;
const FOLDER: &str = "journal";
/// The volume is synced once this much waits, which keeps four fifths of a spinning disk's time for the bytes.
const LEAST_DUE_BYTES: u64 = 28 << 20;
/// A disk that keeps up waits for as much as this, which keeps over nine tenths. Before level 8, a start doubted too little for it.
const MOST_DUE_BYTES: u64 = 96 << 20;
/// No batch that goes through the journal is larger. A file is at most this much beyond what is due.
pub(super) const LARGEST_BATCH_BYTES: u64 = 24 << 20;
/// Two files and a batch are the most that a volume with a journal can have unsynced.
pub(super) const MOST_UNSYNCED_BYTES: u64 = 2 * MOST_DUE_BYTES + 3 * LARGEST_BATCH_BYTES;
const _: () = assert!(2 * LEAST_DUE_BYTES + 3 * LARGEST_BATCH_BYTES <= super::BATCH_BYTES);
/// The SSD must have this much free for longer files than the shortest, since all of a node's disks may fill theirs at once.
const AMPLE_FREE_BYTES: u64 = 16 << 30;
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
    pub fn volumes(&self) -> io::Result<Vec<VolumeName>> {
        let parse = |file: String| VolumeName::parse(&format!("{}.volume", file.split_once(".journal.")?.0));
        let mut volumes = Vec::from_iter(self.0.list()?.into_iter().filter_map(parse));
        volumes.dedup();
        Ok(volumes)
    }

    /// The whole records with their bodies, in the volume's order.
    pub fn read(&self, volume: VolumeName) -> io::Result<Vec<(Record, Bytes)>> {
        let mut records = Vec::new();
        for number in 0..2 {
            let bytes = Bytes::from(self.0.read(&file_name(volume, number))?.unwrap_or_default());
            let mut rest = &bytes[..];
            let found = std::iter::from_fn(|| take_record(volume, &mut rest));
            records.extend(found.map(|(record, body)| (record, bytes.slice_ref(body))));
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
            file.write_at(&[&volume.record_prefix(&header), &body[..]].concat(), offset)?;
            objects.push(header.object.id);
        }
        file.sync().map(|()| objects)
    }

    pub fn remove(&self, volume: VolumeName) -> io::Result<()> {
        (0..2).try_for_each(|number| remove_if_there(&*self.0, &file_name(volume, number)))
    }
}

/// A host can't plant an entry in its shard's body, since it doesn't know the volume's mark.
fn take_record<'a>(volume: VolumeName, bytes: &mut &'a [u8]) -> Option<(Record, &'a [u8])> {
    let (offset, prefix) = ENTRY.open(bytes.split_off(..ENTRY_BYTES)?).ok()?.split_first_chunk()?;
    let header = ShardHeader::decode(prefix.strip_prefix(&volume.mark.to_le_bytes())?).ok()?;
    let body = bytes.split_off(..header.body_len()).filter(|body| header.verify(body).is_ok())?;
    Some((Record { header, offset: u64::from_le_bytes(*offset) }, body))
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
    pub allows_long_files: AtomicBool,
    /// What the current file holds, if that is due while the volume is still being synced for the other.
    overdue_bytes: AtomicU64,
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
    /// The volume and the other file's length, until a sync has covered that file's records.
    filled: Option<(Arc<dyn File>, u64)>,
    /// The length from which the current file takes no more.
    due_bytes: u64,
    /// What the volume's last sync took, apart from its bytes. There is no journal before the first.
    sync_time: Option<Duration>,
    /// What the volume should sync in [`BATCH_TIME`], going by its last sync.
    timely_bytes: u64,
    batches_to_skip: u32,
}

impl State {
    fn note_sync(&mut self, bytes: u64, time: Duration) {
        self.sync_time = Some(time.div_f64(1.0 + bytes as f64 / SYNC_BYTES));
        self.timely_bytes = (bytes as f64 * BATCH_TIME.div_duration_f64(time)) as u64;
    }

    fn is_due(&self) -> bool {
        self.len >= self.due_bytes.max(LEAST_DUE_BYTES)
    }

    /// Has the other file take the records, if that is free. It says whether this leaves a file to sync the volume for.
    fn change_files(&mut self) -> bool {
        let Some(volume) = self.unsynced.take_if(|_| self.filled.is_none()) else { return false };
        self.filled = Some((volume, std::mem::take(&mut self.len)));
        self.current ^= 1;
        true
    }
}

/// When the volume is to be synced.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum SyncDue {
    /// It is needless, or has been asked for already.
    #[default]
    No,
    /// By [`Journal::sync_volume`].
    Soon,
    /// By [`Journal::keep_up`], and then soon for the rest.
    Now,
}

impl Journal {
    /// `None` if it would lie on the volumes' own file system.
    pub fn of(all: Journals, volumes: Arc<dyn Disk>) -> Option<Self> {
        let is_apart = all.0.file_system().ok()? != volumes.file_system().ok()?;
        let (has_failed, state, allows_long_files, overdue_bytes) = Default::default();
        is_apart.then_some(Self { all, volumes, has_failed, state, allows_long_files, overdue_bytes })
    }

    /// Unless this is zero, the next batch must wait for the volume's sync.
    pub fn overdue_bytes(&self) -> u64 {
        self.overdue_bytes.load(Relaxed)
    }

    fn note_overdue(&self, state: &State) {
        self.overdue_bytes.store(if state.is_due() { state.len } else { 0 }, Relaxed);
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
        let has_changed_files = self.make_room()?;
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
        let has_changed_files = (state.is_due() && state.change_files()) || has_changed_files;
        self.note_overdue(&state);
        Ok(match before {
            _ if has_changed_files => SyncDue::Now,
            0 => SyncDue::Soon,
            _ => SyncDue::No,
        })
    }

    /// Waits until a file takes records. That takes the sync which is under way, but never the next: the disk would stand idle
    /// after it. It says whether it has changed files.
    fn make_room(&self) -> io::Result<bool> {
        if !self.state.lock().is_due() {
            return Ok(false);
        }
        let mut has_failed = self.has_failed.lock();
        if !self.state.lock().is_due() {
            return Ok(false);
        }
        self.sync_filled(&mut has_failed)?;
        Ok(self.state.lock().change_files())
    }

    /// Gives the file that takes records.
    fn prepare(&self, state: &mut State, volume: VolumeName) -> io::Result<Arc<dyn File>> {
        if state.len == 0 {
            let free_bytes = self.all.0.space()?.free_bytes;
            if free_bytes.min(self.volumes.space()?.free_bytes) < LEAST_FREE_BYTES {
                return Err(io::ErrorKind::StorageFull.into());
            }
            let may_be_long = self.allows_long_files.load(Relaxed) && free_bytes >= AMPLE_FREE_BYTES;
            state.due_bytes = if may_be_long { state.timely_bytes.min(MOST_DUE_BYTES) } else { 0 };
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
        self.sync_filled(&mut has_failed)?;
        self.state.lock().change_files();
        self.sync_filled(&mut has_failed)
    }

    /// Syncs the volume for as long as that is due, so that the disk never waits for the next batch.
    pub fn keep_up(&self) -> io::Result<()> {
        let mut has_failed = self.has_failed.lock();
        loop {
            self.sync_filled(&mut has_failed)?;
            let mut state = self.state.lock();
            if !(state.is_due() && state.change_files()) && state.filled.is_none() {
                return Ok(());
            }
            self.note_overdue(&state);
            drop(state);
            // The batch that waits for room goes on now.
            MutexGuard::bump(&mut has_failed);
        }
    }

    /// Frees the file that takes no records.
    fn sync_filled(&self, has_failed: &mut bool) -> io::Result<()> {
        if *has_failed {
            return Err(io::Error::other("a sync has failed"));
        }
        let state = self.state.lock();
        self.note_overdue(&state);
        let Some((volume, len)) = state.filled.clone() else { return Ok(()) };
        let file = state.files[state.current ^ 1].clone();
        drop(state);
        let began = Instant::now();
        volume.sync().inspect_err(|_| *has_failed = true)?;
        let time = began.elapsed();
        // Otherwise the shards of a busier time could stay here for as long as the volume is open.
        file.inspect(|file| drop(file.set_size(len)));
        let mut state = self.state.lock();
        state.note_sync(len, time);
        state.filled = None;
        Ok(())
    }

    /// Syncs the volume, and removes its journal. No batch may be recorded meanwhile, nor after a failure.
    /// Even then it closes all its files, so that the disk can be unmounted. The journal and the flag then stay.
    pub fn close(&self, volume: VolumeName) -> io::Result<()> {
        let synced = self.sync_volume();
        let mut state = self.state.lock();
        (state.has_flag, state.unsynced, state.filled) = (false, None, None);
        let files = std::mem::take(&mut state.files);
        drop(state);
        synced?;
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

#[test]
fn a_journal_whose_volume_fails_closes_its_files_and_keeps_its_records() {
    cairn_world::World::run(0, async |world| {
        let ([disk, ssd], volume) = ([world.drive(), world.drive()], VolumeName { number: 1, mark: 7 });
        let (all, volumes) = (Journals::open(&*ssd.mount()).unwrap(), disk.mount());
        let journal = Journal::of(all.clone(), volumes.clone()).unwrap();
        let (file, header) =
            (volumes.open_or_create(&volume.file()).unwrap(), crate::samples::header(1, 0, 9));
        let batch = [Append { header, body: header.frame(&crate::samples::content(9)), from: None }];
        // Each of its two files gets a record.
        journal.record(volume, &file, 0, &batch).unwrap();
        disk.fail_syncs(1);
        assert!(journal.sync_volume().is_err());
        journal.record(volume, &file, record_bytes(&header), &batch).unwrap();
        assert!(journal.close(volume).is_err());
        assert_eq!(Arc::strong_count(&file), 1, "the volume is still open");
        assert!(journal.state.lock().files.iter().all(Option::is_none));
        assert_eq!(all.read(volume).unwrap().len(), 2);
        assert!(volumes.list().unwrap().contains(&flag_name(volume)));
    });
}
