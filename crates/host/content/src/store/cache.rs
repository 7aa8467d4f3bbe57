//! The file cache: local copies of the tree chunks of one source's recent snapshots.
//!
//! It is asked only for chunks that the pinned parent names (rule 7), and a chunk's id fixes its bytes, so it
//! can be incomplete but never stale. It is a log of blocks, each appended by one `write`:
//!
//! ```text
//! block:  index_len:u32 envelope(is_base:u8 (id_prefix:u64 len:u32)*) record*
//! record: envelope(id[32] count:u32 (kind:u8 id[32] key[32])*count content)
//! ```
//!
//! Base blocks are those written by compaction or into an empty log. They tell how much of it is live.
//! A record may also be a *note* on a node, with what the walk has worked out from the nodes below that one.
//! A [`Table`] beside it has the places of the records, so opening the log reads only its latest blocks.
//! Two runs can share it without a lock, and it needs no fsync: whatever a crash tears fails its checksum.

use std::{
    fs::{self, DirEntry, File},
    io::{self, Seek, Write},
    os::{
        fd::AsFd,
        unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    time::Duration,
};

use bytes::Bytes;
use cairn_core::{
    ChunkId, SourceId,
    envelope::{Envelope, checksum},
};
use cairn_env::{
    OsDisk,
    limits::spare_memory_bytes,
    sorter::{Record, Sorter},
};
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::Key,
};
use cairn_source::{filter::CACHE_FOLDER_NAME, prefetch, spindle::Spindle};
use parking_lot::{Mutex, RwLock};
use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};

use super::table::Table;
use crate::limit::Limit;

const INDEX: Envelope = Envelope { name: "file cache index", magic: *b"CRNF", version: 1 };
const RECORD: Envelope = Envelope { name: "file cache record", magic: *b"CRNR", version: 1 };
const NAME_PREFIX: &str = "trees-";
const PLACES: &str = "places";
const ABANDONED_AFTER: Duration = Duration::from_secs(60 * 24 * 3600);
const CHILD_BYTES: usize = 65;
const LISTED_BYTES: usize = 12;
/// A block is written once it holds this much, which also bounds its index.
const BLOCK_BYTES: usize = 256 << 10;
/// Above any chunk that we write. It caps what a damaged length can make us allocate.
const MAX_RECORD_BYTES: u32 = 8 << 20;
/// The log is compacted when it has grown to twice what is live, and this much more.
const SLACK_BYTES: u64 = 128 << 10;
/// Once opening the log has had to list this many records, their places are saved.
const UNSAVED_PLACES: Limit<usize> = Limit { usual: 1 << 14, small: 100 };
/// Saved places belong to a log that has the same bytes where they end.
const PROOF_BYTES: u64 = 256;
/// Of a place's word. They hold [`MAX_RECORD_BYTES`], and leave offsets a terabyte.
const LENGTH_BITS: u32 = 24;
/// No record is shorter than its id.
const LEAST_RECORD_BYTES: u64 = 32;

pub struct FileCache {
    path: PathBuf,
    file: File,
    /// Each record's id prefix, and its offset and length in one word.
    places: RwLock<Table>,
    /// The size of the log when it last held just one snapshot.
    live_bytes: u64,
    /// How much of the log was intact when it was opened.
    sound_bytes: u64,
    /// Keeps an append and the question where it landed together.
    appending: Mutex<()>,
}

/// The part of the log whose places are saved.
#[derive(Serialize, Deserialize)]
struct Saved {
    sound_bytes: u64,
    live_bytes: u64,
    /// The log's inode, and a checksum of the part's last bytes.
    proof: (u64, u32),
}

/// Reads the blocks' indexes in order. Each small backup adds a small block, so one read often brings several.
#[derive(Default)]
struct Loading {
    size: u64,
    start: u64,
    bytes: Vec<u8>,
    records: usize,
}

impl Loading {
    const LEAST_BYTES: u64 = 16 << 10;

