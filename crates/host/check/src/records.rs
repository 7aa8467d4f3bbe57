//! The sets that a check keeps on disk.

use std::{collections::BTreeMap, sync::Arc};

use cairn_core::{ChunkId, Entry, GroupId, ObjectId, ObjectRef, Place, Result};
use cairn_env::{
    Disk,
    sorter::{Record, Sorter},
};
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::{HostKeys, Key},
};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::context::KeyNumber;

/// The memory of each set.
const BUFFER_BYTES: usize = 16 << 20;
/// How many records are worked on at a time.
const PAGE_RECORDS: usize = 1 << 16;

pub struct Sets {
    pub disk: Arc<dyn Disk>,
    /// Every chunk that a snapshot names.
    pub needs: Sorter<Need>,
    pub edges: Sorter<Edge>,
    pub copies: Sorter<StoredCopy>,
    /// The needs that may have no good copy.
    pub doubts: Sorter<Need>,
    /// The needed copies in rejected packs.
    pub rejected: Sorter<StoredCopy>,
}

impl Sets {
    pub fn new(disk: &Arc<dyn Disk>) -> Self {
        Self {
            disk: disk.clone(),
            needs: Sorter::new(disk.clone(), "needs".into(), BUFFER_BYTES),
            edges: Sorter::new(disk.clone(), "edges".into(), BUFFER_BYTES),
            copies: Sorter::new(disk.clone(), "copies".into(), BUFFER_BYTES),
            doubts: Sorter::new(disk.clone(), "doubts".into(), BUFFER_BYTES),
            rejected: Sorter::new(disk.clone(), "rejected".into(), BUFFER_BYTES),
        }
    }
}

/// All of a set, in order. Records that share a key come in one page.
pub fn pages<T: Record>(set: &mut Sorter<T>) -> impl Iterator<Item = Result<Vec<T>>> {
    set.sort();
    let mut next = Some(0);
    std::iter::from_fn(move || {
        let page = set.page(next.take()?, PAGE_RECORDS);
        Some(page.map(|(records, following)| {
            next = following;
            records
        }))
    })
}

/// A short name for a reference. It covers the key, so that a tree which names another's chunk wrongly doesn't
/// make that chunk seem lost to all.
pub fn fingerprint(reference: &ChunkRef) -> u64 {
    reference.id.prefix() ^ ChunkId(reference.key.0).prefix() ^ reference.kind as u64
}

/// A tree chunk and one of its children, by their fingerprints.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Edge {
    pub child: u64,
    pub parent: u64,
}

impl Record for Edge {
    fn key(&self) -> u64 {
        self.child
    }
}

/// A chunk, and what it takes to verify it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Need {
    id: [u8; 32],
    key: [u8; 32],
    /// Zero for an index entry, which has no key.
    kind: u32,
    /// Zero for a shared data chunk, which is the same for all hosts.
    key_number: u32,
}

impl Need {
    pub fn new(reference: &ChunkRef, key_number: KeyNumber) -> Self {
        let kind = if reference.kind == ChunkKind::Data { 1 } else { 2 };
        let key_number =
            if reference.kind == ChunkKind::Data && !reference.is_private() { 0 } else { key_number.0 };
        Self { id: reference.id.0, key: reference.key.0, kind, key_number }
    }

    pub fn id(&self) -> ChunkId {
        ChunkId(self.id)
    }

    pub fn key_number(&self) -> KeyNumber {
        KeyNumber(self.key_number)
    }

    pub fn reference(&self) -> Option<ChunkRef> {
        let kind = [None, Some(ChunkKind::Data), Some(ChunkKind::Tree)][self.kind as usize]?;
        Some(ChunkRef { kind, id: self.id(), key: Key(self.key) })
    }

    /// Passes anything if there is no key.
    pub fn verify(&self, keys: &BTreeMap<KeyNumber, HostKeys>, stored: &[u8]) -> Result<()> {
        let keys = keys.get(&self.key_number()).or(keys.values().next());
        self.reference()
            .zip(keys)
            .map_or(Ok(()), |(reference, keys)| Chunk::open(keys, &reference, stored).map(drop))
    }
}

impl Record for Need {
    fn key(&self) -> u64 {
        self.id().prefix()
    }
}

/// A chunk at one place. These sort by pack, then by offset.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct StoredCopy {
    pack: u64,
    group: u32,
    pack_len: u32,
    offset: u32,
    len: u32,
    pub need: Need,
}

impl StoredCopy {
    pub fn new(need: Need, Place { pack, offset, len }: Place) -> Self {
        Self { pack: pack.id.0, group: pack.group.0, pack_len: pack.len, offset, len, need }
    }

    pub fn of_entry(entry: &Entry) -> Self {
        Self::new(Need { id: entry.chunk.0, key: [0; 32], kind: 0, key_number: 0 }, entry.place)
    }

    pub fn pack(&self) -> ObjectRef {
        ObjectRef { id: ObjectId(self.pack), group: GroupId(self.group), len: self.pack_len }
    }

    pub fn entry(&self) -> Entry {
        Entry {
            chunk: self.need.id(),
            place: Place { pack: self.pack(), offset: self.offset, len: self.len },
        }
    }
}

impl Record for StoredCopy {
    fn key(&self) -> u64 {
        self.pack
    }
}
