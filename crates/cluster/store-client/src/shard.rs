//! Shards, as they travel and as they lie on a disk: a [`ShardHeader`], then a body of blocks, each followed
//! by its checksum. The writer makes the checksums, and nodes only ever check them.

use std::ops::Range;

use bytes::Bytes;
use cairn_core::{
    Code, GroupId, LedgerId, ObjectId, ObjectKind, ObjectRef, Result, ensure,
    envelope::{Envelope, checksum, joined_checksum},
    error,
};
use cairn_ledger::Group;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, LE, U32, U64};

use crate::erasure::{self, Parity};

const HEADER: Envelope = Envelope { name: "shard header", magic: *b"CRNH", version: 1 };
/// Each with [`ShardHeader::is_closed`].
const KINDS: [(ObjectKind, bool); 4] = [
    (ObjectKind::Pack, false),
    (ObjectKind::Segment, false),
    (ObjectKind::SnapshotRecord, false),
    (ObjectKind::Pack, true),
];

/// Even as a plain copy, an object travels in one message.
pub const MAX_OBJECT_BYTES: usize = 60 << 20;
/// A read checks whole blocks, so this is what a tiny read costs.
pub const BLOCK_BYTES: usize = 16 << 10;
const SUM_BYTES: usize = 4;
const FRAME_BYTES: usize = BLOCK_BYTES + SUM_BYTES;

/// What a shard says of itself. Enough to put its object together without a ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardHeader {
    pub ledger: LedgerId,
    pub object: ObjectRef,
    pub kind: ObjectKind,
    /// The group's code when the shard was made. The group may have gained parity since.
    pub code: Code,
    pub slot: u8,
    /// From level 5, a pack of trees. Of all hosts, only its writer may read the shards.
    #[serde(default)]
    pub is_closed: bool,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Stored {
    ledger: U64<LE>,
    id: U64<LE>,
    group: U32<LE>,
    len: U32<LE>,
    kind: u8,
    data: u8,
    parity: u8,
    slot: u8,
}

impl ShardHeader {
    pub const BYTES: usize = size_of::<Stored>() + Envelope::OVERHEAD;

    pub fn encode(&self) -> Vec<u8> {
        let stored = Stored {
            ledger: self.ledger.0.into(),
            id: self.object.id.0.into(),
            group: self.object.group.0.into(),
            len: self.object.len.into(),
            kind: KINDS
                .iter()
                .position(|&kind| kind == (self.kind, self.is_closed))
                .expect("only packs are closed") as u8,
            data: self.code.data,
            parity: self.code.parity,
            slot: self.slot,
        };
        HEADER.wrap(stored.as_bytes())
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let malformed = || error!(Corrupt, "{} is malformed", HEADER.name);
        let stored = Stored::ref_from_bytes(HEADER.open(bytes)?).map_err(|_| malformed())?;
        let &(kind, is_closed) = KINDS.get(usize::from(stored.kind)).ok_or_else(malformed)?;
        let header = Self {
            ledger: LedgerId(stored.ledger.get()),
            object: ObjectRef {
                id: ObjectId(stored.id.get()),
                group: GroupId(stored.group.get()),
                len: stored.len.get(),
            },
            kind,
            code: Code { data: stored.data, parity: stored.parity },
            slot: stored.slot,
            is_closed,
        };
        header.is_valid().then_some(header).ok_or_else(malformed)
    }

    /// The other methods assume this, so check it in whatever comes from a peer.
    pub fn is_valid(&self) -> bool {
        self.code.data > 0
            && KINDS.contains(&(self.kind, self.is_closed))
            && (usize::from(self.slot) + 1..=Code::MAX_WIDTH).contains(&self.code.width())
            && self.object.len as usize <= MAX_OBJECT_BYTES
    }

    /// How many bytes of the object, or of parity, the shard holds.
    pub fn payload_len(&self) -> u32 {
        erasure::shard_len(self.code, self.object.len)
    }

    /// The payload with its checksums.
    pub fn body_len(&self) -> usize {
        let payload = self.payload_len() as usize;
        payload + payload.div_ceil(BLOCK_BYTES) * SUM_BYTES
    }

    /// What the shard takes on a disk.
    pub fn stored_bytes(&self) -> u64 {
        (Self::BYTES + self.body_len()) as u64
    }

    /// Whether this shard can stand in `slot`. Plain copies can stand in any.
    pub fn fits(&self, slot: u8) -> bool {
        self.code.data == 1 || self.slot == slot
    }

    /// Whether this is the shard for a slot of `group`.
    pub fn belongs(&self, group: &Group, slot: u8) -> bool {
        self.is_valid()
            && self.object.group == group.id
            && self.code.data == group.data_shards
            && self.fits(slot)
    }

