//! Says where each record is in the log. Nothing here does I/O.

use cairn_core::envelope::Envelope;
use serde::{Deserialize, Serialize};

use super::hashing::MOST_DOUBLINGS;

const ENVELOPE: Envelope = Envelope { name: "index of signatures", magic: *b"CRNG", version: 1 };
/// Two for each of a quarter of a million large files, or 16 TB of sections, in about 40 MB of memory.
pub const MOST_SLOTS: usize = 1 << 19;
/// Above any index with that many.
pub const MAX_INDEX_BYTES: u64 = MOST_SLOTS as u64 * 48;
/// Several times the usual sheet of a whole section. It caps what a damaged index can make us allocate.
pub const MAX_RECORD_BYTES: usize = 32 << 20;

#[derive(Default, Serialize, Deserialize)]
pub struct Index {
    /// How often the blocks of new signatures are doubled.
    pub doublings: u8,
    /// Whether the last pass stopped early, so that its records are needed though no snapshot has them yet.
    pub is_unfinished: bool,
    /// What has been added since records were last compared with a snapshot.
    pub unswept_bytes: u64,
    /// In the log's order.
    pub slots: Vec<Slot>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Slot {
    pub key: u64,
    /// The key in the parent snapshot. It finds the record too, in case the new snapshot is never committed.
    pub former_key: u64,
    pub offset: u64,
    /// Zero once the record is dropped.
    pub len: u32,
    pub capacity: u32,
    /// The fewest of any of its entries.
    pub doublings: u8,
    /// Whether tonight's snapshot needs it, so that no other section may take it over.
    #[serde(skip)]
    pub is_claimed: bool,
}

impl Slot {
    pub fn end(&self) -> u64 {
        self.offset + u64::from(self.capacity)
    }
}

impl Index {
    pub fn encode(&self) -> Vec<u8> {
        ENVELOPE.encode(self)
    }

    /// Keeps the slots that lie in order within a log of `log_bytes`.
    pub fn decode(bytes: &[u8], log_bytes: u64) -> Option<Self> {
        let (mut index, mut end) = (ENVELOPE.decode::<Self>(bytes).ok()?, 0);
        index.slots.truncate(MOST_SLOTS);
        index.slots.retain(|slot| {
            let is_sound = (1..=slot.capacity).contains(&slot.len)
                && slot.capacity as usize <= 2 * MAX_RECORD_BYTES
                && slot.doublings <= MOST_DOUBLINGS
                && (end..log_bytes).contains(&slot.offset)
                && u64::from(slot.capacity) <= log_bytes - slot.offset;
            end = if is_sound { slot.end() } else { end };
            is_sound
        });
        Some(index).filter(|index| index.doublings <= MOST_DOUBLINGS)
    }
}
