//! The parts of a shard or object that one read wants.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A set of byte offsets, as ranges that are in order and neither touch nor are empty. The bytes that are read for
/// it lie back to back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(u32, u32)>", into = "Vec<(u32, u32)>")]
pub struct Ranges(Vec<Range<u32>>);

impl FromIterator<Range<u32>> for Ranges {
    /// The union of any ranges.
    fn from_iter<I: IntoIterator<Item = Range<u32>>>(ranges: I) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|later, earlier| {
            let touches = later.start <= earlier.end;
            if touches {
                earlier.end = earlier.end.max(later.end);
            }
            touches
        });
        Self(ranges)
    }
}

impl From<Range<u32>> for Ranges {
    fn from(range: Range<u32>) -> Self {
        Self::from_iter([range])
    }
}

impl From<Vec<(u32, u32)>> for Ranges {
    fn from(pairs: Vec<(u32, u32)>) -> Self {
        pairs.into_iter().map(|(start, end)| start..end).collect()
    }
}

impl From<Ranges> for Vec<(u32, u32)> {
    fn from(ranges: Ranges) -> Self {
        ranges.iter().map(|range| (range.start, range.end)).collect()
    }
}

impl Ranges {
    pub fn iter(&self) -> impl Iterator<Item = Range<u32>> {
        self.0.iter().cloned()
    }

    /// How many bytes there are, without the gaps.
    pub fn len(&self) -> usize {
        self.0.iter().map(ExactSizeIterator::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// From the first byte to the last, with the gaps.
    pub fn span(&self) -> Range<u32> {
        self.0.first().zip(self.0.last()).map_or(0..0, |(first, last)| first.start..last.end)
    }

    pub fn within(&self, bounds: Range<u32>) -> Self {
        self.iter().map(|range| range.start.max(bounds.start)..range.end.min(bounds.end)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::{collection::vec, proptest};

    use super::*;

    proptest! {
        #[test]
        fn ranges_behave_as_sets_of_offsets(pairs in vec((0u32..60, 0u32..60), 0..5)) {
            let set: BTreeSet<_> = pairs.iter().flat_map(|&(start, end)| start..end).collect();
            let ranges = Ranges::from(pairs);
            assert!(ranges.iter().flatten().eq(set.iter().copied()) && ranges.len() == set.len());
            assert!(ranges.0.windows(2).all(|pair| pair[0].end < pair[1].start));
            assert!(ranges.within(20..40).iter().flatten().eq(set.range(20..40).copied()));
        }
    }
}
