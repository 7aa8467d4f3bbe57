//! What the Cut stage knows for a whole pass.

use cairn_core::Level;
use cairn_format::{keys::HostKeys, tree::Extent};

use super::{base_cache::BaseCache, chunker::Chunker, days::Days};
use crate::{report::Report, store::ParentSnapshot};

/// A file of fewer mean chunks isn't patched: what it could save doesn't repay the longer restore.
const LEAST_CHUNKS: u64 = 8;

pub struct Cutter<'a> {
    pub keys: HostKeys,
    pub chunker: Chunker,
    /// The format level that hosts may write.
    pub level: Level,
    /// Without it no patches are made.
    pub bases: Option<&'a BaseCache>,
    pub days: Days,
    pub parent: &'a ParentSnapshot<'a>,
    pub report: &'a Report<'a>,
}

impl Cutter<'_> {
    pub fn may_have_patches(&self, file: &Extent) -> bool {
        file.node().is_some() && file.len >= LEAST_CHUNKS * self.chunker.mean_bytes() as u64
    }
}
