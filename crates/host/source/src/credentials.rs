//! Knows a credential of the cluster by its content, under any name. Whoever may read a snapshot could otherwise take it from there.

use std::{
    fmt,
    fs::File,
    io::{self, Read},
    ops::RangeInclusive,
    os::fd::BorrowedFd,
    sync::Arc,
};

use crate::{
    inspect::{self, Status},
    mounts::calls::timed,
};

/// All that a credential has at its top level.
pub const SETTINGS: [&str; 7] = ["version", "name", "operator", "nodes", "checksum", "keys", "identity"];
/// Its certificates and keys take more than the least, and no larger file loads.
const SIZES: RangeInclusive<u64> = 800..=32 << 20;
/// Only an operator's credential with the keys of many hosts or snapshots is larger.
const USUAL_BYTES: u64 = 8 << 10;

/// The default knows none.
#[derive(Clone, Default)]
pub struct ClusterCredentials(Option<Arc<Judge>>);

type Judge = dyn Fn(&str) -> bool + Send + Sync;

impl ClusterCredentials {
    /// `judge` gets the whole text of each file that may be one.
    pub fn new(judge: impl Fn(&str) -> bool + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(judge)))
    }

    pub fn are_known(&self) -> bool {
        self.0.is_some()
    }

    pub fn may_include(&self, file: &Status) -> bool {
        self.are_known() && file.file_type.is_file() && SIZES.contains(&file.size)
    }

    /// Whether it has the size of most credentials, or the name of one.
    pub fn is_likely_one(&self, name: &[u8], file: &Status) -> bool {
        self.may_include(file) && (file.size <= USUAL_BYTES || name.windows(5).any(|it| it == b".toml"))
    }

    /// Whether a file with these bytes is one.
    pub fn include(&self, bytes: &[u8]) -> bool {
        let text = || str::from_utf8(bytes).ok().filter(|text| text.contains("private_key"));
        self.0.as_ref().is_some_and(|judge| {
            SIZES.contains(&(bytes.len() as u64))
                && may_begin_with(bytes)
                && text().is_some_and(|text| judge(text.trim_start_matches('\u{feff}')))
        })
    }

    /// The same for a file that is open at its start. Most are known by their first bytes.
    pub fn include_file(&self, mut file: impl Read) -> io::Result<bool> {
        let mut bytes = Vec::with_capacity(USUAL_BYTES as usize);
        file.by_ref().take(USUAL_BYTES).read_to_end(&mut bytes)?;
        if bytes.len() as u64 == USUAL_BYTES && may_begin_with(&bytes) {
            file.take(*SIZES.end()).read_to_end(&mut bytes)?;
        }
        Ok(self.include(&bytes))
    }

    /// The same for a name in a folder. A file that can't be read is none.
    pub fn include_name(&self, folder: BorrowedFd, name: &[u8]) -> bool {
        let read = || self.include_file(File::from(inspect::open_file(folder, name, false)?));
        self.are_known()
            && Status::at(folder, name, false).is_ok_and(|file| self.may_include(&file))
            && timed(read).unwrap_or(false)
    }
}

/// Whether the first line that is no comment has one of a credential's settings, or may come after `start`.
pub fn may_begin_with(start: &[u8]) -> bool {
    let start = start.strip_prefix("\u{feff}".as_bytes()).unwrap_or(start);
    let mut lines = start.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii_start);
    let first = lines.find(|line| !line.is_empty() && !line.starts_with(b"#"));
    first.is_none_or(|line| SETTINGS.iter().any(|name| line.starts_with(name.as_bytes())))
}

/// Ends the reading of a file before any of it is stored.
#[derive(Debug)]
pub struct IsCredential;

impl IsCredential {
    pub fn is(cause: &io::Error) -> bool {
        cause.get_ref().is_some_and(|inner| inner.is::<Self>())
    }
}

impl fmt::Display for IsCredential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("it is a credential of the cluster")
    }
}

impl std::error::Error for IsCredential {}