    fn read(&mut self, cache: &FileCache, offset: u64, len: u32) -> Option<&[u8]> {
        if offset + u64::from(len) > self.start + self.bytes.len() as u64 {
            let ahead = self.size.saturating_sub(offset).min(Self::LEAST_BYTES) as u32;
            (self.start, self.bytes) = (offset, cache.read(offset, len.max(ahead))?);
        }
        self.bytes.get((offset - self.start) as usize..)?.get(..len as usize)
    }
}

/// Chunks on their way into the cache.
#[derive(Default)]
pub struct Block {
    index: Vec<u8>,
    records: Vec<u8>,
}

impl Block {
    pub fn push(&mut self, chunk: &Chunk) {
        let mut body = Vec::with_capacity(36 + chunk.children.len() * CHILD_BYTES + chunk.content.len());
        body.extend(chunk.id().0);
        body.extend((chunk.children.len() as u32).to_le_bytes());
        for child in &chunk.children {
            body.push(child.kind as u8);
            body.extend(child.id.0);
            body.extend(child.key.0);
        }
        body.extend_from_slice(&chunk.content);
        let record = RECORD.wrap(&body);
        self.index.extend(chunk.id().prefix().to_le_bytes());
        self.index.extend((record.len() as u32).to_le_bytes());
        self.records.extend(record);
    }

    pub fn push_note(&mut self, on: ChunkId, note: Bytes) {
        self.push(&Chunk { reference: note_on(on), children: Vec::new(), content: note });
    }

    pub fn is_full(&self) -> bool {
        self.records.len() >= BLOCK_BYTES
    }

    /// Appends the block, if it holds anything, and empties it.
    fn write(&mut self, mut file: &File, is_base: bool) -> io::Result<()> {
        let Self { index, records } = std::mem::take(self);
        if records.is_empty() {
            return Ok(());
        }
        let index = INDEX.wrap(&[&[u8::from(is_base)], &index[..]].concat());
        file.write_all(&[&(index.len() as u32).to_le_bytes()[..], &index, &records].concat())
    }
}

/// The place of a note lies next to its node's.
fn note_on(ChunkId(mut id): ChunkId) -> ChunkRef {
    id[7] ^= 1;
    ChunkRef { kind: ChunkKind::Tree, id: ChunkId(id), key: Key([0; 32]) }
}

/// The folder for all that backups cache, inside the one that the user chose.
pub fn folder_in(cache_dir: &Path) -> PathBuf {
    let (folder, former) = (cache_dir.join(CACHE_FOLDER_NAME), cache_dir.join("backup"));
    // Version 0.1 used that name. Left there, its keys would be backed up.
    if !folder.exists() && holds_only_a_cache(&former).is_ok_and(|holds| holds) {
        fs::rename(former, &folder).ok();
    }
    folder
}

fn holds_only_a_cache(folder: &Path) -> io::Result<bool> {
    let mut has_log = false;
    for entry in fs::read_dir(folder)? {
        let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
        if name.as_encoded_bytes().starts_with(NAME_PREFIX.as_bytes()) && path.is_file() {
            let file = File::open(&path)?;
            has_log = has_log || !FileCache::load(path, file, false)?.began_empty();
        } else if name != "index" && name != "index.old" {
            return Ok(false);
        }
    }
    Ok(has_log)
}

impl FileCache {
    /// An image's log is compacted this early, since it may reach a hundredth of the image.
    pub fn has_grown_by_a_quarter(&self) -> bool {
        let most_bytes = self.live_bytes + self.live_bytes / 4;
        !self.began_empty() && self.file.metadata().is_ok_and(|log| log.len() > most_bytes)
    }

    pub fn of(folder: &Path, source: SourceId) -> io::Result<Self> {
        let path = folder.join(format!("{NAME_PREFIX}{source}"));
        let cache = Self::load(path.clone(), open(&path)?, true)?;
        if cache.file.metadata()?.len() > cache.sound_bytes {
            // What this run appends would be out of reach behind the damage.
            cache.file.set_len(cache.sound_bytes)?;
        }
        Ok(cache)
    }

