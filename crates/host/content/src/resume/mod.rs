//! Lets a backup carry on where one that was stopped, killed or fenced had got to.
//!
//! A backup notes each small file and each section that it has read in a [`progress`] log, which its snapshot makes
//! obsolete. The next walks the tree as usual, and takes from there in place of reading. The log itself vouches for
//! nothing: a note counts only under the stamp that it was taken with, and once [`recall`] has found each of its
//! chunks in the cluster. See `journal/resuming.md`.

mod frames;
mod progress;
mod recall;

use std::ops::Range;

use cairn_core::envelope;
use cairn_format::tree::Extent;
use serde::Serialize;

pub use self::progress::Progress;
use self::{frames::Note, recall::Recalled};
use crate::store::{Inventory, ParentSnapshot};

/// What one pass takes from the log, and adds to it.
pub struct Resumption<'a> {
    progress: &'a Progress,
    recalled: Option<Recalled>,
}

/// Stands for one state of one file.
pub struct Version(Vec<u8>);

impl Version {
    /// `facts` must differ whenever the file's content, or the way to name its chunks, may.
    pub fn of(facts: &impl Serialize) -> Self {
        Self(envelope::encode(facts))
    }
}

impl<'a> Resumption<'a> {
    pub fn new<'p>(progress: &'a Progress, parent: &ParentSnapshot<'p>, inventory: &Inventory<'p>) -> Self {
        Self { progress, recalled: Recalled::of(progress, parent, inventory) }
    }

    /// What was read of this range before, and its checksum.
    pub fn recall(&self, version: &Version, range: &Range<u64>) -> Option<(Extent, u64)> {
        let Note { len, chunk, checksum, .. } = self.recalled.as_ref()?.find(&self.name(version, range))?;
        (len == range.end - range.start).then_some((Extent { len, chunk: Some(chunk) }, checksum))
    }

    /// Follows each read. Without a `version`, it only gives the log a chance to save its receipts.
    pub fn note(&self, version: Option<&Version>, range: &Range<u64>, read: Option<Extent>, checksum: u64) {
        // A stop cuts a section short.
        let chunk = read.filter(|read| read.len == range.end - range.start).and_then(|read| read.chunk);
        let note = |(version, chunk)| Note {
            name: self.name(version, range),
            len: range.end - range.start,
            chunk,
            checksum,
        };
        self.progress.add(version.zip(chunk).map(note));
    }

    fn name(&self, version: &Version, range: &Range<u64>) -> [u8; 16] {
        self.progress.hash(&[&version.0[..], &range.start.to_le_bytes(), &range.end.to_le_bytes()].concat())
    }
}