    /// The whole blocks of the body that hold `range` of the payload.
    pub fn frames(&self, range: &Range<u32>) -> Range<usize> {
        let end = (range.end as usize).div_ceil(BLOCK_BYTES) * FRAME_BYTES;
        range.start as usize / BLOCK_BYTES * FRAME_BYTES..end.min(self.body_len())
    }

    /// Checks a whole body.
    pub fn verify(&self, body: &[u8]) -> Result<()> {
        ensure!(body.len() == self.body_len(), Corrupt, "{self} has the wrong length");
        body.chunks(FRAME_BYTES).enumerate().try_for_each(|(index, frame)| self.verify_frame(index, frame))
    }

    pub fn has_sound_block(&self, body: &[u8]) -> bool {
        body.chunks(FRAME_BYTES).enumerate().any(|(index, frame)| self.verify_frame(index, frame).is_ok())
    }

    /// Checks `frames`, which are the [`Self::frames`] of `range`, and returns that range of the payload.
    pub fn unframe(&self, mut frames: Vec<u8>, range: &Range<u32>) -> Result<Bytes> {
        let first = range.start as usize / BLOCK_BYTES;
        for (index, start) in (0..frames.len()).step_by(FRAME_BYTES).enumerate() {
            let end = frames.len().min(start + FRAME_BYTES);
            self.verify_frame(first + index, &frames[start..end])?;
            frames.copy_within(start..end - SUM_BYTES, index * BLOCK_BYTES);
        }
        let skipped = range.start as usize % BLOCK_BYTES;
        Ok(Bytes::from(frames).slice(skipped..skipped + range.len()))
    }

    /// The body for a payload.
    pub fn frame(&self, payload: &[u8]) -> Bytes {
        self.frame_from(0, payload)
    }

    /// The end of the body, for the payload from block number `first` on.
    pub fn frame_from(&self, first: usize, payload: &[u8]) -> Bytes {
        let mut body = Vec::with_capacity(self.body_len() - first * FRAME_BYTES);
        for (index, block) in (first..).zip(payload.chunks(BLOCK_BYTES)) {
            body.extend_from_slice(block);
            body.extend(self.sum(index, block));
        }
        body.into()
    }

    /// Appends the checksum of the block that `body` ends with.
    fn close_block(&self, body: &mut Vec<u8>, block_len: usize) {
        let start = body.len() - block_len;
        body.extend(self.sum(start / FRAME_BYTES, &body[start..]));
    }

    fn verify_frame(&self, index: usize, frame: &[u8]) -> Result<()> {
        let sound = frame.split_last_chunk().is_some_and(|(block, sum)| self.sum(index, block) == *sum);
        ensure!(sound, Corrupt, "block {index} of {self} is damaged");
        Ok(())
    }

    /// The sum also covers where the block belongs, so a sound block from the wrong place is refused.
    fn sum(&self, index: usize, block: &[u8]) -> [u8; SUM_BYTES] {
        let slot = if self.code.data == 1 { 0 } else { self.slot };
        let place = [self.object.id.0, self.object.len.into(), slot.into(), index as u64];
        (checksum(block) ^ checksum(place.map(u64::to_le_bytes).as_flattened())).to_le_bytes()
    }
}

impl std::fmt::Display for ShardHeader {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "shard {} of object {}", self.slot, self.object.id)
    }
}

/// The bodies of all shards of the object that `parts` make up, by slot. `header` may name any slot.
pub fn encode(header: ShardHeader, parts: &[Bytes]) -> Vec<Bytes> {
    encode_rows(header, parts, |_| ())
}

/// The same, unless a bit has flipped while the parity was made. That is computed again as soon as each row of blocks has its
/// checksums, which show any later change.
pub fn encode_twice(header: ShardHeader, parts: &[Bytes]) -> Option<Vec<Bytes>> {
    let mut check = ParityCheck::new(header);
    let bodies = encode_rows(header, parts, |row| check.add(row));
    check.is_right.then_some(bodies)
}

