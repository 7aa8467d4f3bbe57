//! Blocks: the unit that is checksummed and read. All but the last of a segment have the same size, so a
//! block's offset follows from its number.

use std::ops::Range;

use cairn_core::{
    ChunkId, Entry, GroupId, ObjectId, ObjectRef, Place, Result, ensure, envelope::checksum, error,
};
use serde::{Deserialize, Serialize};

use super::{Key, MAX_SEGMENT_ENTRIES};

/// About 900 bytes of head block. A lookup copies and checksums one, and a server keeps 8 bytes for each.
pub(crate) const BLOCK_ENTRIES: usize = 32;
const HALF_ID_BYTES: usize = 16;
const CHECKSUM_BYTES: usize = 4;
/// The full width of a place's fields: writer, sequence, group, pack length, offset and length.
const FIELD_BITS: [u8; 6] = [40, 24, 32, 32, 32, 32];

fn fields_of(place: &Place) -> [u64; 6] {
    let Place { pack, offset, len } = *place;
    let [sequence, group, pack_len, offset, len] =
        [pack.id.sequence(), pack.group.0, pack.len, offset, len].map(u64::from);
    [pack.id.writer().0, sequence, group, pack_len, offset, len]
}

/// How one field of a place is packed: as its distance from `base`, in `bits` bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Field {
    pub base: u64,
    pub bits: u8,
}

/// The shape of a segment's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub entries: u32,
    pub fields: [Field; 6],
}

impl Layout {
    /// The narrowest layout for these entries.
    pub(super) fn fitting(entries: &[Entry]) -> Self {
        let mut least = entries.first().map_or([0; 6], |entry| fields_of(&entry.place));
        let mut most = least;
        for entry in entries {
            for (at, value) in fields_of(&entry.place).into_iter().enumerate() {
                least[at] = least[at].min(value);
                most[at] = most[at].max(value);
            }
        }
        let field = |at: usize| Field {
            base: least[at],
            bits: (u64::BITS - (most[at] - least[at]).leading_zeros()) as u8,
        };
        Self { entries: entries.len() as u32, fields: std::array::from_fn(field) }
    }

    pub(super) fn widest(entries: u32) -> Self {
        Self { entries, fields: FIELD_BITS.map(|bits| Field { base: 0, bits }) }
    }

    /// Whether the arithmetic below is safe with a layout that was read from somewhere.
    pub fn is_valid(&self) -> bool {
        self.entries as usize <= MAX_SEGMENT_ENTRIES
            && self
                .fields
                .iter()
                .zip(FIELD_BITS)
                .all(|(field, bits)| field.bits <= bits && field.base >> bits == 0)
    }

    fn place_bits(&self) -> usize {
        self.fields.iter().map(|field| usize::from(field.bits)).sum()
    }

    pub fn blocks(&self) -> usize {
        (self.entries as usize).div_ceil(BLOCK_ENTRIES)
    }

    /// The bytes taken by the first `blocks` blocks of a section with `entry_bits` to an entry.
    fn section_bytes(&self, blocks: usize, entry_bits: usize) -> usize {
        let entries = (blocks * BLOCK_ENTRIES).min(self.entries as usize);
        (entries * entry_bits).div_ceil(8) + blocks * CHECKSUM_BYTES
    }

    /// Where these head blocks lie in the body.
    pub fn heads(&self, blocks: Range<usize>) -> Range<usize> {
        let bits = HALF_ID_BYTES * 8 + self.place_bits();
        self.section_bytes(blocks.start, bits)..self.section_bytes(blocks.end, bits)
    }

    /// Where these tail blocks lie in the body.
    pub fn tails(&self, blocks: Range<usize>) -> Range<usize> {
        let start = self.heads(0..self.blocks()).end;
        let at = |block| start + self.section_bytes(block, HALF_ID_BYTES * 8);
        at(blocks.start)..at(blocks.end)
    }

    pub fn body_bytes(&self) -> usize {
        self.tails(0..self.blocks()).end
    }

    pub(super) fn encode(&self, entries: &[Entry]) -> Vec<u8> {
        let mut body = Vec::with_capacity(self.body_bytes());
        for (number, block) in entries.chunks(BLOCK_ENTRIES).enumerate() {
            let start = body.len();
            block.iter().for_each(|entry| body.extend_from_slice(&entry.chunk.0[..HALF_ID_BYTES]));
            self.pack_places(block, &mut body);
            body.extend(block_checksum(&body[start..], number));
        }
        for (number, block) in entries.chunks(BLOCK_ENTRIES).enumerate() {
            let start = body.len();
            block.iter().for_each(|entry| body.extend_from_slice(&entry.chunk.0[HALF_ID_BYTES..]));
            body.extend(block_checksum(&body[start..], number));
        }
        body
    }

