//! How much of each pack is needed.

use cairn_core::{ObjectId, Result, envelope};
use cairn_mark::{Frames, Saved};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub pack: ObjectId,
    pub len: u32,
    /// Of all its chunks, with their rows in the header.
    pub listed_bytes: u64,
    /// Of the marked chunks for which it holds the copy to keep.
    pub kept_bytes: u64,
    /// Of those among them that the newest snapshot of some series needs.
    pub current_bytes: u64,
    /// Whether it holds a chunk that isn't marked. A second copy of a marked one is only waste.
    pub has_garbage: bool,
    /// Whether it holds a copy of a marked tree.
    pub has_trees: bool,
}

impl Usage {
    pub fn new(pack: ObjectId, len: u32) -> Self {
        Self {
            pack,
            len,
            listed_bytes: 0,
            kept_bytes: 0,
            current_bytes: 0,
            has_garbage: false,
            has_trees: false,
        }
    }

    /// Gives the live chunks their share of the pack's header.
    pub fn live_bytes(&self) -> u64 {
        let len = u128::from(self.len);
        (len * u128::from(self.kept_bytes)).div_ceil(self.listed_bytes.max(1).into()) as u64
    }
}

#[derive(Default)]
pub struct Usages(pub FxHashMap<ObjectId, Usage>);

impl Usages {
    pub fn add(&mut self, parts: Vec<Usage>) {
        for part in parts {
            let sum = self.0.entry(part.pack).or_insert(Usage::new(part.pack, part.len));
            sum.listed_bytes += part.listed_bytes;
            sum.kept_bytes += part.kept_bytes;
            sum.current_bytes += part.current_bytes;
            sum.has_garbage |= part.has_garbage;
            sum.has_trees |= part.has_trees;
        }
    }
}

impl Saved for Usages {
    fn save(&mut self, frames: &mut Frames) -> Result<()> {
        frames.write(&envelope::encode(&Vec::from_iter(self.0.values())))
    }

    fn load(&mut self, frames: &mut Frames) -> Result<()> {
        self.add(envelope::decode(&frames.read()?, "a bookmark's tally")?);
        Ok(())
    }
}
