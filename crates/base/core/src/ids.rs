//! The names of things.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

number!(
    /// One run of a backup, restore or maintenance job. The ledger never issues a number twice.
    WriterId(u64), "{}");
number!(
    /// Rises whenever a pack stops being offered for reuse.
    Epoch(u64), "{}");
number!(
    /// A point in the ledger's one order of commits.
    Position(u64), "{}");
number!(NodeId(u32), "{}");
number!(GroupId(u32), "{}");
number!(
    /// Issued from 1. Zero stands for the admin, or for nobody known.
    HostId(u32), "{}");
number!(
    /// Random for each ledger. A recovered ledger gets a new one, so the two are never confused.
    LedgerId(u64), "{:016x}");
number!(
    /// The start of the hash of a snapshot's record.
    SnapshotId(u64), "{:016x}");
number!(
    /// A keyed hash of the paths that a backup covers. It groups snapshots without showing the paths.
    SourceId(u64), "{:016x}");

/// The name of a pack, segment or snapshot record: a writer and a sequence number. It never recurs (rule 2).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId(pub u64);

impl ObjectId {
    const SEQUENCE_BITS: u32 = 24;
    /// Enough for over 100 TB of packs from one writer, and leaves 40 bits for writers.
    pub const MAX_SEQUENCE: u32 = (1 << Self::SEQUENCE_BITS) - 1;

    pub fn new(writer: WriterId, sequence: u32) -> Self {
        assert!(sequence <= Self::MAX_SEQUENCE && writer.0 >> (64 - Self::SEQUENCE_BITS) == 0);
        Self(writer.0 << Self::SEQUENCE_BITS | u64::from(sequence))
    }

    pub fn writer(self) -> WriterId {
        WriterId(self.0 >> Self::SEQUENCE_BITS)
    }

    pub fn sequence(self) -> u32 {
        self.0 as u32 & Self::MAX_SEQUENCE
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.writer(), self.sequence())
    }
}

impl fmt::Debug for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The public name of a chunk. It is a hash, so its bits are uniform.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId(pub [u8; 32]);

impl ChunkId {
    /// The first eight bytes. Prefixes sort as the ids do.
    pub fn prefix(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("an id has 32 bytes"))
    }
}

impl fmt::Display for ChunkId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for ChunkId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.prefix())
    }
}

/// The ids whose first `bits` bits equal `index`. Two ranges are nested or apart, never partly overlapping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IdRange {
    pub bits: u8,
    pub index: u32,
}

impl IdRange {
    pub const ALL: Self = Self { bits: 0, index: 0 };
    pub const MAX_BITS: u8 = 24;

    pub fn of(id: &ChunkId, bits: u8) -> Self {
        Self { bits, index: (id.prefix() >> 32 >> (32 - bits)) as u32 }
    }

    pub fn is_valid(self) -> bool {
        self.bits <= Self::MAX_BITS && self.index >> self.bits == 0
    }

    pub fn contains(self, id: &ChunkId) -> bool {
        Self::of(id, self.bits) == self
    }

    pub fn covers(self, other: Self) -> bool {
        self.bits <= other.bits && other.index >> (other.bits - self.bits) == self.index
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.covers(other) || other.covers(self)
    }

    /// The parts of this range that have `bits` bits, in order; itself if it is that narrow already.
    pub fn split(self, bits: u8) -> impl Iterator<Item = Self> {
        let bits = bits.max(self.bits);
        let extra = bits - self.bits;
        (0..1 << extra).map(move |low| Self { bits, index: self.index << extra | low })
    }

    /// The range of `bits` bits around this one; itself if it is that wide already.
    pub fn widened(self, bits: u8) -> Self {
        let bits = bits.min(self.bits);
        Self { bits, index: self.index >> (self.bits - bits) }
    }

    /// The lowest and highest [`ChunkId::prefix`] in the range.
    pub fn prefixes(self) -> std::ops::RangeInclusive<u64> {
        let first = u64::from(self.index) << (32 - self.bits) << 32;
        first..=first | u64::MAX >> self.bits
    }
}

impl fmt::Display for IdRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index, 1u64 << self.bits.min(32))
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn an_id_lies_in_exactly_one_part_of_a_split(bytes: [u8; 32], outer in 0u8..12, extra in 0u8..6) {
        let id = ChunkId(bytes);
        let range = IdRange::of(&id, outer);
        let holders: Vec<_> = range.split(outer + extra).filter(|part| part.contains(&id)).collect();
        assert_eq!(holders, [IdRange::of(&id, outer + extra)]);
        assert!(range.covers(holders[0]) && holders[0].prefixes().contains(&id.prefix()));
    }
}