    fn pack_places(&self, block: &[Entry], body: &mut Vec<u8>) {
        let (mut pending, mut pending_bits) = (0u128, 0usize);
        for entry in block {
            for (field, value) in self.fields.iter().zip(fields_of(&entry.place)) {
                pending |= u128::from(value - field.base) << pending_bits;
                pending_bits += usize::from(field.bits);
                if pending_bits >= 64 {
                    body.extend((pending as u64).to_le_bytes());
                    (pending, pending_bits) = (pending >> 64, pending_bits - 64);
                }
            }
        }
        body.extend_from_slice(&pending.to_le_bytes()[..pending_bits.div_ceil(8)]);
    }

    /// Checks and opens each of these head blocks, given their bytes.
    pub fn open_heads<'a>(
        &'a self,
        blocks: Range<usize>,
        mut bytes: &'a [u8],
    ) -> impl Iterator<Item = Result<HeadBlock<'a>>> {
        blocks.map(move |number| {
            let block = take_block(&mut bytes, self.heads(number..number + 1).len(), number)?;
            let count = BLOCK_ENTRIES.min(self.entries as usize - number * BLOCK_ENTRIES);
            let (keys, places) = block.split_at(count * HALF_ID_BYTES);
            Ok(HeadBlock { layout: self, keys: keys.as_chunks().0, places })
        })
    }

    /// The entries of these blocks, given their heads and tails.
    pub fn decode(&self, blocks: Range<usize>, heads: &[u8], mut tails: &[u8]) -> Result<Vec<Entry>> {
        let mut entries = Vec::with_capacity((blocks.len() * BLOCK_ENTRIES).min(self.entries as usize));
        for (number, head) in blocks.clone().zip(self.open_heads(blocks, heads)) {
            let head = head?;
            let tail = take_block(&mut tails, head.keys.len() * HALF_ID_BYTES + CHECKSUM_BYTES, number)?;
            for (at, (first, second)) in head.keys.iter().zip(tail.chunks_exact(HALF_ID_BYTES)).enumerate() {
                let mut id = [0; 32];
                id[..HALF_ID_BYTES].copy_from_slice(first);
                id[HALF_ID_BYTES..].copy_from_slice(second);
                entries.push(Entry { chunk: ChunkId(id), place: head.place(at) });
            }
        }
        Ok(entries)
    }
}

/// Covers the block's number too, so that a block read from the wrong offset is refused.
fn block_checksum(content: &[u8], number: usize) -> [u8; CHECKSUM_BYTES] {
    (checksum(content) ^ !(number as u32)).to_le_bytes()
}

/// Takes a block of `len` bytes off the front, and returns its checked content.
fn take_block<'a>(bytes: &mut &'a [u8], len: usize, number: usize) -> Result<&'a [u8]> {
    let block = bytes.split_off(..len).ok_or_else(|| error!(Corrupt, "block {number} is cut short"))?;
    let (content, sum) = block.split_at(len - CHECKSUM_BYTES);
    ensure!(block_checksum(content, number) == sum, Corrupt, "block {number} has the wrong checksum");
    Ok(content)
}

/// A head block whose checksum was right.
pub(crate) struct HeadBlock<'a> {
    layout: &'a Layout,
    keys: &'a [[u8; HALF_ID_BYTES]],
    places: &'a [u8],
}

impl HeadBlock<'_> {
    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.keys.iter().copied().map(Key::from_be_bytes)
    }

    /// The places that this block gives for a key.
    pub fn places_of(&self, key: Key) -> impl Iterator<Item = Place> {
        let first = self.keys.partition_point(|&other| Key::from_be_bytes(other) < key);
        (first..self.keys.len())
            .take_while(move |&at| self.keys[at] == key.to_be_bytes())
            .map(|at| self.place(at))
    }

    fn place(&self, at: usize) -> Place {
        let mut bit = at * self.layout.place_bits();
        let [writer, sequence, group, pack_len, offset, len] = self.layout.fields.map(|field| {
            let rest = &self.places[bit / 8..];
            let word = rest.first_chunk().copied().unwrap_or_else(|| {
                let mut padded = [0; 8];
                padded[..rest.len()].copy_from_slice(rest);
                padded
            });
            let value = u64::from_le_bytes(word) >> (bit % 8) & ((1 << field.bits) - 1);
            bit += usize::from(field.bits);
            field.base + value
        });
        // A made-up segment can overflow a field. That only names another pack, as it could have anyway.
        let id = ObjectId(writer << FIELD_BITS[1] | sequence & u64::from(ObjectId::MAX_SEQUENCE));
        let pack = ObjectRef { id, group: GroupId(group as u32), len: pack_len as u32 };
        Place { pack, offset: offset as u32, len: len as u32 }
    }
}
