//! Finds SQLite databases and their logs, for backups, restores and undos alike. SQLite applies whatever log lies beside a
//! database, so they count as one file.
//!
//! Names find the candidates. Content decides only where a name can't: `work-journal` may be a log of `work`, or a database
//! with logs of its own. An encrypted database has no header, so it is known by its logs.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Read},
    os::fd::BorrowedFd,
};

use rustix::io::Errno;

use crate::inspect::{self, Status};

/// The database, and then its logs. A *part* is a place in this list.
pub const SUFFIXES: [&[u8]; 4] = [b"", b"-wal", b"-journal", b"-shm"];
pub const JOURNAL: usize = 2;
/// The last part, which SQLite can make anew. Those before it hold data.
pub const SHARED_MEMORY: usize = 3;
/// How each part that holds data begins, by SQLite's description of its formats.
const HEADERS: [&[u8]; SHARED_MEMORY] =
    [b"SQLite format 3\0", b"\x37\x7f\x06", b"\xd9\xd5\x05\xf9\x20\xa1\x63\xd7"];
/// Every size of a page is a multiple of this.
const PAGE_UNIT: u64 = 512;

/// The database of which `name` would be a log, and which part. Any other name is part 0 of itself.
pub fn split(name: &[u8]) -> (&[u8], usize) {
    let as_log = |part: usize| Some((name.strip_suffix(SUFFIXES[part]).filter(|it| !it.is_empty())?, part));
    (1..SUFFIXES.len()).find_map(as_log).unwrap_or((name, 0))
}

/// Like [`split`], but a database that is only named like a log is part 0 of itself.
pub fn split_in<'a>(folder: BorrowedFd, name: &'a [u8]) -> (&'a [u8], usize) {
    match split(name) {
        (_, 1..) if is_database(folder, name) => (name, 0),
        by_name => by_name,
    }
}

pub fn names_of(database: &[u8]) -> [Vec<u8>; 4] {
    SUFFIXES.map(|suffix| [database, suffix].concat())
}

/// The names of the databases of which any of these names may be a log with data. This reads nothing, and a database that is
/// named like a log is among them if its own log is. The folder need not have them.
pub fn with_logs_among<'a>(names: impl IntoIterator<Item = &'a [u8]>) -> BTreeSet<&'a [u8]> {
    let parts = names.into_iter().map(split);
    parts.filter(|(_, part)| (1..SHARED_MEMORY).contains(part)).map(|(database, _)| database).collect()
}

/// Whether all the names of its parts come before `name` in a listing.
pub fn ends_before(database: &[u8], name: &[u8]) -> bool {
    SUFFIXES.iter().all(|suffix| database.iter().chain(*suffix).lt(name))
}

/// Whether a file that begins with `start` has the header of this part.
pub fn has_header(part: usize, start: &[u8]) -> bool {
    HEADERS.get(part).is_some_and(|header| start.starts_with(header))
}

/// Whether the folder has a database of this name, or a log of one. What can't be read may be one.
pub fn is_database(folder: BorrowedFd, database: &[u8]) -> bool {
    (0..SHARED_MEMORY).any(|part| holds_data(folder, database, part))
}

/// The same for one part. Most other files are known by their size, without a read.
pub fn holds_data(folder: BorrowedFd, database: &[u8], part: usize) -> bool {
    let (Some(header), name) = (HEADERS.get(part), [database, SUFFIXES[part]].concat()) else { return false };
    let begins_so = || -> io::Result<bool> {
        let mut start = vec![0; header.len()];
        File::from(inspect::open_file(folder, &name, false)?).read_exact(&mut start)?;
        Ok(start == *header)
    };
    match status_of(folder, &name) {
        Ok(Some(found)) if found.file_type.is_file() && found.size >= header.len() as u64 => {
            (part > 0 || may_be_database(&found)) && begins_so().unwrap_or(true)
        }
        found => found.is_err(),
    }
}

pub fn may_be_database(file: &Status) -> bool {
    file.file_type.is_file() && has_whole_pages(file.size)
}

pub fn has_whole_pages(size: u64) -> bool {
    size > 0 && size.is_multiple_of(PAGE_UNIT)
}

/// What has the name of each part now. A folder is no part.
pub fn look_at(folder: BorrowedFd, database: &[u8]) -> Result<[Option<Status>; 4], Errno> {
    let mut parts = [None; 4];
    for (part, name) in parts.iter_mut().zip(names_of(database)) {
        *part = status_of(folder, &name)?.filter(|it| !it.file_type.is_dir());
    }
    Ok(parts)
}

/// `None` also for a name that the file system can't have.
fn status_of(folder: BorrowedFd, name: &[u8]) -> Result<Option<Status>, Errno> {
    match Status::fresh_at(folder, name, false) {
        Err(Errno::NOENT | Errno::NAMETOOLONG | Errno::INVAL | Errno::ILSEQ) => Ok(None),
        found => found.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::fd::AsFd};

    use super::*;

    #[test]
    fn names_find_each_database_that_has_a_log_with_data() {
        let names = ["a", "a-wal", "b", "b-shm", "c-journal", "c-journal-wal", "-wal"].map(str::as_bytes);
        assert_eq!(Vec::from_iter(with_logs_among(names)), ["a", "c", "c-journal"].map(str::as_bytes));
    }

    #[test]
    fn content_tells_a_log_from_a_database_that_is_named_like_one() {
        let place = tempfile::tempdir().unwrap();
        let write = |name: &str, start: &[u8]| {
            fs::write(place.path().join(name), [start, &[1; 512][start.len()..]].concat()).unwrap()
        };
        write("plain-journal", HEADERS[0]);
        write("encrypted-journal", b"salt");
        write("encrypted-journal-wal", HEADERS[1]);
        write("other-journal", HEADERS[JOURNAL]);
        let folder = File::open(place.path()).unwrap();
        let part_of = |name: &str| split_in(folder.as_fd(), name.as_bytes()).1;
        let names = ["plain-journal", "encrypted-journal", "encrypted-journal-wal", "other-journal"];
        assert_eq!(names.map(part_of), [0, 0, 1, JOURNAL]);
        let parts = look_at(folder.as_fd(), b"encrypted-journal").unwrap();
        assert_eq!(parts.map(|it| it.is_some()), [true, true, false, false]);
    }
}
