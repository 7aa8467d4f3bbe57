//! The base cache: local copies of the chunks that the next backup is likely to patch.
//!
//! Each is a file, named by its id and sealed as in a pack, so it is verified when it is read and needs no lock or
//! sync. It vouches for nothing: a base counts only if the parent snapshot has it. A full cache takes no more, since
//! files are read from start to end, and evicting the oldest would drop each base just before its turn.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use cairn_core::ChunkId;

/// Long enough for a monthly job.
const UNUSED_FOR: Duration = Duration::from_secs(35 * 24 * 3600);
/// Unless the user sets a limit, the cache takes one in so many of the bytes that would be free without it.
const SHARE_OF_FREE: u64 = 10;
/// Some three million files.
const MOST_DEFAULT_BYTES: u64 = 64 << 30;
/// Above any file that we write. It caps what a damaged one can make us allocate.
const MAX_FILE_BYTES: u64 = 8 << 20;
const BLOCK_BYTES: u64 = 4096;

pub struct BaseCache {
    folder: PathBuf,
    limit_bytes: Option<u64>,
    is_read_only: bool,
    /// Measured when it is first needed.
    room: OnceLock<Room>,
}

#[derive(Default)]
struct Room {
    limit_bytes: u64,
    used_bytes: AtomicU64,
}

/// How much the next backup will need something, which decides how full the cache may be for it to be added.
#[derive(Clone, Copy)]
pub enum Need {
    /// They are small, and without them a dump that has shifted finds none of its bases.
    Landmarks,
    /// It has just changed, so it will probably change again.
    Likely,
    /// Only the rest of its file has. It leaves half the room to the others.
    Possible,
}

impl BaseCache {
    pub fn new(cache_folder: &Path, limit_bytes: Option<u64>, is_read_only: bool) -> Self {
        Self { folder: cache_folder.join("bases"), limit_bytes, is_read_only, room: OnceLock::new() }
    }

    fn path(&self, id: &ChunkId) -> PathBuf {
        self.folder.join(format!("{:016x}", id.prefix()))
    }

    pub fn has(&self, id: &ChunkId) -> bool {
        self.path(id).exists()
    }

    /// What `decode` refuses is removed.
    pub fn get<T>(&self, id: &ChunkId, decode: impl FnOnce(&[u8]) -> Option<T>) -> Option<T> {
        let file = File::open(self.path(id)).ok()?;
        let mut bytes = vec![0; file.metadata().ok()?.len().min(MAX_FILE_BYTES) as usize];
        let decoded = (&file).read_exact(&mut bytes).ok().and_then(|()| decode(&bytes));
        match decoded {
            Some(_) => drop(file.set_modified(SystemTime::now())),
            None => self.remove(id),
        }
        decoded
    }

    /// `encode` is called only if there is room, and the cache lacks `id`. A failure costs the next backup bytes.
    pub fn add(&self, id: &ChunkId, need: Need, encode: impl FnOnce() -> Option<Vec<u8>>) {
        if self.is_read_only {
            return;
        }
        let Room { limit_bytes, used_bytes } = self.room();
        let most_bytes = match need {
            Need::Landmarks => *limit_bytes,
            Need::Likely => limit_bytes - limit_bytes / 64,
            Need::Possible => limit_bytes / 2,
        };
        if used_bytes.load(Relaxed) >= most_bytes || self.has(id) {
            return;
        }
        let Some(bytes) = encode() else { return };
        used_bytes.fetch_add((bytes.len() as u64).next_multiple_of(BLOCK_BYTES), Relaxed);
        let file = File::options().write(true).create_new(true).mode(0o600).open(self.path(id));
        if file.is_ok_and(|mut file| file.write_all(&bytes).is_err()) {
            self.remove(id);
        }
    }

    pub fn remove(&self, id: &ChunkId) {
        let path = self.path(id);
        if !self.is_read_only
            && let Ok(found) = path.metadata()
            && fs::remove_file(path).is_ok()
            && let Some(room) = self.room.get()
        {
            let less = |used: u64| Some(used.saturating_sub(found.len().next_multiple_of(BLOCK_BYTES)));
            room.used_bytes.fetch_update(Relaxed, Relaxed, less).ok();
        }
    }

    /// Removes what is unused or over the limit, unless this backup has done so already.
    pub fn tidy(&self) {
        if !self.is_read_only && self.folder.exists() {
            self.room();
        }
    }

    fn room(&self) -> &Room {
        self.room.get_or_init(|| {
            let measured = self.measure();
            measured.inspect_err(|error| tracing::debug!(%error, "no bases are cached")).unwrap_or_default()
        })
    }

    fn measure(&self) -> io::Result<Room> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        let mut used_bytes = self.sweep(u64::MAX)?;
        let disk = rustix::fs::statvfs(&self.folder)?;
        let available = disk.f_bavail.saturating_mul(disk.f_frsize).saturating_add(used_bytes);
        let default = (available / SHARE_OF_FREE).min(MOST_DEFAULT_BYTES);
        let limit_bytes = self.limit_bytes.unwrap_or(default).min(available / 10 * 9);
        if used_bytes > limit_bytes {
            used_bytes = self.sweep(limit_bytes)?;
        }
        Ok(Room { limit_bytes, used_bytes: used_bytes.into() })
    }

    /// Returns the size of what it keeps.
    fn sweep(&self, most_bytes: u64) -> io::Result<u64> {
        let mut kept_bytes = 0;
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            // Another backup may have removed it.
            let Ok(found) = entry.metadata() else { continue };
            let bytes = found.size().next_multiple_of(BLOCK_BYTES);
            if found.modified()?.elapsed().is_ok_and(|age| age > UNUSED_FOR)
                || kept_bytes + bytes > most_bytes
            {
                fs::remove_file(entry.path()).ok();
            } else {
                kept_bytes += bytes;
            }
        }
        Ok(kept_bytes)
    }
}
