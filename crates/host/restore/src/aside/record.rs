//! The names in a closed folder. Each is a letter, perhaps an outline, a dot, and the name that it concerns.

use std::os::fd::BorrowedFd;

use cairn_core::envelope::encode;
use cairn_source::inspect::Status;

use crate::names;

/// Tells a file from any other, and from itself after a write. It outlasts a rename and a restart.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Outline(u64);

impl Outline {
    pub fn of(file: &Status) -> Self {
        let time = file.mtime();
        Self::from(&(
            file.stamp.inode,
            file.file_type.as_raw_mode(),
            file.size,
            time.seconds,
            time.nanoseconds,
        ))
    }

    /// A folder changes as it is filled, so only its device and inode count.
    pub fn of_folder(identity: (u64, u64)) -> Self {
        Self::from(&identity)
    }

    fn from(fields: &impl serde::Serialize) -> Self {
        let hash = blake3::hash(&encode(fields));
        Self(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Reason {
    /// It is the old file, and the one with this outline has its name. Until they are swapped, it is that one itself.
    Replaced(Outline),
    Deleted,
    /// It is an SQLite log that has made way with its database, and that is kept beside that in the end.
    Kept,
    /// It is empty. This part of a database took a free name, and must leave before the others return.
    Added(Outline),
    /// It is empty. This part of a database was there before the restore.
    Seen(Outline),
}

pub struct Record {
    pub own_name: Vec<u8>,
    pub reason: Reason,
    /// Where the name that it concerns begins.
    start: usize,
}

pub fn name(reason: Reason, name: &[u8]) -> Vec<u8> {
    let prefix = match reason {
        Reason::Replaced(outline) => format!("r{:016x}.", outline.0),
        Reason::Added(outline) => format!("a{:016x}.", outline.0),
        Reason::Seen(outline) => format!("s{:016x}.", outline.0),
        Reason::Deleted => "d.".into(),
        Reason::Kept => "k.".into(),
    };
    [prefix.as_bytes(), name].concat()
}

impl Record {
    pub fn name(&self) -> &[u8] {
        &self.own_name[self.start..]
    }

    fn parse(own_name: &[u8]) -> Option<Self> {
        let start = own_name.iter().position(|&byte| byte == b'.')? + 1;
        let (letter, digits) = own_name[..start - 1].split_first()?;
        let outline = || Some(Outline(u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()?));
        let reason = match (letter, digits.len()) {
            (b'r', 16) => Reason::Replaced(outline()?),
            (b'a', 16) => Reason::Added(outline()?),
            (b's', 16) => Reason::Seen(outline()?),
            (b'd', 0) => Reason::Deleted,
            (b'k', 0) => Reason::Kept,
            _ => return None,
        };
        let record = Self { own_name: own_name.into(), reason, start };
        (!matches!(record.name(), b"" | b"." | b"..")).then_some(record)
    }
}

/// It passes over any other name, which so stays.
pub fn list(closed: BorrowedFd) -> rustix::io::Result<Vec<Record>> {
    let mut records = Vec::new();
    names::list(closed, |name, _| records.extend(Record::parse(name)))?;
    Ok(records)
}
