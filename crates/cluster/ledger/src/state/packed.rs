//! How the rows of a [`Table`](super::table::Table) are packed. From level 8 a stored state has these very bytes.

use cairn_core::Result;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize, Serializer};

use super::rows::{self, Value};

/// Only this module's packing makes rows, and checksums guard them on disks and links.
const SOUND: &str = "a table holds only rows that were packed";
/// A wider set of sequence numbers stays a bitmap, whose changes don't cost its length.
const MAX_MASK_BITS: u32 = 2048;
/// A value with more sets than this stays unpacked too.
const MAX_MASKS: usize = 64;

/// Unless it says otherwise, a value is packed as [`rows::encode`] has it. No value is packed into no bytes.
pub(super) trait Packed: Value {
    fn pack(&self, out: &mut Vec<u8>) {
        out.extend(rows::encode(self));
    }

    fn unpack(bytes: &[u8]) -> Self {
        whole(bytes)
    }

    /// Whether it costs too much to pack at every change. Its table then holds it as it is.
    fn is_large(&self) -> bool {
        false
    }
}

impl Packed for () {}

impl Packed for cairn_core::SnapshotId {}

pub(super) fn pack(value: &impl Packed) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    value.pack(&mut bytes);
    bytes
}

/// The value that [`rows::encode`] put in these bytes.
pub(super) fn whole<V: Value>(bytes: &[u8]) -> V {
    rows::decode(bytes).expect(SOUND).expect(SOUND)
}

/// Appends a value in postcard. It must have no [numbered](cairn_core::numbered) struct.
pub(super) fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("a vector takes any bytes");
}

/// Takes what [`put`] appended from the front of `bytes`.
pub(super) fn try_take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| rows::malformed())?;
    *bytes = rest;
    Ok(value)
}

/// As [`try_take`], from a table's row.
pub(super) fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> T {
    try_take(bytes).expect(SOUND)
}

/// Bytes that are written in one go, and are read back as a slice.
pub(super) struct Raw<'a>(pub &'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// A set of packs' sequence numbers: the first, and a bit for it and for each number after it.
#[derive(Clone, Copy, Deserialize)]
pub(super) struct Mask<'a> {
    first: u32,
    bits: &'a [u8],
}

impl Mask<'_> {
    pub fn contains(self, sequence: u32) -> bool {
        let byte = |bit: u32| self.bits.get(bit as usize / 8).map(|byte| byte >> (bit % 8));
        sequence.checked_sub(self.first).and_then(byte).is_some_and(|byte| byte & 1 == 1)
    }

    pub fn len(self) -> u64 {
        self.bits.iter().map(|byte| u64::from(byte.count_ones())).sum()
    }

    pub fn iter(self) -> impl Iterator<Item = u32> {
        self.bits.iter().zip(0u32..).flat_map(move |(&byte, index)| {
            let rests = std::iter::successors(Some(byte), |rest| Some(rest & rest.wrapping_sub(1)));
            rests
                .take_while(|&rest| rest != 0)
                .map(move |rest| self.first + index * 8 + rest.trailing_zeros())
        })
    }

    pub fn to_bitmap(self) -> RoaringBitmap {
        RoaringBitmap::from_sorted_iter(self.iter()).expect("bits come in order")
    }
}

/// Whether these sets are too many or too wide for [`put_masks`].
pub(super) fn exceed_masks<'a>(mut sets: impl ExactSizeIterator<Item = &'a RoaringBitmap>) -> bool {
    sets.len() > MAX_MASKS || sets.any(|set| set.max().unwrap_or(0) - set.min().unwrap_or(0) >= MAX_MASK_BITS)
}

/// Appends the number of sets, and then each one's label and [`Mask`].
pub(super) fn put_masks<'a, L: Serialize>(
    out: &mut Vec<u8>,
    sets: impl ExactSizeIterator<Item = (L, &'a RoaringBitmap)>,
) {
    put(out, &sets.len());
    for (label, set) in sets {
        let (first, mut bits) = (set.min().unwrap_or(0), [0u8; MAX_MASK_BITS as usize / 8]);
        set.iter().map(|sequence| sequence - first).for_each(|bit| bits[bit as usize / 8] |= 1 << (bit % 8));
        let len = set.max().map_or(0, |last| (last - first) as usize / 8 + 1);
        put(out, &(label, first, Raw(&bits[..len])));
    }
}

/// What [`put_masks`] appended.
pub(super) fn masks<'a, L: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = (L, Mask<'a>)> {
    (0..take::<usize>(&mut bytes)).map(move |_| take(&mut bytes))
}

/// Refuses what [`masks`] couldn't read, and numbers that no pack has.
pub(super) fn check_masks<'a, L: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<()> {
    (0..try_take::<usize>(&mut bytes)?).try_for_each(|_| {
        let (_, mask): (L, Mask) = try_take(&mut bytes)?;
        let max = cairn_core::ObjectId::MAX_SEQUENCE;
        let fits = mask.first <= max && mask.bits.len() <= MAX_MASK_BITS as usize / 8;
        (fits && (mask.first + MAX_MASK_BITS <= max || mask.iter().all(|it| it <= max)))
            .then_some(())
            .ok_or_else(rows::malformed)
    })
}