/// It goes row by row, so that parity and checksums are computed while the bytes are in the cache, and so is `on_row`.
fn encode_rows(header: ShardHeader, parts: &[Bytes], mut on_row: impl FnMut(&[&[u8]])) -> Vec<Bytes> {
    let Code { data, .. } = header.code;
    let distinct = if data == 1 { 1 } else { header.code.width() };
    let parity = (data > 1).then(|| Parity::new(header.code));
    let mut bodies: Vec<_> = (0..distinct).map(|_| Vec::with_capacity(header.body_len())).collect();
    let payload_len = header.payload_len() as usize;
    let mut cursors = Vec::from_iter((0..distinct).map(|slot| Cursor { parts, offset: slot * payload_len }));
    for offset in (0..payload_len).step_by(BLOCK_BYTES) {
        let (start, block_len) = (bodies[0].len(), BLOCK_BYTES.min(payload_len - offset));
        for (body, cursor) in bodies.iter_mut().zip(&mut cursors) {
            cursor.append_to(body, block_len);
            body.resize(start + block_len, 0);
        }
        if let Some(parity) = &parity {
            let (sources, outputs) = bodies.split_at_mut(data.into());
            let sources: Vec<_> = sources.iter().map(|body| &body[start..]).collect();
            parity
                .encode(&sources, &mut outputs.iter_mut().map(|body| &mut body[start..]).collect::<Vec<_>>());
        }
        #[cfg(test)]
        if let Some((slot, _)) = tests::FLIP.get().filter(|&(_, row)| row == offset / BLOCK_BYTES) {
            bodies[slot][start] ^= 1;
        }
        for (slot, body) in (0..).zip(&mut bodies) {
            ShardHeader { slot, ..header }.close_block(body, block_len);
        }
        on_row(&Vec::from_iter(bodies.iter().map(|body| &body[start..][..block_len])));
    }
    let bodies: Vec<_> = bodies.into_iter().map(Bytes::from).collect();
    bodies.iter().cycle().take(header.code.width()).cloned().collect()
}

/// The first `len` bytes of the object that [`encode`] made these bodies of. They are checked, or bytes that faulty
/// memory has changed would get sound checksums at the next attempt.
pub fn decode(header: ShardHeader, bodies: &[Bytes], len: usize) -> Result<Bytes> {
    let mut object = Vec::with_capacity(header.object.len as usize);
    for (slot, body) in (0..header.code.data).zip(bodies) {
        ShardHeader { slot, ..header }.verify(body)?;
        blocks(body).for_each(|block| object.extend_from_slice(block));
    }
    object.truncate(len);
    Ok(object.into())
}

fn blocks(body: &[u8]) -> impl Iterator<Item = &[u8]> {
    body.chunks(FRAME_BYTES).map(|frame| &frame[..frame.len() - SUM_BYTES])
}

/// The object that [`encode`] made these bodies of, piece by piece, and then its padding.
pub fn pieces(code: Code, bodies: &[Bytes]) -> impl Iterator<Item = &[u8]> {
    bodies[..code.data.into()].iter().flat_map(|body| blocks(body))
}

/// The checksum of all [`pieces`], from those of the blocks. The nodes compare these with the bytes that arrive.
pub fn sum_of_pieces(header: ShardHeader, bodies: &[Bytes]) -> u32 {
    let mut sum = 0;
    for (slot, body) in (0..header.code.data).zip(bodies) {
        for (index, frame) in body.chunks(FRAME_BYTES).enumerate() {
            let (block, &closing) = frame.split_last_chunk().expect("a frame ends in its checksum");
            let place = ShardHeader { slot, ..header }.sum(index, &[]);
            sum = joined_checksum(sum, u32::from_le_bytes(closing) ^ u32::from_le_bytes(place), block.len());
        }
    }
    sum
}

/// Compares rows of blocks, by slot, with the parity of their data.
struct ParityCheck {
    data: usize,
    /// Plain copies have none.
    parity: Option<Parity>,
    room: Vec<u8>,
    is_right: bool,
}

impl ParityCheck {
    fn new(header: ShardHeader) -> Self {
        let (code, block_len) = (header.code, BLOCK_BYTES.min(header.payload_len() as usize));
        let room = vec![0; if code.data > 1 { usize::from(code.parity) * block_len } else { 0 }];
        Self {
            data: code.data.into(),
            parity: (code.data > 1).then(|| Parity::new(code)),
            room,
            is_right: true,
        }
    }

    fn add(&mut self, row: &[&[u8]]) {
        let Some(parity) = &self.parity else { return };
        let (data, sent) = row.split_at(self.data);
        let mut right = Vec::from_iter(self.room.chunks_mut(row[0].len()).take(sent.len()));
        parity.encode(data, &mut right);
        self.is_right &= right == sent;
    }
}

/// A place in the concatenation of `parts`.
struct Cursor<'a> {
    parts: &'a [Bytes],
    offset: usize,
}

impl Cursor<'_> {
    /// Appends up to `len` bytes, and moves past them.
    fn append_to(&mut self, output: &mut Vec<u8>, mut len: usize) {
        while let Some(part) = self.parts.first().filter(|_| len > 0) {
            let rest = part.get(self.offset..).unwrap_or_default();
            let taken = &rest[..len.min(rest.len())];
            output.extend_from_slice(taken);
            (self.offset, len) = (self.offset + taken.len(), len - taken.len());
            if self.offset >= part.len() {
                (self.parts, self.offset) = (&self.parts[1..], self.offset - part.len());
            }
        }
    }
}

