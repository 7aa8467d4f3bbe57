//! Turns the places of wanted chunks into few reads.

use std::ops::Range;

use cairn_core::{ObjectRef, Place};

/// A request costs about as much as carrying this many unwanted bytes.
pub const MAX_GAP_BYTES: u32 = 16 << 10;
/// Chunks are decoded once their whole read has arrived, so longer reads would leave cores idle.
const MAX_READ_BYTES: u32 = 2 << 20;

/// One range of a pack, and the chunks in it.
#[derive(Debug, PartialEq, Eq)]
pub struct Read {
    pub pack: ObjectRef,
    pub range: Range<u32>,
    /// Each chunk's place, and the caller's number for it.
    pub chunks: Vec<(Place, usize)>,
}

impl Read {
    pub fn single(place: Place, number: usize) -> Self {
        Self { pack: place.pack, range: place.range(), chunks: vec![(place, number)] }
    }

    fn can_take(&self, place: &Place) -> bool {
        place.pack == self.pack
            && place.offset.saturating_sub(self.range.end) <= MAX_GAP_BYTES
            && place.range().end - self.range.start <= MAX_READ_BYTES
    }
}

/// Covers every chunk once, joining neighbours in a pack.
pub fn merge(mut chunks: Vec<(Place, usize)>) -> Vec<Read> {
    chunks.sort_unstable();
    let mut reads: Vec<Read> = Vec::new();
    for (place, number) in chunks {
        match reads.last_mut() {
            Some(read) if read.can_take(&place) => {
                read.range.end = read.range.end.max(place.range().end);
                read.chunks.push((place, number));
            }
            _ => reads.push(Read::single(place, number)),
        }
    }
    reads
}

#[cfg(test)]
mod tests {
    use cairn_core::{GroupId, ObjectId};
    use proptest::{collection::vec, proptest};

    use super::*;

    fn merged(places: impl IntoIterator<Item = (u64, u32, u32)>) -> Vec<Read> {
        let pack = |id| ObjectRef { id: ObjectId(id), group: GroupId(0), len: 9 << 20 };
        merge(
            places
                .into_iter()
                .map(|(id, offset, len)| Place { pack: pack(id), offset, len })
                .zip(0..)
                .collect(),
        )
    }

    #[test]
    fn neighbours_share_a_read_and_strangers_do_not() {
        let far = 300 + MAX_GAP_BYTES + 1;
        let reads = merged([(1, 200, 100), (2, 100, 100), (1, 0, 100), (1, far, 10)]);
        let ranges: Vec<_> = reads.into_iter().map(|read| (read.pack.id.0, read.range)).collect();
        assert_eq!(ranges, [(1, 0..300), (1, far..far + 10), (2, 100..200)]);
    }

    proptest! {
        #[test]
        fn every_chunk_lies_in_exactly_one_bounded_read(places in vec((0u64..3, 0u32..8 << 20, 0u32..1 << 18), 0..200)) {
            let mut numbers = Vec::new();
            for read in merged(places.clone()) {
                assert!(read.range.len() <= MAX_READ_BYTES as usize);
                for (place, number) in read.chunks {
                    assert_eq!((read.pack.id.0, place.offset, place.len), places[number]);
                    assert!(read.range.start <= place.offset && place.range().end <= read.range.end);
                    numbers.push(number);
                }
            }
            numbers.sort_unstable();
            assert!(numbers.into_iter().eq(0..places.len()));
        }
    }
}
