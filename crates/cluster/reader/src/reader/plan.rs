//! Turns the places of wanted chunks into few reads.

use cairn_core::{ObjectRef, Place};
use cairn_format::pack::TARGET_BYTES;

/// A host's full pack fits in one read.
pub const READ_BYTES: u64 = TARGET_BYTES as u64 * 5 / 4;

/// Chunks of one pack. Only their own bytes travel, however far apart they lie.
#[derive(Debug, PartialEq, Eq)]
pub struct Read {
    pub pack: ObjectRef,
    pub bytes: u64,
    /// Each chunk's place, and the caller's number for it.
    pub chunks: Vec<(Place, usize)>,
}

impl Read {
    pub fn single(place: Place, number: usize) -> Self {
        Self { pack: place.pack, bytes: place.len.into(), chunks: vec![(place, number)] }
    }
}

/// Covers every chunk once, with a read for each pack, or for each `most_bytes` of it.
pub fn merge(mut chunks: Vec<(Place, usize)>, most_bytes: u64) -> Vec<Read> {
    chunks.sort_unstable();
    let mut reads: Vec<Read> = Vec::new();
    for (place, number) in chunks {
        match reads.last_mut() {
            Some(read) if read.pack == place.pack && read.bytes + u64::from(place.len) <= most_bytes => {
                read.bytes += u64::from(place.len);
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
            READ_BYTES,
        )
    }

    #[test]
    fn the_chunks_of_a_pack_share_a_read() {
        let reads = merged([(1, 200, 100), (2, 100, 100), (1, 0, 100), (1, 8 << 20, 10)]);
        let sizes: Vec<_> = reads.into_iter().map(|read| (read.pack.id.0, read.bytes)).collect();
        assert_eq!(sizes, [(1, 210), (2, 100)]);
    }

    proptest! {
        #[test]
        fn every_chunk_lies_in_exactly_one_bounded_read(places in vec((0u64..3, 0u32..8 << 20, 0u32..1 << 20), 0..200)) {
            let mut numbers = Vec::new();
            for read in merged(places.clone()) {
                assert!(read.bytes <= READ_BYTES);
                assert_eq!(read.bytes, read.chunks.iter().map(|(place, _)| u64::from(place.len)).sum());
                for (place, number) in read.chunks {
                    assert_eq!((read.pack.id.0, place.offset, place.len), places[number]);
                    numbers.push(number);
                }
            }
            numbers.sort_unstable();
            assert!(numbers.into_iter().eq(0..places.len()));
        }
    }
}
