//! Where a file's holes are, and how much room it takes without them.

use cairn_core::Result;
use cairn_format::tree::{Content, Entry, Region};
use futures::future::try_join_all;

use super::browser::Browser;

const BLOCK_BYTES: u64 = 512;
/// Counting the holes of a shorter file isn't worth a read for each `stat`.
const COUNTED_BYTES: u64 = 1 << 20;
/// The most tree chunks that one level of a count reads. That covers some 500 MB of data.
const COUNTED_NODES: usize = 256;

/// Whether [`Browser::blocks`] has anything to read.
pub fn needs_counting(entry: &Entry) -> bool {
    entry.kind.extent().is_some_and(|extent| extent.node().is_some() && extent.len > COUNTED_BYTES)
}

/// The entry's `st_blocks`, as far as the entry itself tells.
pub fn estimated_blocks(entry: &Entry) -> u64 {
    entry.kind.extent().map_or(entry.size().div_ceil(BLOCK_BYTES), |extent| blocks_of(&[extent.into()]))
}

/// A tree chunk that wasn't read may hide holes. It counts as a little less than data, since `cp` and `tar` look for
/// holes only in a file that takes less room than its size.
fn blocks_of(extents: &[Region]) -> u64 {
    let bytes: u64 = extents.iter().filter(|extent| extent.chunk.is_some()).map(|extent| extent.len).sum();
    if extents.iter().any(|extent| extent.node().is_some()) {
        (bytes / BLOCK_BYTES).saturating_sub(1).max(1)
    } else {
        bytes.div_ceil(BLOCK_BYTES)
    }
}

impl Browser {
    /// The entry's `st_blocks`. Damage is left for a read to report.
    pub async fn blocks(&self, entry: &Entry) -> u64 {
        let Some(file) = entry.kind.extent().filter(|_| needs_counting(entry)) else {
            return estimated_blocks(entry);
        };
        let mut level = vec![Region::from(file)];
        while (1..=COUNTED_NODES).contains(&level.iter().filter_map(Region::node).count())
            && let Ok(below) = try_join_all(level.iter().map(|extent| self.parts(extent))).await
        {
            level = below.concat();
        }
        blocks_of(&level)
    }

    /// The first offset from `from` on that is in a hole, or else that is in data. The file's end counts as a hole.
    pub async fn seek(&self, content: &Content, from: u64, wants_hole: bool) -> Result<Option<u64>> {
        if from >= content.size() {
            return Ok(None);
        }
        let Some(file) = content.extent() else {
            return Ok(Some(if wants_hole { content.size() } else { from }));
        };
        // Each extent comes with its end in the file. The next is last.
        let mut ahead = vec![(file.len, Region::from(file))];
        while let Some((mut end, extent)) = ahead.pop() {
            if extent.node().is_none() {
                if extent.chunk.is_none() == wants_hole {
                    return Ok(Some(from.max(end - extent.len)));
                }
                continue;
            }
            for part in self.parts(&extent).await?.into_iter().rev() {
                let start = end - part.len;
                if end > from {
                    // The next hole may be far off, so the nodes on the way are read together.
                    part.node().filter(|_| wants_hole).into_iter().for_each(|node| drop(self.node(node)));
                    ahead.push((end, part));
                }
                end = start;
            }
        }
        Ok(wants_hole.then_some(file.len))
    }

    /// A hole or a data chunk is its own only part.
    async fn parts(&self, extent: &Region) -> Result<Vec<Region>> {
        match extent.node() {
            Some(node) => extent.parts(&self.node(node).await?),
            None => Ok(vec![extent.clone()]),
        }
    }
}
