//! One range's entries of a segment that spreads few entries over many ranges. They are kept in RAM.

use cairn_core::{IdRange, Place, SegmentRef};

use super::filter::Filter;
use crate::{messages::Item, segment::Key};

/// A segment that spans fewer than two to this power ranges has few enough servers to be read by each.
pub(crate) const SHARED_BITS: u8 = 3;
/// With more entries than this to a range, a segment spans under 128 ranges, and each part is worth a file.
const MAX_ENTRIES: u32 = 4096;
/// A server has 8 to 32 ranges. With fewer entries than this in each, its share isn't worth a request of its own.
const FEWEST_PREFETCHED: u32 = 16;

/// The entries that a gathered segment has for each range of this size, if many ranges share it.
fn shared_entries(segment: &SegmentRef, range: IdRange) -> Option<u32> {
    let span_bits = range.bits.saturating_sub(segment.range.bits);
    (segment.level > 0 && span_bits >= SHARED_BITS).then_some(segment.entries >> span_bits)
}

/// Whether the server of `range` keeps its part of this segment as a [`Slice`], and not as a table.
pub(super) fn is_sliced(segment: &SegmentRef, range: IdRange) -> bool {
    shared_entries(segment, range).is_some_and(|entries| entries <= MAX_ENTRIES)
}

/// Whether the server of `range` fetches this segment only when it needs to. So a small backup costs nothing at the
/// servers that nobody asks.
pub(super) fn is_on_demand(segment: &SegmentRef, range: IdRange) -> bool {
    segment.level == 0 || shared_entries(segment, range).is_some_and(|entries| entries < FEWEST_PREFETCHED)
}

pub(super) struct Slice {
    filter: Filter,
    items: Box<[Item]>,
}

impl Slice {
    /// The items must be sorted.
    pub fn new(items: &[Item]) -> Self {
        let mut filter = Filter::sized_for(items.len());
        items.iter().for_each(|(key, _)| filter.insert(Key::from_be_bytes(*key)));
        Self { filter, items: items.into() }
    }

    pub fn places_of(&self, key: Key) -> impl Iterator<Item = Place> {
        let items = if self.filter.block(key).may_hold(key) { &self.items[..] } else { &[] };
        let key = key.to_be_bytes();
        let from_first = &items[items.partition_point(|(other, _)| *other < key)..];
        from_first.iter().take_while(move |(other, _)| *other == key).map(|&(_, place)| place)
    }
}