    /// The walk reads the nodes in the order of their names, and each night has added some at the end. On a spinning disk, a
    /// seek for each takes far longer than reading them all.
    fn prefetch(&self, size: u64) {
        if size < SLACK_BYTES {
            prefetch::request(&self.file, 0..size);
        } else if self.is_on_spinning_disk() {
            let room = spare_memory_bytes() / 4;
            self.places.read().prefetch(room / 4);
            prefetch::request(&self.file, 0..size.min(room));
        }
    }

    /// Keeps the kernel from reading ahead.
    pub fn expect_scattered_reads(&self) {
        fadvise(&self.file, 0, None, Advice::Random).ok();
    }

    pub fn is_on_spinning_disk(&self) -> bool {
        self.file.metadata().is_ok_and(|log| Spindle::under(self.file.as_fd(), log.dev()).is_some())
    }

    /// Another view of the log, which has what was appended since this one was opened.
    pub fn reload(&self) -> io::Result<Self> {
        Self::load(self.path.clone(), self.file.try_clone()?, false)
    }

    /// Lists only the blocks that have come since the places were saved.
    fn load(path: PathBuf, file: File, is_first_view: bool) -> io::Result<Self> {
        let (size, appending) = (file.metadata()?.len(), Mutex::default());
        let places = Table::new(path.with_extension(PLACES)).into();
        let mut cache = Self { path, file, places, live_bytes: 0, sound_bytes: 0, appending };
        if let Ok((places, saved)) = Table::open::<Saved>(cache.path_beside(PLACES))
            && cache.proof_at(saved.sound_bytes) == Some(saved.proof)
        {
            (cache.places, cache.live_bytes, cache.sound_bytes) =
                (places.into(), saved.live_bytes, saved.sound_bytes);
        }
        if is_first_view {
            cache.prefetch(size);
        }
        let mut loading = Loading { size, ..Loading::default() };
        while cache.sound_bytes < size
            && let Some((end, is_base)) = cache.load_block(cache.sound_bytes, &mut loading)
        {
            cache.sound_bytes = end;
            cache.live_bytes = if is_base { end } else { cache.live_bytes };
        }
        cache.places.get_mut().sort();
        if loading.records >= UNSAVED_PLACES.get()
            && let Some(proof) = cache.proof_at(cache.sound_bytes)
        {
            let saved = Saved { sound_bytes: cache.sound_bytes, live_bytes: cache.live_bytes, proof };
            cache.places.get_mut().save(&saved).ok();
        }
        Ok(cache)
    }

    fn proof_at(&self, end: u64) -> Option<(u64, u32)> {
        let last_bytes = self.read(end.checked_sub(PROOF_BYTES)?, PROOF_BYTES as u32)?;
        Some((self.file.metadata().ok()?.ino(), checksum(&last_bytes)))
    }

    /// About how many it has, of all snapshots.
    pub fn nodes(&self) -> u64 {
        self.places.read().rows()
    }

    fn began_empty(&self) -> bool {
        self.sound_bytes == 0
    }

    pub fn folder(&self) -> &Path {
        self.path.parent().expect("a log is inside a folder")
    }

    /// Notes where the records of the block at `offset` are. Returns its end, and whether it is a base block.
    fn load_block(&mut self, offset: u64, loading: &mut Loading) -> Option<(u64, bool)> {
        let (size, len) = (loading.size, u32::from_le_bytes(*loading.read(self, offset, 4)?.first_chunk()?));
        let (&is_base, listed) = INDEX.open(loading.read(self, offset + 4, len)?).ok()?.split_first()?;
        let start = offset + 4 + u64::from(len);
        let end = Some(records(listed).fold(start, |end, (_, len)| end + u64::from(len)))
            .filter(|&end| end <= size)?;
        note_places(self.places.get_mut(), listed, start);
        loading.records += listed.len() / LISTED_BYTES;
        Some((end, is_base != 0))
    }

    fn read(&self, offset: u64, len: u32) -> Option<Vec<u8>> {
        let mut bytes = vec![0; (len <= MAX_RECORD_BYTES).then_some(len)? as usize];
        self.file.read_exact_at(&mut bytes, offset).ok().map(|()| bytes)
    }

    pub fn lists(&self, id: &ChunkId) -> bool {
        self.place(id.prefix()).is_some()
    }

