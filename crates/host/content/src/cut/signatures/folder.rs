//! The folder that holds each job's log, and the room that they share.

use std::{
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use cairn_core::SourceId;

use super::log::index_path;

/// Long enough for a monthly job that fails once.
const ABANDONED_AFTER: Duration = Duration::from_secs(62 * 24 * 3600);
/// How long a job has to show that it still runs, once another has begun from its snapshot.
const SUPERSEDED_AFTER: Duration = Duration::from_secs(3 * 24 * 3600);
/// Unless the user sets a limit, the logs take one in so many of the bytes that would be free without them.
const SHARE_OF_FREE: u64 = 10;
/// Enough for 700 GB of large files at the finest blocks, and for 2.7 TB at 512 bytes.
const MOST_DEFAULT_BYTES: u64 = 64 << 30;

fn folder_in(cache_folder: &Path) -> PathBuf {
    cache_folder.join("signatures")
}

pub fn log_path(cache_folder: &Path, source: SourceId) -> PathBuf {
    folder_in(cache_folder).join(source.to_string())
}

pub fn prepare(cache_folder: &Path) -> io::Result<()> {
    remove_cached_bases(cache_folder)?;
    DirBuilder::new().recursive(true).mode(0o700).create(folder_in(cache_folder))
}

/// Removes the signatures of every job.
pub fn erase(cache_folder: &Path) -> io::Result<()> {
    remove_cached_bases(cache_folder)?;
    remove_folder(&folder_in(cache_folder))
}

/// Version 0.2 kept whole chunks there.
fn remove_cached_bases(cache_folder: &Path) -> io::Result<()> {
    remove_folder(&cache_folder.join("bases"))
}

fn remove_folder(folder: &Path) -> io::Result<()> {
    fs::remove_dir_all(folder)
        .or_else(|cause| if cause.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(cause) })
}

pub fn remove_log(log: &Path) {
    fs::remove_file(log).and_then(|()| fs::remove_file(index_path(log))).ok();
}

/// Makes the log count as abandoned in a few days, unless its job runs again.
pub fn doubt_log(log: &Path) {
    let long_ago = SystemTime::now() - (ABANDONED_AFTER - SUPERSEDED_AFTER);
    File::open(index_path(log)).and_then(|index| index.set_modified(long_ago)).ok();
}

/// What the log at `own` may take, and what the others take. Those of jobs that no longer run are removed first.
pub fn room_for(own: &Path, limit_bytes: Option<u64>) -> io::Result<(u64, u64)> {
    let (mut own_bytes, mut other_bytes) = (0, 0);
    for entry in fs::read_dir(own.parent().expect("a log is inside a folder"))? {
        let path = entry?.path();
        // Another backup may have removed it.
        let Some(found) = path.metadata().ok().filter(|_| path.extension().is_none()) else { continue };
        // Every backup writes its index.
        let used = index_path(&path).metadata().as_ref().unwrap_or(&found).modified()?;
        if path == own {
            own_bytes = found.len();
        } else if used.elapsed().is_ok_and(|age| age > ABANDONED_AFTER) {
            remove_log(&path);
        } else {
            other_bytes += found.len();
        }
    }
    let disk = rustix::fs::statvfs(own)?;
    let available = disk.f_bavail.saturating_mul(disk.f_frsize).saturating_add(own_bytes + other_bytes);
    let default = (available / SHARE_OF_FREE).min(MOST_DEFAULT_BYTES);
    Ok((limit_bytes.unwrap_or(default).min(available / 10 * 9).saturating_sub(other_bytes), other_bytes))
}
