//! A segment's header. Its hash is the segment's name, and it holds the hash of the rest.

use std::ops::Range;

use cairn_core::{Entry, IdRange, ObjectId, Result, SegmentRef, ensure, envelope::Envelope, error};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, LE, U32, U64};

use super::block::{BLOCK_ENTRIES, Field, Layout};

const HEADER: Envelope = Envelope { name: "segment header", magic: *b"CRNI", version: 1 };

/// The directory has a slot for about this many entries, which is what a narrow read may fetch in vain.
const SLOT_ENTRIES: u32 = 256;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Fixed {
    object: U64<LE>,
    range_bits: u8,
    range_index: U32<LE>,
    entries: U32<LE>,
    bases: [U64<LE>; 6],
    bits: [u8; 6],
    body_hash: [u8; 32],
}

pub(crate) struct Header {
    pub range: IdRange,
    pub layout: Layout,
    body_hash: [u8; 32],
    /// The range is cut into equal slots. This counts the entries up to the end of each.
    slot_ends: Vec<U32<LE>>,
}

fn slot_bits(entries: u32) -> u32 {
    (entries / SLOT_ENTRIES).max(1).ilog2()
}

impl Header {
    /// The length of the header of a segment with this many entries.
    pub fn len(entries: u32) -> u32 {
        (Envelope::OVERHEAD + size_of::<Fixed>()) as u32 + (4 << slot_bits(entries))
    }

    pub(super) fn describing(entries: &[Entry], range: IdRange, layout: Layout, body: &[u8]) -> Self {
        let mut header = Self { range, layout, body_hash: blake3::hash(body).into(), slot_ends: Vec::new() };
        header.slot_ends = header.count_slots(entries);
        header
    }

    fn count_slots(&self, entries: &[Entry]) -> Vec<U32<LE>> {
        let end = |slot| entries.partition_point(|entry| self.slot_of(entry.chunk.prefix()) <= slot) as u32;
        (0..1 << slot_bits(self.layout.entries)).map(|slot| end(slot).into()).collect()
    }

    fn slot_of(&self, prefix: u64) -> usize {
        (prefix << self.range.bits).unbounded_shr(u64::BITS - slot_bits(self.layout.entries)) as usize
    }

    pub(super) fn encode(&self, id: ObjectId) -> Vec<u8> {
        let fixed = Fixed {
            object: id.0.into(),
            range_bits: self.range.bits,
            range_index: self.range.index.into(),
            entries: self.layout.entries.into(),
            bases: self.layout.fields.map(|field| field.base.into()),
            bits: self.layout.fields.map(|field| field.bits),
            body_hash: self.body_hash,
        };
        HEADER.wrap(&[fixed.as_bytes(), self.slot_ends.as_bytes()].concat())
    }

    /// Reads the header at the start of `bytes`, and checks it against what the ledger lists.
    pub fn decode(segment: &SegmentRef, bytes: &[u8]) -> Result<Self> {
        let malformed = || error!(Corrupt, "the segment header is malformed");
        let bytes = bytes.get(..Self::len(segment.entries) as usize).ok_or_else(malformed)?;
        ensure!(blake3::hash(bytes) == segment.hash, Corrupt, "the segment doesn't match its name");
        let (fixed, slots) = Fixed::ref_from_prefix(HEADER.open(bytes)?).map_err(|_| malformed())?;
        let field = |at: usize| Field { base: fixed.bases[at].get(), bits: fixed.bits[at] };
        let header = Self {
            range: IdRange { bits: fixed.range_bits, index: fixed.range_index.get() },
            layout: Layout { entries: fixed.entries.get(), fields: std::array::from_fn(field) },
            body_hash: fixed.body_hash,
            slot_ends: <[U32<LE>]>::ref_from_bytes(slots).map_err(|_| malformed())?.to_vec(),
        };
        let sound = fixed.object == segment.object.id.0
            && (header.range, header.layout.entries) == (segment.range, segment.entries)
            && header.range.is_valid()
            && header.layout.is_valid()
            && bytes.len() + header.layout.body_bytes() == segment.object.len as usize
            && header.slot_ends.is_sorted()
            && header.slot_ends.last() == Some(&fixed.entries);
        if sound { Ok(header) } else { Err(malformed()) }
    }

    /// The blocks that hold the entries in `range`, which must overlap the segment's.
    pub fn blocks_of(&self, range: IdRange) -> Range<usize> {
        let prefixes = if range.covers(self.range) { self.range } else { range }.prefixes();
        let before = self.slot_of(*prefixes.start()).checked_sub(1);
        let start = before.map_or(0, |slot| self.slot_ends[slot].get() as usize);
        let end = self.slot_ends[self.slot_of(*prefixes.end())].get() as usize;
        start / BLOCK_ENTRIES..end.div_ceil(BLOCK_ENTRIES)
    }

    /// Where a stretch of the body lies in the object.
    pub fn in_object(&self, body: Range<usize>) -> Range<u32> {
        let start = Self::len(self.layout.entries);
        start + body.start as u32..start + body.end as u32
    }

    /// The entries of a whole body, checked for all that the header claims of them.
    pub(super) fn decode_body(&self, body: &[u8]) -> Result<Vec<Entry>> {
        ensure!(blake3::hash(body) == self.body_hash, Corrupt, "the segment's body doesn't match its hash");
        let blocks = 0..self.layout.blocks();
        let (heads, tails) = body.split_at(self.layout.heads(blocks.clone()).end);
        let entries = self.layout.decode(blocks, heads, tails)?;
        let sound = entries.is_sorted_by(|a, b| a < b)
            && entries
                .first()
                .into_iter()
                .chain(entries.last())
                .all(|entry| self.range.contains(&entry.chunk))
            && self.count_slots(&entries) == self.slot_ends;
        ensure!(sound, Corrupt, "the segment's entries are out of order or out of its range");
        Ok(entries)
    }
}