    /// Of several copies, the last. Each empty folder adds one of the same node.
    fn place(&self, prefix: u64) -> Option<(u64, u32)> {
        let found = self.places.read().latest_value(prefix);
        // The next view lists the whole log again.
        let place = found.inspect_err(|_| _ = fs::remove_file(self.path_beside(PLACES))).ok()??;
        Some((place >> LENGTH_BITS, (place % (1 << LENGTH_BITS)) as u32))
    }

    pub fn get(&self, reference: &ChunkRef) -> Option<Chunk> {
        let chunk = self.get_without_key(reference.id.prefix()).filter(|chunk| chunk.id() == reference.id)?;
        Some(Chunk { reference: *reference, ..chunk })
    }

    pub fn note(&self, on: ChunkId) -> Option<Bytes> {
        self.get(&note_on(on)).map(|note| note.content)
    }

    /// The node whose id has this prefix. Its own key, which only the node above it holds, is left blank.
    pub fn get_without_key(&self, prefix: u64) -> Option<Chunk> {
        let (offset, len) = self.place(prefix)?;
        let record = Bytes::from(self.read(offset, len)?);
        let (id, rest) = RECORD.open(&record).ok()?.split_first_chunk()?;
        let reference = ChunkRef { kind: ChunkKind::Tree, id: ChunkId(*id), key: Key([0; 32]) };
        let (count, rest) = rest.split_first_chunk().filter(|_| reference.id.prefix() == prefix)?;
        let (children, content) = rest.split_at_checked(u32::from_le_bytes(*count) as usize * CHILD_BYTES)?;
        let child = |[kind, rest @ ..]: &[u8; CHILD_BYTES]| {
            let ([id, key], _) = rest.as_chunks() else { unreachable!("an id and a key fill the rest") };
            let kind = if *kind == ChunkKind::Tree as u8 { ChunkKind::Tree } else { ChunkKind::Data };
            ChunkRef { kind, id: ChunkId(*id), key: Key(*key) }
        };
        let children = children.as_chunks().0.iter().map(child).collect();
        Some(Chunk { reference, children, content: record.slice_ref(content) })
    }

    /// A set that spills into a file beside the log. Its name is fixed, so the next run replaces what a crash left.
    /// If two runs meet there, its checksums fail.
    pub fn scratch<T: Record>(&self, suffix: &str, memory_bytes: usize) -> Sorter<T> {
        scratch(&self.path, suffix, memory_bytes)
    }

    /// For another file of this source. It is removed when the log is erased, or if it is abandoned.
    pub fn path_beside(&self, suffix: &str) -> PathBuf {
        self.path.with_extension(suffix)
    }

    /// Saves a block for later runs, and empties it. A full disk costs them time, and nothing more.
    pub fn append(&self, block: &mut Block) {
        let _appending = self.appending.lock();
        block.write(&self.file, self.began_empty()).ok();
    }

    /// Like [`Self::append`], but this run finds the chunks too. Returns whether they were written.
    pub fn insert(&self, block: &mut Block) -> bool {
        let (listed, records_len) = (block.index.clone(), block.records.len() as u64);
        let _appending = self.appending.lock();
        let Ok(end) =
            block.write(&self.file, self.began_empty()).and_then(|()| (&self.file).stream_position())
        else {
            return false;
        };
        let mut places = self.places.write();
        note_places(&mut places, &listed, end.saturating_sub(records_len));
        places.sort();
        true
    }

