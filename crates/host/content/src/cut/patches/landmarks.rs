//! Where a file's cuts were in its last version. A dump may have changed in every chunk and shifted by gigabytes, but
//! the bytes just before a cut, which chose it, are mostly still the same.

use cairn_core::envelope::Envelope;
use cairn_format::keys::Key;
use serde::{Deserialize, Serialize};

const ENVELOPE: Envelope = Envelope { name: "list of landmarks", magic: *b"CRNA", version: 2 };
/// The chunker's hash depends on no more than these.
const TAIL_BYTES: usize = 64;
/// A larger file notes only some of its cuts, which keeps its list near a megabyte.
const MOST_MARKS: usize = 1 << 17;

#[derive(Default, Serialize, Deserialize)]
pub struct Landmarks {
    /// Only marks that end in so many zero bits are noted.
    zero_bits: u32,
    /// With their offsets in the file, sorted.
    marks: Vec<(u32, u64)>,
}

/// The mark of a chunk's end. Without the key it would let a reader of the cache test guesses at those bytes.
pub fn mark_of(key: &Key, content: &[u8]) -> u32 {
    let hash = blake3::keyed_hash(&key.0, &content[content.len().saturating_sub(TAIL_BYTES)..]);
    u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}

impl Landmarks {
    pub fn extend(&mut self, marks: Vec<(u32, u64)>) {
        self.marks.extend(marks.into_iter().filter(|(mark, _)| mark.trailing_zeros() >= self.zero_bits));
        while self.marks.len() > MOST_MARKS {
            self.zero_bits += 1;
            self.marks.retain(|(mark, _)| mark.trailing_zeros() >= self.zero_bits);
        }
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
