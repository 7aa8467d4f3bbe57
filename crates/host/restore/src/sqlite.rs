//! Knows an SQLite database and its logs. SQLite applies whatever log lies beside a database, so they count as one file.

use std::{
    fs::File,
    io::{self, Read},
    os::fd::BorrowedFd,
};

use cairn_core::{ErrorCode, ErrorKind, Result};
use cairn_format::tree::{Entry, Kind};
use cairn_snapshot::read::{SnapshotPath, Tree};
use cairn_source::inspect::{self, Status};
use futures::{StreamExt, TryStreamExt, stream};
use rustix::io::Errno;

/// The database, and then its logs.
pub const SUFFIXES: [&[u8]; 4] = [b"", b"-wal", b"-journal", b"-shm"];
pub const JOURNAL: usize = 2;
/// The place of the last, which SQLite can make anew.
pub const SHARED_MEMORY: usize = 3;
/// How each of the first three begins, by SQLite's description of its formats. The last holds no data.
const HEADERS: [&[u8]; 3] = [b"SQLite format 3\0", b"\x37\x7f\x06", b"\xd9\xd5\x05\xf9\x20\xa1\x63\xd7"];
/// Every size of a page is a multiple of this.
const PAGE_UNIT: u64 = 512;
const PATHS_AT_ONCE: usize = 64;

/// The name of the database that `name` would belong to, and its place among the [`SUFFIXES`].
pub fn split(name: &[u8]) -> (&[u8], usize) {
    let as_log = |part: usize| Some((name.strip_suffix(SUFFIXES[part]).filter(|it| !it.is_empty())?, part));
    (1..SUFFIXES.len()).find_map(as_log).unwrap_or((name, 0))
}

pub fn names_of(database: &[u8]) -> [Vec<u8>; 4] {
    SUFFIXES.map(|suffix| [database, suffix].concat())
}

/// Whether all the names of its parts come before `name` in a listing.
pub fn ends_before(database: &[u8], name: &[u8]) -> bool {
    SUFFIXES.iter().all(|suffix| database.iter().chain(*suffix).lt(name))
}

/// Whether the folder has a database of this name, or a log of one. What can't be read may be one.
pub fn is_database(folder: BorrowedFd, database: &[u8]) -> bool {
    (0..HEADERS.len()).any(|part| holds_data(folder, database, part))
}

/// The same for one part. Most other files are known by their size, without a read.
pub fn holds_data(folder: BorrowedFd, database: &[u8], part: usize) -> bool {
    let (Some(header), name) = (HEADERS.get(part), [database, SUFFIXES[part]].concat()) else { return false };
    let begins_so = || -> io::Result<bool> {
        let mut start = vec![0; header.len()];
        File::from(inspect::open_file(folder, &name, false)?).read_exact(&mut start)?;
        Ok(start == *header)
    };
    match Status::fresh_at(folder, &name, false) {
        Ok(found) if !found.file_type.is_file() || found.size < header.len() as u64 => false,
        Ok(found) => (part > 0 || may_be_database(&found)) && begins_so().unwrap_or(true),
        Err(errno) => !matches!(errno, Errno::NOENT | Errno::NAMETOOLONG | Errno::INVAL | Errno::ILSEQ),
    }
}

pub fn may_be_database(file: &Status) -> bool {
    file.file_type.is_file() && file.size > 0 && file.size.is_multiple_of(PAGE_UNIT)
}

/// The logs that a snapshot has beside the file at `path`, and without which SQLite would see other rows in it.
/// Only a log's header tells, since an encrypted database has none. A log that can't be read counts.
pub async fn saved_logs(tree: &Tree, path: &SnapshotPath) -> Result<Vec<SnapshotPath>> {
    let Some(name) = path.components().last() else { return Ok(Vec::new()) };
    let mut logs = Vec::new();
    for part in 1..SHARED_MEMORY {
        let log = path.parent().join(&[name, SUFFIXES[part]].concat());
        let begins_so = async {
            Result::<bool>::Ok(match tree.resolve(&log).await?.pop() {
                Some(file @ Entry { kind: Kind::File(_), .. }) => {
                    tree.start_of(log.parent(), file).await?.starts_with(HEADERS[part])
                }
                _ => false,
            })
        };
        let is_log = match begins_so.await {
            Err(error) if error.code == ErrorCode::NoSuchPath => false,
            Err(error) if error.is(ErrorKind::Corrupt) || error.is(ErrorKind::NotFound) => true,
            answer => answer?,
        };
        logs.extend(is_log.then_some(log));
    }
    let is_file = !logs.is_empty() && matches!(tree.kind_at(path).await, Ok(Some(Kind::File(_))) | Err(_));
    Ok(if is_file { logs } else { Vec::new() })
}

/// The `paths`, and the [saved logs](saved_logs) of the databases among them.
pub async fn with_saved_logs(tree: &Tree, paths: &[SnapshotPath]) -> Result<Vec<SnapshotPath>> {
    let lookups = Vec::from_iter(paths.iter().map(|path| saved_logs(tree, path)));
    let mut logs: Vec<_> = stream::iter(lookups).buffered(PATHS_AT_ONCE).try_concat().await?;
    logs.retain(|log| !paths.contains(log));
    Ok([paths, &logs].concat())
}
