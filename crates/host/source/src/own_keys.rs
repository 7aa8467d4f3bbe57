//! Knows the files with Cairn's own keys wherever a walk meets them.
//!
//! A path alone wouldn't do, because a hard link, a bind mount, a volume's snapshot or a copy shows the same key under
//! another. All of those have the key's bytes, so a file of just its size is compared with it.

use std::{
    fs::File,
    io::Read,
    os::{fd::BorrowedFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
};

use rustix::fs::{CWD, FileType};

use crate::{
    credentials::ClusterCredentials,
    inspect::{self, Status},
    mounts::calls::timed,
};

/// A shorter file, such as one that was emptied, has no room for a key, and other files may well have the same bytes.
const SHORTEST_KEY_FILE: u64 = 48;
/// No larger file loads as a credential.
const LONGEST_KEY_FILE: u64 = 32 << 20;

#[derive(Default)]
pub struct OwnKeys {
    files: Vec<KeyFile>,
    /// The walk knows these as it reads them.
    pub credentials: ClusterCredentials,
}

struct KeyFile {
    path: PathBuf,
    /// `None` if no regular file is there.
    status: Option<Status>,
    /// `None` if it can't be read, or is too short to tell its copies by.
    bytes: Option<Vec<u8>>,
}

impl OwnKeys {
    /// The paths are absolute. A file that comes to be at one of them later counts too.
    pub fn at(paths: Vec<PathBuf>) -> Self {
        let look = |path: PathBuf| {
            let name = path.as_os_str().as_bytes();
            let status = Status::at(CWD, name, true).ok().filter(|it| it.file_type == FileType::RegularFile);
            let telling = status.filter(|it| (SHORTEST_KEY_FILE..=LONGEST_KEY_FILE).contains(&it.size));
            let bytes = telling.and_then(|status| read(CWD, name, true, status.size));
            KeyFile { path, status, bytes }
        };
        Self { files: paths.into_iter().map(look).collect(), credentials: ClusterCredentials::default() }
    }

    pub fn and(self, credentials: ClusterCredentials) -> Self {
        Self { credentials, ..self }
    }

    /// Whether Cairn itself reads a key from this path.
    pub fn are_kept_at(&self, path: &Path) -> bool {
        self.files.iter().any(|key| key.path == path)
    }

    pub(crate) fn digest(&self) -> u64 {
        let each = self
            .files
            .iter()
            .map(|key| (key.path.as_os_str().as_bytes(), key.status.map(|it| it.size), &key.bytes));
        crate::trust::volume::hash(Vec::from_iter(each))
    }

    /// Whether the file called `name` is one of them. `path` gives its path in the snapshot, and `location` leads to it from
    /// `directory`, through a symlink if it `follows` one.
    pub fn include(
        &self,
        (name, path): (&[u8], impl Fn() -> PathBuf),
        (directory, location, follows): (BorrowedFd, &[u8], bool),
        status: &Status,
    ) -> bool {
        let is_at = |key: &KeyFile| {
            key.path.file_name().is_some_and(|own| own.as_bytes() == name) && key.path == path()
        };
        let has_bytes_of = |key: &KeyFile| {
            let Some(own) = key.status.filter(|own| own.size == status.size) else { return false };
            match key
                .bytes
                .as_ref()
                .and_then(|own| Some(*own == read(directory, location, follows, status.size)?))
            {
                Some(is_equal) => is_equal,
                // A server may give many files one number, so the time must agree too.
                None => own.identity() == status.identity() && own.mtime() == status.mtime(),
            }
        };
        status.file_type == FileType::RegularFile
            && self.files.iter().any(|key| is_at(key) || has_bytes_of(key))
    }
}

/// Reads one byte more than `size`, so that a file which has grown matches nothing.
fn read(directory: BorrowedFd, name: &[u8], follows: bool, size: u64) -> Option<Vec<u8>> {
    let (file, mut bytes) = (File::from(inspect::open_file(directory, name, follows).ok()?), Vec::new());
    timed(|| file.take(size + 1).read_to_end(&mut bytes)).ok().map(|_| bytes)
}
