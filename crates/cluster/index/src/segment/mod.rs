//! The segment format, without I/O. `docs/reference/formats/segment.md` has the byte layout.
//!
//! ```text
//! header  head_block*  tail_block*
//! ```
//!
//! A head block holds the first half of 32 ids and their places; a tail block holds the second halves.
//! Index servers fetch and keep only head blocks. The header's directory says which blocks hold a range.

mod block;
mod header;
#[cfg(test)]
pub(crate) mod tests;

use std::ops::Range;

pub(crate) use block::{BLOCK_ENTRIES, Layout};
use bytes::Bytes;
use cairn_core::{ChunkId, Entry, IdRange, ObjectId, ObjectRef, Result, SegmentRef, ensure};
pub(crate) use header::Header;

/// The most entries in one segment. The widest entry takes under 57 bytes, so it stays below 32 MiB.
pub const MAX_SEGMENT_ENTRIES: usize = 1 << 19;

/// The first half of a chunk id, which is all that index servers compare. Among 60 billion ids, the chance
/// that any two share it is below 1 in 10^17.
pub(crate) type Key = u128;

pub(crate) fn key_of(id: &ChunkId) -> Key {
    Key::from_be_bytes(*id.0.first_chunk().expect("an id has 32 bytes"))
}

/// [`ChunkId::prefix`] of the id that a key came from.
pub(crate) fn prefix_of(key: Key) -> u64 {
    (key >> 64) as u64
}

/// Makes a set of any entries: sorted, each once. Applied to sets laid end to end, it is their union.
pub(crate) fn normalise(entries: &mut Vec<Entry>) {
    sort(entries);
    entries.dedup();
}

pub(crate) fn sort(entries: &mut [Entry]) {
    // The stable sort finds the sorted runs in its input and only merges them.
    entries.sort_by(|a, b| a.chunk.prefix().cmp(&b.chunk.prefix()).then_with(|| a.cmp(b)));
}

/// The stretch of sorted items that lies in `range`.
pub(crate) fn stretch<T>(items: &[T], range: IdRange, prefix: impl Fn(&T) -> u64) -> Range<usize> {
    let prefixes = range.prefixes();
    items.partition_point(|item| prefix(item) < *prefixes.start())
        ..items.partition_point(|item| prefix(item) <= *prefixes.end())
}

/// The sorted entries that lie in `range`.
pub(crate) fn within(entries: &[Entry], range: IdRange) -> &[Entry] {
    &entries[stretch(entries, range, |entry| entry.chunk.prefix())]
}

/// The most entries that a listed segment can yield, whatever its writer claimed.
pub(crate) fn weight(segment: &SegmentRef) -> u64 {
    u64::from(segment.entries).min(MAX_SEGMENT_ENTRIES as u64)
}

/// Cuts a list into lots of segments that have at most `limit` entries together, or are one segment.
pub(crate) fn in_lots(mut segments: &[SegmentRef], limit: u64) -> impl Iterator<Item = &[SegmentRef]> {
    std::iter::from_fn(move || {
        let mut entries = 0;
        let fits = |segment: &&SegmentRef| {
            entries += weight(segment);
            entries <= limit
        };
        segments.split_off(..segments.iter().take_while(fits).count().max(1))
    })
}

/// A segment that has no object id yet. Each attempt to write it redoes only the header.
pub(crate) struct Draft {
    header: Header,
    body: Bytes,
}

impl Draft {
    /// Encodes a set of entries that all lie in `range`.
    pub fn new(entries: &[Entry], range: IdRange) -> Self {
        assert!(entries.len() <= MAX_SEGMENT_ENTRIES);
        let layout = Layout::fitting(entries);
        let body = layout.encode(entries);
        Self { header: Header::describing(entries, range, layout, &body), body: body.into() }
    }

    /// Encodes a set of any size, halving its range until each part fits a segment.
    pub fn cut(entries: &[Entry], range: IdRange) -> Vec<Self> {
        if entries.len() <= MAX_SEGMENT_ENTRIES || range.bits == IdRange::MAX_BITS {
            // Only made-up ids crowd the narrowest range. Segments may overlap, so those just take several.
            return entries.chunks(MAX_SEGMENT_ENTRIES).map(|part| Self::new(part, range)).collect();
        }
        range.split(range.bits + 1).flat_map(|half| Self::cut(within(entries, half), half)).collect()
    }

    pub fn len(&self) -> usize {
        Header::len(self.header.layout.entries) as usize + self.body.len()
    }

    pub fn encode(&self, id: ObjectId) -> Vec<Bytes> {
        vec![self.header.encode(id).into(), self.body.clone()]
    }

    /// What the ledger lists, once the draft is stored as `object`.
    pub fn reference(&self, object: ObjectRef, level: u8) -> SegmentRef {
        let hash = blake3::hash(&self.header.encode(object.id)).into();
        SegmentRef { object, hash, range: self.header.range, entries: self.header.layout.entries, level }
    }

    /// Decodes the draft again, as a reader would.
    pub fn read_back(&self) -> Result<Vec<Entry>> {
        self.header.decode_body(&self.body)
    }
}

/// Refuses a listing whose length is more than its entries could take.
pub(crate) fn check_size(segment: &SegmentRef) -> Result<()> {
    let layout = Layout::widest(segment.entries);
    ensure!(
        layout.is_valid()
            && segment.object.len as usize <= Header::len(segment.entries) as usize + layout.body_bytes(),
        Corrupt,
        "{} bytes can't be a segment of {} entries",
        segment.object.len,
        segment.entries
    );
    Ok(())
}

/// Every entry of a whole segment, also those that don't count.
pub(crate) fn decode(segment: &SegmentRef, bytes: &[u8]) -> Result<Vec<Entry>> {
    let header = Header::decode(segment, bytes)?;
    ensure!(bytes.len() == segment.object.len as usize, Corrupt, "the segment has the wrong length");
    header.decode_body(&bytes[Header::len(segment.entries) as usize..])
}

/// Whether an entry of this segment is part of the index. A host writes deltas as it pleases, so they speak
/// only for the packs of their own writer.
pub(crate) fn counts(segment: &SegmentRef, entry: &Entry) -> bool {
    segment.level > 0 || entry.place.pack.id.writer() == segment.object.id.writer()
}
