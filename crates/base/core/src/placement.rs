//! Where objects and chunks are.

use std::{fmt, ops::Range, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{ChunkId, Error, GroupId, IdRange, Numbered, ObjectId, Result, error};

/// An erasure code: any `data` of the `data + parity` shards rebuild the object. With one data shard, every
/// shard is a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Code {
    pub data: u8,
    pub parity: u8,
}

impl Code {
    /// A write waits for every shard, so wider codes only add to its tail.
    pub const MAX_WIDTH: usize = 32;

    pub fn width(self) -> usize {
        usize::from(self.data) + usize::from(self.parity)
    }

    pub fn default_for(nodes: usize) -> Self {
        let (data, parity) = match nodes {
            0..=1 => (1, 0),
            2 => (1, 1),
            3..=5 => (1, 2),
            6..=11 => (4, 2),
            _ => (8, 3),
        };
        Self { data, parity }
    }
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}+{}", self.data, self.parity)
    }
}

impl FromStr for Code {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        text.split_once('+')
            .and_then(|(data, parity)| Some(Self { data: data.parse().ok()?, parity: parity.parse().ok()? }))
            .filter(|code| code.data > 0 && code.width() <= Self::MAX_WIDTH)
            .filter(|code| code.parity > 0 || code.data == 1)
            .ok_or_else(|| {
                error!(
                    Invalid,
                    "{text:?} is not a code; write data+parity shards such as 4+2, at most {} in all, or 1+0 \
                     for a single copy",
                    Self::MAX_WIDTH
                )
            })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ObjectKind {
    Pack,
    Segment,
    SnapshotRecord,
}

/// All that is needed to read an object, given the list of groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Numbered)]
pub struct ObjectRef {
    pub id: ObjectId,
    pub group: GroupId,
    pub len: u32,
}

/// Where one copy of a chunk lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place {
    pub pack: ObjectRef,
    pub offset: u32,
    pub len: u32,
}

impl Place {
    pub fn range(&self) -> Range<u32> {
        self.offset..self.offset.saturating_add(self.len)
    }
}

/// One element of the index, which is a set of these. They sort by chunk, then by pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub chunk: ChunkId,
    pub place: Place,
}

/// A segment, as the ledger lists it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Numbered)]
pub struct SegmentRef {
    pub object: ObjectRef,
    /// The segment's name. A reader checks what it fetched against this.
    pub hash: [u8; 32],
    /// Every entry lies in this range.
    pub range: IdRange,
    pub entries: u32,
    /// Zero for a delta, whose entries count only for packs of the delta's own writer. Only nodes commit
    /// higher levels.
    pub level: u8,
}