#[test]
fn a_bit_that_flips_in_any_block_of_a_row_is_seen() {
    let header = tests::header(4, 2, 70_001);
    let bodies = encode_twice(header, &[tests::content(70_001)]).unwrap();
    for (slot, last) in (0..6).flat_map(|slot| [(slot, false), (slot, true)]) {
        let mut row =
            Vec::from_iter(bodies.iter().map(|body| blocks(body).nth(last.into()).unwrap().to_vec()));
        row[slot][900] ^= 1;
        let mut check = ParityCheck::new(header);
        check.add(&Vec::from_iter(row.iter().map(Vec::as_slice)));
        assert!(!check.is_right, "slot {slot}");
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use proptest::{prelude::*, sample::Index};

    use super::*;

    thread_local! {
        /// The slot and the row of a block in which a bit flips, between the parity and the checksums.
        pub static FLIP: std::cell::Cell<Option<(usize, usize)>> = const { std::cell::Cell::new(None) };
    }

    pub fn header(data: u8, parity: u8, len: usize) -> ShardHeader {
        let object = ObjectRef { id: ObjectId(12345), group: GroupId(7), len: len as u32 };
        ShardHeader {
            ledger: LedgerId(9),
            object,
            kind: ObjectKind::Segment,
            code: Code { data, parity },
            slot: 0,
            is_closed: false,
        }
    }

    pub fn content(len: usize) -> Bytes {
        (0..len as u32).map(|at| checksum(&at.to_le_bytes()) as u8).collect()
    }

    fn payloads(header: ShardHeader, parts: &[Bytes]) -> Vec<Bytes> {
        let whole = 0..header.payload_len();
        let unframe = |(slot, body): (u8, Bytes)| ShardHeader { slot, ..header }.unframe(body.into(), &whole);
        (0..).zip(encode(header, parts)).map(unframe).collect::<Result<_>>().unwrap()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn shards_match_an_independent_coder_and_any_k_rebuild_the_rest(
            data in 1u8..10, parity in 1u8..5, len in 1usize..200_000, cut: Index, losses: [Index; 4],
        ) {
            let (header, object) = (header(data, parity, len), content(len));
            let shards = payloads(header, &[object.slice(..cut.index(len)), object.slice(cut.index(len)..)]);
            assert_eq!(shards.concat()[..len], object);
            let oracle = reed_solomon_erasure::galois_8::ReedSolomon::new(data.into(), parity.into()).unwrap();
            assert!(oracle.verify(&shards).unwrap());

            let mut survivors: Vec<_> = shards.iter().cloned().map(Some).collect();
            for loss in &losses[..parity.into()] {
                survivors[loss.index(shards.len())] = None;
            }
            for slot in (0..shards.len()).filter(|&slot| survivors[slot].is_none()) {
                assert_eq!(erasure::rebuild(header.code, &survivors, slot as u8), shards[slot]);
            }
        }

        #[test]
        fn more_parity_leaves_the_other_shards_as_they_were(data in 1u8..10, parity in 0u8..4) {
            let narrow = encode(header(data, parity, 5000), &[content(5000)]);
            assert!(encode(header(data, parity + 1, 5000), &[content(5000)]).starts_with(&narrow));
        }

        #[test]
        fn any_range_reads_back(data in 1u8..6, len in 1usize..200_000, ends: [Index; 2]) {
            let (header, object) = (header(data, 1, len), content(len));
            let bodies = encode(header, std::slice::from_ref(&object));
            let [a, b] = ends.map(|end| end.index(len + 1));
            let mut read = Vec::new();
            for (slot, part) in erasure::locate(header.code, len as u32, a.min(b) as u32..a.max(b) as u32) {
                let header = ShardHeader { slot, ..header };
                read.extend(header.unframe(bodies[usize::from(slot)][header.frames(&part)].into(), &part).unwrap());
            }
            assert_eq!(read, object[a.min(b)..a.max(b)]);
            assert_eq!(decode(header, &bodies, a).unwrap(), object[..a]);
        }

        #[test]
        fn damaged_or_misplaced_bytes_are_refused(len in 1usize..100_000, at: Index, flip in 1u8..) {
            let header = header(2, 1, len);
            let mut body = encode(header, &[content(len)])[0].to_vec();
            header.verify(&body).unwrap();
            assert!(ShardHeader { slot: 1, ..header }.verify(&body).is_err());
            assert!(header.verify(&body[..at.index(body.len())]).is_err());
            *at.get_mut(&mut body) ^= flip;
            assert!(header.verify(&body).is_err());
            assert!(decode(header, &[body.clone().into()], 1).is_err());
            assert!(header.unframe(body, &(0..header.payload_len())).is_err());

            let mut bytes = header.encode();
            assert_eq!(ShardHeader::decode(&bytes), Ok(header));
            *at.get_mut(&mut bytes) ^= flip;
            assert!(ShardHeader::decode(&bytes).is_err());
        }
    }
}
