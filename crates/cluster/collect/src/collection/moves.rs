//! The record that takes one chunk out of a victim.

use cairn_core::{ChunkId, Entry};
use cairn_env::sorter::Record;
use cairn_mark::{FlatPlace, LAYERS};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::copies::Fate;

/// One marked copy in a victim, and its fate. Moves sort into the order in which they are carried out.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, FromBytes, IntoBytes, Immutable,
)]
#[repr(C)]
pub struct Move {
    /// The victim's rank in its batch, and then the offset in it.
    order: u64,
    chunk: [u8; 32],
    from: FlatPlace,
    /// Its lowest two bits. The others are the layer of its mark.
    fate: u64,
    other: FlatPlace,
}

const FATES: u64 = 4;

impl Record for Move {
    fn key(&self) -> u64 {
        self.order
    }
}

impl Move {
    pub fn new(rank: u32, entry: &Entry, fate: Fate, layer: usize) -> Self {
        let (fate, other) = match fate {
            Fate::Keep => (0, entry.place),
            Fate::DuplicateOf(other) => (1, other),
            Fate::ReplacedBy(other) => (2, other),
            Fate::Irreplaceable => (3, entry.place),
        };
        let fate = fate + layer as u64 * FATES;
        let order = u64::from(rank) << 32 | u64::from(entry.place.offset);
        Self { order, chunk: entry.chunk.0, from: entry.place.into(), fate, other: other.into() }
    }

    pub fn entry(&self) -> Entry {
        Entry { chunk: ChunkId(self.chunk), place: self.from.into() }
    }

    pub fn layer(&self) -> usize {
        (self.fate / FATES) as usize % LAYERS
    }

    pub fn fate(&self) -> Fate {
        match self.fate % FATES {
            0 => Fate::Keep,
            1 => Fate::DuplicateOf(self.other.into()),
            2 => Fate::ReplacedBy(self.other.into()),
            _ => Fate::Irreplaceable,
        }
    }
}
