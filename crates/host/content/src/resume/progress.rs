//! Writes the progress log, as a backup goes.

use std::{
    fs::{self, File},
    io::{self, Write},
    mem,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use cairn_core::{ChunkId, ObjectId, SourceId};
use cairn_format::keys::{HostKeys, Key};
use parking_lot::Mutex;

use super::frames::{Frame, Note};

/// A backup that ends sooner, and reads fewer files, writes no log.
const SAVE_INTERVAL: Duration = Duration::from_secs(2);
const FRAME_NOTES: usize = 4096;
/// A checkpoint brings all its receipts at once. Any more are dropped, and their files would be read again.
const MOST_RECEIPTS: usize = 1 << 20;
/// Room for 30 million files. Only a backup that ends well removes the log, so it needs a limit.
const MOST_LOG_BYTES: u64 = 4 << 30;

pub struct Progress {
    path: PathBuf,
    /// Another host can't work out a receipt, and so can't make a forged copy match one.
    key: Key,
    unsaved: Mutex<(Frame, Instant)>,
}

impl Progress {
    pub fn new(cache_folder: &Path, source: SourceId, keys: &HostKeys) -> Self {
        // Under this name it is erased with the file cache, and swept away like that once it is abandoned.
        let path = cache_folder.join(format!("trees-{source}.progress"));
        let unsaved = Mutex::new((Frame::default(), Instant::now()));
        Self { path, key: keys.host.derive("progress", &[]), unsaved }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub(super) fn hash<const N: usize>(&self, bytes: &[u8]) -> [u8; N] {
        *blake3::keyed_hash(&self.key.0, bytes).as_bytes().first_chunk().expect("a hash is longer")
    }

    pub(super) fn receipt(&self, chunk: &ChunkId, pack: ObjectId) -> u64 {
        u64::from_le_bytes(self.hash(&[&chunk.0[..], &pack.0.to_le_bytes()].concat()))
    }

    /// The session has written or verified these copies. This never waits for the disk.
    pub fn add_receipts(&self, copies: &[(ChunkId, ObjectId)]) {
        let new = Vec::from_iter(copies.iter().map(|(chunk, pack)| self.receipt(chunk, *pack)));
        let receipts = &mut self.unsaved.lock().0.receipts;
        receipts.extend(new.iter().take(MOST_RECEIPTS - receipts.len()));
    }

    /// Saves what has gathered, now and then.
    pub(super) fn add(&self, note: Option<Note>) {
        let mut unsaved = self.unsaved.lock();
        unsaved.0.notes.extend(note);
        if unsaved.0.notes.len() >= FRAME_NOTES || unsaved.1.elapsed() >= SAVE_INTERVAL {
            let (frame, _) = mem::replace(&mut *unsaved, (Frame::default(), Instant::now()));
            drop(unsaved);
            self.append(&frame);
        }
    }

    pub fn save(&self) {
        let frame = mem::take(&mut self.unsaved.lock().0);
        self.append(&frame);
    }

    fn append(&self, frame: &Frame) {
        let append = || -> io::Result<()> {
            // It holds the keys of chunks, so only its owner may read it.
            let mut log = File::options().append(true).create(true).mode(0o600).open(&self.path)?;
            if log.metadata()?.len() < MOST_LOG_BYTES { log.write_all(&frame.encode()) } else { Ok(()) }
        };
        if *frame != Frame::default()
            && let Err(error) = append()
        {
            tracing::debug!(%error, "if this backup is stopped, the next will read its files again");
        }
    }

    /// The snapshot is saved, and takes the log's place.
    pub fn discard(&self) {
        fs::remove_file(&self.path).ok();
    }
}
