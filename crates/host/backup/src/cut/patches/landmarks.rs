//! Where a file's cuts were in its last version. A dump may have changed in every chunk and shifted by gigabytes, but
//! the bytes just before a cut, which chose it, are mostly still the same.

use cairn_core::{ChunkId, envelope::Envelope};
use serde::{Deserialize, Serialize};

const ENVELOPE: Envelope = Envelope { name: "list of landmarks", magic: *b"CRNA", version: 1 };
/// The chunker's hash depends on no more than these.
const TAIL_BYTES: usize = 64;
/// A larger file notes only some of its cuts, which keeps its list near a megabyte.
const USUAL_COUNT: u64 = 1 << 16;

#[derive(Default, Serialize, Deserialize)]
pub struct Landmarks {
    /// The top node of the version before. Its landmarks stay in the cache, in case this one is never committed.
    pub previous: Option<ChunkId>,
    /// With their offsets in the file, sorted.
    marks: Vec<(u32, u64)>,
}

/// The mark of a chunk's end, if a file of about `chunk_count` chunks notes it.
pub fn mark_of(content: &[u8], chunk_count: u64) -> Option<u32> {
    let hash = blake3::hash(&content[content.len().saturating_sub(TAIL_BYTES)..]);
    let hash = u64::from_le_bytes(*hash.as_bytes().first_chunk()?);
    (hash >> 32).is_multiple_of((chunk_count / USUAL_COUNT).next_power_of_two()).then_some(hash as u32)
}

impl Landmarks {
    /// A file that has grown manyfold since its last version leaves out the rest.
    pub fn extend(&mut self, marks: Vec<(u32, u64)>) {
        self.marks
            .extend(marks.into_iter().take((4 * USUAL_COUNT as usize).saturating_sub(self.marks.len())));
    }

    pub fn encode(mut self) -> Vec<u8> {
        self.marks.sort_unstable();
        ENVELOPE.encode(&self)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        ENVELOPE.decode(bytes).ok()
    }

    /// The offset of the cut with this mark that is nearest to `expected`.
    pub fn find(&self, mark: u32, expected: u64) -> Option<u64> {
        let next = self.marks.partition_point(|&landmark| landmark < (mark, expected));
        let around = self.marks.iter().skip(next.saturating_sub(1)).take(2);
        let offsets = around.filter(|landmark| landmark.0 == mark).map(|landmark| landmark.1);
        offsets.min_by_key(|offset| offset.abs_diff(expected))
    }
}
