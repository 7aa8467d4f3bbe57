//! The record that takes one chunk out of a victim.

use cairn_core::{ChunkId, Entry};
use cairn_env::sorter::Record;
use cairn_mark::FlatPlace;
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
    /// Its lowest two bits; and [`FADING`].
    fate: u64,
    other: FlatPlace,
}

const FADING: u64 = 4;

impl Record for Move {
    fn key(&self) -> u64 {
        self.order
    }
}

impl Move {
    pub fn new(rank: u32, entry: &Entry, fate: Fate, is_fading: bool) -> Self {
        let (fate, other) = match fate {
            Fate::Keep => (0, entry.place),
            Fate::DuplicateOf(other) => (1, other),
            Fate::ReplacedBy(other) => (2, other),
            Fate::Irreplaceable => (3, entry.place),
        };
        let fate = if is_fading { fate | FADING } else { fate };
        let order = u64::from(rank) << 32 | u64::from(entry.place.offset);
        Self { order, chunk: entry.chunk.0, from: entry.place.into(), fate, other: other.into() }
    }

    pub fn entry(&self) -> Entry {
        Entry { chunk: ChunkId(self.chunk), place: self.from.into() }
    }

    pub fn is_fading(&self) -> bool {
        self.fate & FADING != 0
    }

    pub fn fate(&self) -> Fate {
        match self.fate & !FADING {
            0 => Fate::Keep,
            1 => Fate::DuplicateOf(self.other.into()),
            2 => Fate::ReplacedBy(self.other.into()),
            _ => Fate::Irreplaceable,
        }
    }
}