    /// Drops all that the snapshot with this root doesn't need, if the log has grown enough or that `is_due`.
    pub fn tidy(&self, root: ChunkRef, is_due: bool) -> io::Result<()> {
        if is_due || self.began_empty() {
            // A table's oldest run may be older than that, and still in use.
            let is_live =
                |path: &Path| path.with_extension("").metadata().is_ok_and(|log| !is_abandoned(&log));
            remove_logs(self.folder(), |entry| {
                let path = entry.path();
                path.with_extension("") != self.path
                    && !is_live(&path)
                    && entry.metadata().is_ok_and(|it| is_abandoned(&it))
            })
            .ok();
        }
        let size = self.file.metadata()?.len();
        if !is_due && (self.began_empty() || size <= self.live_bytes * 2 + SLACK_BYTES) {
            return Ok(());
        }
        let log = Self::load(self.path.clone(), open(&self.path)?, false)?;
        // A bit for each record, by its offset, since many trees may refer to one.
        let mut copied = vec![0u8; (log.sound_bytes / LEAST_RECORD_BYTES / 8) as usize + 1];
        let mut is_first_visit = |(offset, _)| {
            let number = offset / LEAST_RECORD_BYTES;
            let (bits, bit) = (copied.get_mut((number / 8) as usize), 1u8 << (number % 8));
            bits.is_some_and(|bits| std::mem::replace(bits, *bits | bit) & bit == 0)
        };
        let draft = tempfile::Builder::new().prefix(NAME_PREFIX).tempfile_in(self.folder())?;
        let (mut block, mut wanted) = (Block::default(), vec![root]);
        while let Some(reference) = wanted.pop() {
            let is_new = log.place(reference.id.prefix()).is_some_and(&mut is_first_visit);
            let Some(chunk) = is_new.then(|| log.get(&reference)).flatten() else { continue };
            wanted.extend(chunk.children.iter().filter(|child| child.kind == ChunkKind::Tree));
            block.push(&chunk);
            if chunk.children.len() > 1
                && chunk.children.iter().all(|child| child.kind == ChunkKind::Tree)
                && let Some(note) = log.note(reference.id)
            {
                block.push_note(reference.id, note);
            }
            if block.is_full() {
                block.write(draft.as_file(), true)?;
            }
        }
        block.write(draft.as_file(), true)?;
        unless_gone(fs::remove_file(self.path_beside(PLACES)))?;
        draft.persist(&self.path)?;
        // This saves the new places, so that the next backup needn't.
        Self::load(self.path.clone(), open(&self.path)?, false).map(drop)
    }
}

/// The log holds names and keys in the clear, so only its owner may read it.
fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).append(true).create(true).mode(0o600).open(path)
}

/// Removes the log of every source, since any may list a file that is to be erased.
/// Each source's next backup fetches what its parent still has.
pub fn erase(folder: &Path) -> io::Result<()> {
    remove_logs(folder, |_| true)
}

/// Whether it is the log of a source that is no longer backed up, or a draft that a crash left.
fn is_abandoned(file: &fs::Metadata) -> bool {
    file.modified().is_ok_and(|time| time.elapsed().is_ok_and(|age| age > ABANDONED_AFTER))
}

fn remove_logs(folder: &Path, must_go: impl Fn(&DirEntry) -> bool) -> io::Result<()> {
    let remove = || {
        fs::read_dir(folder)?.try_for_each(|entry| {
            let entry = entry?;
            let is_log = entry.file_name().as_encoded_bytes().starts_with(NAME_PREFIX.as_bytes());
            if is_log && must_go(&entry) { unless_gone(fs::remove_file(entry.path())) } else { Ok(()) }
        })
    };
    unless_gone(remove())
}

fn unless_gone(removed: io::Result<()>) -> io::Result<()> {
    removed.or_else(|cause| if cause.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(cause) })
}

fn scratch<T: Record>(log: &Path, suffix: &str, memory_bytes: usize) -> Sorter<T> {
    let name = format!("{}.{suffix}", log.file_name().unwrap_or_default().display());
    Sorter::new(OsDisk::named(log.parent().expect("a log is inside a folder")), name, memory_bytes)
}

fn records(listed: &[u8]) -> impl Iterator<Item = (u64, u32)> {
    let record = |&[prefix @ .., a, b, c, d]: &[u8; LISTED_BYTES]| {
        (u64::from_le_bytes(prefix), u32::from_le_bytes([a, b, c, d]))
    };
    listed.as_chunks().0.iter().map(record)
}

/// The records start at `offset`.
fn note_places(places: &mut Table, listed: &[u8], mut offset: u64) {
    for (prefix, len) in records(listed) {
        // Without room for the table, the node is fetched from the cluster.
        places.add([prefix, offset << LENGTH_BITS | u64::from(len.min(MAX_RECORD_BYTES))]).ok();
        offset += u64::from(len);
    }
}
