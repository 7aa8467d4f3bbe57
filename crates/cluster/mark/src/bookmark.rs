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
const FRAME: Envelope = Envelope { name: "bookmark", magic: *b"CBMK", version: 9 };
const PREFIX: &str = "bookmark-";
const OF: &str = "-of-";
/// An empty file that is there from the start of a round to its end.
const UNFINISHED: &str = "bookmark-unfinished";
/// An empty file, whose name ends with the last run that has ended a round.
const ENDED_BY: &str = "bookmark-ended-by-";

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

    /// Of the node's own bookmark, or of its copy of another worker's.
    fn name_for(self, worker: Option<NodeId>) -> String {
        worker.map_or(self.file_name(), |node| format!("{}{OF}{}", self.file_name(), node.0))
    }

    fn of_file(name: &str) -> Option<(Self, Option<NodeId>)> {
        let (name, worker) = match name.split_once(OF) {
            Some((name, node)) => (name, Some(NodeId(node.parse().ok()?))),
            None => (name, None),
        };
        let (run, step) = name.strip_prefix(PREFIX)?.split_once('-')?;
        Some((Self { run: WriterId(run.parse().ok()?), step: step.parse().ok()? }, worker))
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
    /// The other workers' bookmarks that it has as their deputy.
    #[serde(default)]
    pub copies: Vec<(BookmarkId, NodeId)>,
    /// The last run that it has heard end a round.
    #[serde(default)]
    pub ended_by: Option<WriterId>,
}

/// Every method waits for the disk.
#[derive(Clone)]
pub struct Bookmarks(Arc<dyn Disk>);

impl Bookmarks {
    /// Removes all else from `scratch`. A failure mustn't keep the node from serving its shards.
    pub fn open(scratch: Arc<dyn Disk>) -> Result<Self> {
        let is_left_over = |name: &&String| {
            *name != UNFINISHED && !name.starts_with(ENDED_BY) && BookmarkId::of_file(name).is_none()
        };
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
        let mut kept =
            Kept { was_interrupted: names.iter().any(|name| name == UNFINISHED), ..Kept::default() };
        kept.ended_by =
            names.iter().filter_map(|name| name.strip_prefix(ENDED_BY)?.parse().ok()).max().map(WriterId);
        for (id, worker) in names.iter().filter_map(|name| BookmarkId::of_file(name)) {
            match (self.read(id, worker), worker) {
                (Ok((label, _)), None) => kept.labels.push(label),
                (Ok(_), Some(node)) => kept.copies.push((id, node)),
                (Err(_), _) => {}
            }
        }
        kept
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

    pub fn note_end(&self, run: WriterId) -> Result<()> {
        let name = format!("{ENDED_BY}{}", run.0);
        let mut outdated = self.0.list()?;
        outdated.retain(|old| old == UNFINISHED || old.starts_with(ENDED_BY) && *old != name);
        self.0.open_or_create(&name)?;
        outdated.iter().try_for_each(|old| self.0.remove(old))?;
        Ok(self.0.sync_dir()?)
    }

    pub fn retain(&self, is_wanted: impl Fn(BookmarkId) -> bool) -> Result<()> {
        let mut names = self.0.list()?;
        names.retain(|name| BookmarkId::of_file(name).is_some_and(|(id, _)| !is_wanted(id)));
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
            Ok(frames.file.sync()?)
        })();
        self.end_draft(&name, written)
    }

    /// Up to `len` bytes of the node's own file.
    pub fn part(&self, id: BookmarkId, offset: u64, len: usize) -> Result<Vec<u8>> {
        let file = self.0.open(&id.file_name())?;
        let mut part = vec![0; file.size()?.saturating_sub(offset).min(len as u64) as usize];
        file.read_at(&mut part, offset)?;
        Ok(part)
    }

    pub fn write_copy(&self, id: BookmarkId, worker: NodeId, offset: u64, part: &[u8]) -> Result<()> {
        let draft = format!("{}.new", id.name_for(Some(worker)));
        Ok(self.0.open_or_create(&draft)?.write_at(part, offset)?)
    }

    /// Gives a copy its name if all its parts were `written`, and else removes it.
    pub fn end_copy(&self, id: BookmarkId, worker: NodeId, written: Result<()>) -> Result<()> {
        let name = id.name_for(Some(worker));
        self.end_draft(&name, written.and_then(|()| Ok(self.0.open(&format!("{name}.new"))?.sync()?)))
    }

    fn end_draft(&self, name: &str, synced: Result<()>) -> Result<()> {
        let draft = format!("{name}.new");
        let named = synced.and_then(|()| Ok(self.0.rename(&draft, name).and_then(|()| self.0.sync_dir())?));
        if named.is_err() {
            // If this fails too, the next start clears it.
            let _ = self.0.remove(&draft);
        }
        named
    }

    /// The node's own bookmark, or its copy of another `worker`'s.
    pub fn read(&self, id: BookmarkId, worker: Option<NodeId>) -> Result<(Label, Frames)> {
        let mut frames = Frames { file: self.0.open(&id.name_for(worker))?, id, offset: 0 };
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
