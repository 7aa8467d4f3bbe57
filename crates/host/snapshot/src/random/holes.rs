//! Where a file's holes are, and how much room it takes without them.

use std::ops::Range;

use cairn_core::Result;
use cairn_format::tree::{Content, Entry, Extent, Region};

use super::{RandomReader, lists::Piece};

const BLOCK_BYTES: u64 = 512;
/// Holes are told in whole blocks of this size, as by a file system. QEMU and tar round others, and so lose data.
const HOLE_BLOCK_BYTES: u64 = 4096;
/// Counting the holes of a shorter file isn't worth a read for each `stat`.
const COUNTED_BYTES: u64 = 1 << 20;
/// The most tree chunks that one level of a count reads. That covers some 500 MB of data.
const COUNTED_NODES: usize = 256;

/// Whether [`RandomReader::blocks`] has anything to read.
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

impl RandomReader {
    /// The entry's `st_blocks`. Damage is left for a read to report.
    pub async fn blocks(&self, entry: &Entry) -> u64 {
        let Some(file) = entry.kind.extent().filter(|_| needs_counting(entry)) else {
            return estimated_blocks(entry);
        };
        let mut level = vec![Piece::whole(file)];
        while level.iter().filter_map(|piece| piece.region.node()).count() <= COUNTED_NODES
            && self.descend(&mut level, 0..file.len).await == Ok(true)
        {}
        blocks_of(&Vec::from_iter(level.into_iter().map(|piece| piece.region)))
    }

    /// The first offset in `range` that is in a hole, or else that is in data. The range lies within the file. A block
    /// with any data in it is all data.
    pub async fn seek(&self, content: &Content, range: Range<u64>, wants_hole: bool) -> Result<Option<u64>> {
        if range.is_empty() {
            return Ok(None);
        }
        let Some(file) = content.extent() else { return Ok((!wants_hole).then_some(range.start)) };
        let down = |offset: u64| offset - offset % HOLE_BLOCK_BYTES;
        let up = |offset: u64| {
            offset.checked_next_multiple_of(HOLE_BLOCK_BYTES).unwrap_or(u64::MAX).min(content.size())
        };
        let mut rest = down(range.start)..up(range.end);
        while let Some(found) = self.seek_byte(file, rest.clone(), wants_hole).await? {
            if !wants_hole {
                return Ok(Some(range.start.max(down(found))));
            }
            let block = up(found);
            match self.seek_byte(file, block..up(block.saturating_add(1)), false).await? {
                Some(data) => rest.start = data,
                None => return Ok((block < range.end).then_some(range.start.max(block))),
            }
        }
        Ok(None)
    }

    pub(super) async fn seek_byte(
        &self,
        file: Extent,
        range: Range<u64>,
        wants_hole: bool,
    ) -> Result<Option<u64>> {
        if range.is_empty() {
            return Ok(None);
        }
        // The next piece is last.
        let mut ahead = vec![Piece::whole(file)];
        while let Some(piece) = ahead.pop() {
            let Some(list) = self.list(&piece.region) else {
                if piece.region.chunk.is_none() == wants_hole {
                    return Ok(Some(range.start.max(piece.start)));
                }
                continue;
            };
            let parts = Vec::from_iter(list.await?.within(piece.start, range.clone()));
            if wants_hole {
                // The next hole may be far off, so the lists on the way are read together.
                parts.iter().for_each(|part| drop(self.list(&part.region)));
            }
            ahead.extend(parts.into_iter().rev());
        }
        Ok(None)
    }
}
