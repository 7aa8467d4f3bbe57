//! A share on its node's disk, where it outlives the process.
//!
//! A bookmark is a file of frames: its label, a part of the coordinator's notes, and then each set. Every frame
//! has a checksum and says where it belongs, and every set has an end frame. So a file that is torn, rotten or
//! cut short is an error, and never a share with fewer marks.

use std::{sync::Arc, time::Duration};

use cairn_core::{
    LedgerId, NodeId, Result, Timestamp, WriterId, ensure,
    envelope::{self, Envelope},
    error,
};
use cairn_env::{Disk, File};
use serde::{Deserialize, Serialize};

/// Raise the version whenever a set, a record or the coordinator's notes change. The round then starts over.
const FRAME: Envelope = Envelope { name: "bookmark", magic: *b"CBMK", version: 8 };
const PREFIX: &str = "bookmark-";
/// An empty file that is there from the start of a round to its end.
const UNFINISHED: &str = "bookmark-unfinished";

/// It never recurs, so an old disk can't pass off an earlier share as a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BookmarkId {
    pub run: WriterId,
    pub step: u64,
}

impl BookmarkId {
    pub(crate) fn file_name(self) -> String {
        format!("{PREFIX}{}-{}", self.run.0, self.step)
    }

    fn of_file(name: &str) -> Option<Self> {
        let (run, step) = name.strip_prefix(PREFIX)?.split_once('-')?;
        Some(Self { run: WriterId(run.parse().ok()?), step: step.parse().ok()? })
    }

    /// Binds a frame to its place in one file.
    fn stamp(self, offset: u64) -> [u8; 24] {
        zerocopy::transmute!([self.run.0, self.step, offset].map(u64::to_le_bytes))
    }
}

/// The same on every worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub id: BookmarkId,
    pub ledger: LedgerId,
    pub workers: Vec<NodeId>,
    pub range_bits: u8,
    /// How long the round has worked, and when this was taken. They only decide how long to wait for a worker.
    pub worked: Duration,
    pub taken: Timestamp,
}

/// What a node has kept of earlier runs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Kept {
    pub labels: Vec<Label>,
    /// Whether it saw a round begin and not end.
    pub was_interrupted: bool,
}

/// Every method waits for the disk.
#[derive(Clone)]
pub struct Bookmarks(Arc<dyn Disk>);

impl Bookmarks {
    /// Removes all else from `scratch`. A failure mustn't keep the node from serving its shards.
    pub fn open(scratch: Arc<dyn Disk>) -> Result<Self> {
        let is_left_over = |name: &&String| *name != UNFINISHED && BookmarkId::of_file(name).is_none();
        let clear =
            |names: Vec<String>| names.iter().filter(is_left_over).try_for_each(|name| scratch.remove(name));
        if let Err(error) = scratch.list().and_then(clear) {
            tracing::warn!(%error, "can't clear the folder of marks");
        }
        Ok(Self(scratch))
    }

    /// A bookmark whose label can't be read counts as absent.
    pub fn kept(&self) -> Kept {
        let names = self.0.list().unwrap_or_default();
        let ids = names.iter().filter_map(|name| BookmarkId::of_file(name));
        Kept {
            labels: ids.filter_map(|id| Some(self.read(id).ok()?.0)).collect(),
            was_interrupted: names.iter().any(|name| name == UNFINISHED),
        }
    }

    pub fn note_unfinished(&self, is_unfinished: bool) -> Result<()> {
        if is_unfinished {
            self.0.open_or_create(UNFINISHED)?;
            self.0.sync_dir()?;
        } else {
            self.0.remove(UNFINISHED)?;
        }
        Ok(())
    }

    pub fn retain(&self, is_wanted: impl Fn(BookmarkId) -> bool) -> Result<()> {
        let mut names = self.0.list()?;
        names.retain(|name| BookmarkId::of_file(name).is_some_and(|id| !is_wanted(id)));
        Ok(names.iter().try_for_each(|name| self.0.remove(name))?)
    }

    /// The file gets its name only once it is whole and durable.
    pub fn write(&self, label: &Label, fill: impl FnOnce(&mut Frames) -> Result<()>) -> Result<()> {
        let (id, name) = (label.id, label.id.file_name());
        let draft = format!("{name}.new");
        let written = (|| {
            let mut frames = Frames { file: self.0.open_or_create(&draft)?, id, offset: 0 };
            frames.write(&envelope::encode(label))?;
            fill(&mut frames)?;
            frames.file.sync()?;
            self.0.rename(&draft, &name)?;
            Ok(self.0.sync_dir()?)
        })();
        if written.is_err() {
            // If this fails too, the next start clears it.
            let _ = self.0.remove(&draft);
        }
        written
    }

    pub fn read(&self, id: BookmarkId) -> Result<(Label, Frames)> {
        let mut frames = Frames { file: self.0.open(&id.file_name())?, id, offset: 0 };
        Ok((envelope::decode(&frames.read()?, FRAME.name)?, frames))
    }
}

/// A bookmark that is being written or read, from front to back.
pub struct Frames {
    file: Arc<dyn File>,
    id: BookmarkId,
    offset: u64,
}

impl Frames {
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let frame = FRAME.wrap(&[&self.id.stamp(self.offset), bytes].concat());
        for part in [&(frame.len() as u64).to_le_bytes()[..], &frame] {
            self.file.write_at(part, self.offset)?;
            self.offset += part.len() as u64;
        }
        Ok(())
    }

    pub fn read(&mut self) -> Result<Vec<u8>> {
        let (mut len, start) = ([0; size_of::<u64>()], self.offset + size_of::<u64>() as u64);
        self.file.read_at(&mut len, self.offset)?;
        let len = u64::from_le_bytes(len);
        ensure!(len <= self.file.size()?.saturating_sub(start), Corrupt, "a bookmark is cut short");
        let mut frame = vec![0; len as usize];
        self.file.read_at(&mut frame, start)?;
        // The label has passed as this version's, so another version here is damage too.
        let body = FRAME.open(&frame).map_err(|cause| error!(Corrupt, "{}", cause.message))?;
        let bytes = body.strip_prefix(&self.id.stamp(self.offset));
        self.offset = start + len;
        Ok(bytes.ok_or_else(|| error!(Corrupt, "a bookmark has a frame out of place"))?.to_vec())
    }
}
