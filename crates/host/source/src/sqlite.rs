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
/// Where a [placeholder](is_placeholder) leads. No file can be opened or made there.
const NOWHERE: &[u8] = b"/dev/null/cairn-has-not-finished-restoring-this";

/// The database of which `name` would be a log, and which part. Any other name is part 0 of itself.
pub fn split(name: &[u8]) -> (&[u8], usize) {
    let as_log = |part: usize| Some((name.strip_suffix(SUFFIXES[part]).filter(|it| !it.is_empty())?, part));
    (1..SUFFIXES.len()).find_map(as_log).unwrap_or((name, 0))
}

/// Like [`split`], but a database that is only named like a log is part 0 of itself. That takes proof, so a log that can't be
/// read stays a log.
pub fn split_in<'a>(folder: BorrowedFd, name: &'a [u8]) -> (&'a [u8], usize) {
    let is_proven = || {
        (0..SHARED_MEMORY).any(|part| probe(folder, name, part).unwrap_or(false))
            || is_placeholder(folder, name)
    };
    match split(name) {
        (_, 1..) if is_proven() => (name, 0),
        by_name => by_name,
    }
}

/// The same for a name of a list that may hold files which the folder lacks. One whose own log `is_listed` is a database too.
pub fn split_among<'a>(
    folder: Option<BorrowedFd>,
    name: &'a [u8],
    is_listed: impl Fn(&[u8]) -> bool,
) -> (&'a [u8], usize) {
    match split(name) {
        (_, 1..) if names_of(name)[1..].iter().any(|log| is_listed(log)) => (name, 0),
        by_name => folder.map_or(by_name, |folder| split_in(folder, name)),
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
    (0..SHARED_MEMORY).any(|part| holds_data(folder, database, part)) || is_placeholder(folder, database)
}

/// The same for one part. Most other files are known by their size, without a read.
pub fn holds_data(folder: BorrowedFd, database: &[u8], part: usize) -> bool {
    probe(folder, database, part).unwrap_or(true)
}

fn probe(folder: BorrowedFd, database: &[u8], part: usize) -> io::Result<bool> {
    let (Some(header), name) = (HEADERS.get(part), [database, SUFFIXES[part]].concat()) else {
        return Ok(false);
    };
    let may_be = |found: Status| match part {
        0 => may_be_database(&found),
        _ => found.file_type.is_file() && found.size >= header.len() as u64,
    };
    if !status_of(folder, &name)?.is_some_and(may_be) {
        return Ok(false);
    }
    let mut start = vec![0; header.len()];
    File::from(inspect::open_file(folder, &name, false)?).read_exact(&mut start)?;
    Ok(start == *header)
}

/// By its size alone, which is all that shows of an encrypted one.
pub fn may_be_database(file: &Status) -> bool {
    file.file_type.is_file() && has_whole_pages(file.size)
}

pub fn has_whole_pages(size: u64) -> bool {
    size > 0 && size.is_multiple_of(PAGE_UNIT)
}

/// Whether it is the symlink that has a database's name while a restore or an undo changes its parts. SQLite fails on that
/// before it looks at any log. It would apply the logs to a plain file, and discard them if the name were free.
pub fn is_placeholder(folder: BorrowedFd, name: &[u8]) -> bool {
    inspect::link_target(folder, name).is_ok_and(|target| target == NOWHERE)
}

/// Most other files are known by their status, without a call.
pub fn may_be_placeholder(file: &Status) -> bool {
    file.file_type.is_symlink() && file.size == NOWHERE.len() as u64
}

pub fn make_placeholder(folder: BorrowedFd, name: &[u8]) -> Result<(), Errno> {
    rustix::fs::symlinkat(NOWHERE, folder, name)
}

/// What has the name of each part now. A folder is no part, and nor is another database.
pub fn look_at(folder: BorrowedFd, database: &[u8]) -> Result<[Option<Status>; 4], Errno> {
    let mut parts = [None; 4];
    for (part, name) in names_of(database).iter().enumerate() {
        let is_part = |it: &Status| !it.file_type.is_dir() && (part == 0 || split_in(folder, name).1 == part);
        parts[part] = status_of(folder, name)?.filter(is_part);
    }
    Ok(parts)
}

/// `None` also for a name that the file system can't have.
pub fn status_of(folder: BorrowedFd, name: &[u8]) -> Result<Option<Status>, Errno> {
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
