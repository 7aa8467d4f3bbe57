//! What a backup is told: the changed inodes, or why they aren't known.

use std::{fmt, path::PathBuf};

use serde::{Deserialize, Serialize};

pub type Inodes = roaring::RoaringTreemap;

/// No larger set is given. It takes two bytes for each inode, and the walk would be no slower than so many visits.
pub const MOST_INODES: u64 = 1 << 22;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    Journal,
    Scan,
    Search,
}

#[derive(Debug, Default)]
pub struct Changes {
    /// With `None`, every file must be looked at.
    pub found: Option<(Source, Inodes)>,
    /// The faster sources that gave no answer, the fastest first.
    pub passed_over: Vec<(Source, Why)>,
    /// What was read from the device.
    pub read_bytes: u64,
}

/// Why a source gave no answer. The service sends some of these, so only add variants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Why {
    OtherFileSystem,
    NoParent,
    /// The parent has no mark in this source.
    NoMark,
    OtherMount,
    ParentIsNewer,
    TooFewFiles,
    TooManyChanges,
    Feature(String),
    Failed(String),
    PrintsLost,
    NoService,
    NotFollowed,
    NoEvents(String),
    /// The service began to follow the volume too late, or has been restarted.
    LateStart,
    Overrun,
    FullTable,
    Unseen(String),
    /// The file says what the journal has missed.
    Missed(PathBuf),
    Untested(String),
}

impl Why {
    /// For `map_err`. The words say what was being done.
    pub(crate) fn cannot<E: fmt::Display>(what: &str) -> impl FnOnce(E) -> Self {
        move |cause| Self::Failed(format!("can't {what}: {cause}"))
    }

    pub(crate) fn damaged(what: &str) -> Self {
        Self::Failed(format!("{what} can't be understood"))
    }
}

impl Changes {
    /// Takes a source's answer, and returns whether there was one.
    pub(crate) fn take(&mut self, source: Source, answer: Result<Inodes, Why>) -> bool {
        match answer {
            Ok(inodes) => self.found = Some((source, inodes)),
            Err(why) => self.passed_over.push((source, why)),
        }
        self.found.is_some()
    }
}

impl fmt::Display for Source {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Self::Journal => "journal",
            Self::Scan => "scan",
            Self::Search => "search",
        })
    }
}

impl fmt::Display for Why {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::OtherFileSystem => write!(out, "the file system isn't ext4, XFS or Btrfs"),
            Self::NoParent => write!(out, "there is no earlier backup to compare with"),
            Self::NoMark => write!(out, "it wasn't available to the last backup"),
            Self::OtherMount => write!(out, "the volume has been mounted again"),
            Self::ParentIsNewer => write!(out, "the last backup ended after the volume's snapshot was made"),
            Self::TooFewFiles => write!(out, "the backup has too few of the volume's files"),
            Self::TooManyChanges => write!(out, "too many files have changed"),
            Self::Feature(which) => write!(out, "the file system has {which}"),
            Self::Failed(cause) => write!(out, "{cause}"),
            Self::PrintsLost => write!(out, "the cache has lost the earlier scan"),
            Self::NoService => write!(out, "cairn-writes.service doesn't answer"),
            Self::NotFollowed => write!(out, "the service doesn't follow this volume"),
            Self::NoEvents(cause) => write!(out, "this kernel can't trace every change: {cause}"),
            Self::LateStart => write!(out, "it doesn't reach back to before the last backup"),
            Self::Overrun => write!(out, "the kernel's trace has lost events"),
            Self::FullTable => write!(out, "it has run out of room since the last backup"),
            Self::Unseen(way) => write!(out, "it failed its test, by not showing {way}"),
            Self::Untested(cause) => write!(out, "it can't be tested on a loop device: {cause}"),
            Self::Missed(note) => write!(out, "the journal has missed a change, see {}", note.display()),
        }
    }
}

/// For example: `scan, 25 changed inodes (no journal: the kernel's trace has lost events)`.
impl fmt::Display for Changes {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match &self.found {
            Some((source, inodes)) if inodes.len() == 1 => write!(out, "{source}, 1 changed inode")?,
            Some((source, inodes)) => write!(out, "{source}, {} changed inodes", inodes.len())?,
            None => write!(out, "walk")?,
        }
        let reasons =
            Vec::from_iter(self.passed_over.iter().map(|(source, why)| format!("no {source}: {why}")));
        if reasons.is_empty() { Ok(()) } else { write!(out, " ({})", reasons.join("; ")) }
    }
}
