//! Reading many ranges of one object, with one request for each shard that they lie in.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use cairn_core::{Result, ensure};
use futures::future::try_join_all;

use super::{Objects, gather::Located};
use crate::{Ranges, erasure};

/// Parts of an object that have been read, by their offsets.
#[derive(Default)]
pub struct Scattered(BTreeMap<u32, Bytes>);

impl Scattered {
    /// `range` must be among what was asked for. It is copied only if it came in several parts.
    pub fn get(&self, range: Range<u32>) -> Bytes {
        let (mut parts, mut at) = (Vec::new(), range.start);
        while at < range.end {
            let (&start, bytes) = self.0.range(..=at).next_back().expect("the range was read");
            let part = bytes.slice((at - start) as usize..bytes.len().min((range.end - start) as usize));
            assert!(!part.is_empty(), "the range was read");
            at += part.len() as u32;
            parts.push(part);
        }
        if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() }
    }
}

impl Objects {
    pub(super) async fn read_scattered(&self, at: Located<'_>, ranges: &Ranges) -> Result<Scattered> {
        ensure!(!at.group.is_dissolved(), NotFound, "object {} has been collected", at.object.id);
        let (code, len) = (at.group.code(), at.object.len);
        let shard_len = erasure::shard_len(code, len);
        let mut by_slot: BTreeMap<u8, Vec<Range<u32>>> = BTreeMap::new();
        for (slot, part) in ranges.iter().flat_map(|range| erasure::locate(code, len, range)) {
            by_slot.entry(slot).or_default().push(part);
        }
        let is_suspect = |slot: u8| self.health.is_suspect(at.map, at.group.slots[usize::from(slot)].node);
        // To rebuild a range, the same range of k shards is read. Those bytes serve the other shards' readers too.
        // Nearly all of an object is read in that way from the start, so that a node that fails costs only one more shard.
        let shared: Ranges = if code.data > 1 && ranges.len() >= (len - len / 16) as usize {
            (0..shard_len).into()
        } else {
            by_slot
                .iter()
                .filter(|(slot, _)| is_suspect(**slot))
                .flat_map(|(_, parts)| parts.clone())
                .collect()
        };
        let mut reads = vec![(by_slot.keys().copied().collect::<Vec<_>>(), shared.clone())];
        reads.extend(
            by_slot.into_iter().map(|(slot, own)| (vec![slot], Ranges::from_iter(own).without(&shared))),
        );
        reads.retain(|(slots, ranges)| !slots.is_empty() && !ranges.is_empty());
        let gathered =
            try_join_all(reads.iter().map(|(slots, ranges)| self.gather(at, slots, ranges.clone()))).await?;
        let mut scattered = Scattered::default();
        for ((slots, ranges), shards) in reads.iter().zip(gathered) {
            for (&slot, mut bytes) in slots.iter().zip(shards) {
                let start = u32::from(slot) * shard_len;
                scattered
                    .0
                    .extend(ranges.iter().map(|range| (start + range.start, bytes.split_to(range.len()))));
            }
        }
        Ok(scattered)
    }
}
