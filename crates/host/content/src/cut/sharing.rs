//! Decides which chunks stay out of sharing between hosts. Nothing here does I/O.
//!
//! Any host can name a shared chunk from its content, so it can test guesses at a password in a chunk that it otherwise
//! knows. What is closed to some user of its own host, and short enough to be guessed, therefore gets private chunks.
//! See `journal/private-files.md`.

use cairn_format::{
    chunk::{ChunkKind, ChunkRef, Sharing},
    keys::HostKeys,
    tree::Region,
};

/// It covers configuration files, and leaves most bytes shared.
pub const PRIVATE_BYTES: u64 = 256 << 10;

/// Which chunks of one file are private.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Privacy {
    /// Everyone on its host may read the file.
    Nothing,
    /// Its patches, and its chunks of fewer than so many bytes. This is for a large closed file, such as a disk image.
    Below(usize),
    /// This is for a small closed file, and for a stream.
    Everything,
}

impl Privacy {
    /// The chunker makes a chunk of under `least_chunk_bytes` only at an end of the data, such as a line that was just
    /// appended. No other bytes are then in the way of a guess.
    pub fn of_closed_file(size: u64, least_chunk_bytes: usize) -> Self {
        if size <= PRIVATE_BYTES { Self::Everything } else { Self::Below(least_chunk_bytes) }
    }

    pub fn name_chunk(self, keys: &HostKeys, content: &[u8]) -> ChunkRef {
        self.sharing_of(content).name(keys, content)
    }

    pub fn sharing_of(self, content: &[u8]) -> Sharing {
        if self.may_share(|| unpadded_bytes(content)) { Sharing::Fleet } else { Sharing::Private }
    }

    pub fn name_patch(self, keys: &HostKeys, script: &[u8]) -> ChunkRef {
        let sharing = if self == Self::Nothing { Sharing::Fleet } else { Sharing::Private };
        sharing.name(keys, script)
    }

    /// A patch keeps its bases in the store, so they must obey the same rule as the file's own chunks.
    pub fn allows_base(self, base: &ChunkRef, unpadded_bytes: usize) -> bool {
        base.is_private() || self.may_share(|| unpadded_bytes)
    }

    /// Whether the file may keep a region of its last version, as far as the tree shows.
    pub fn allows(self, region: &Region) -> bool {
        let Some(shared) = region.chunk.filter(|chunk| !chunk.is_private()) else {
            return self != Self::Everything || region.chunks().all(|base| base.is_private());
        };
        match self {
            Self::Nothing => true,
            Self::Below(bytes) => {
                shared.kind == ChunkKind::Tree || (region.patch.is_none() && region.len >= bytes as u64)
            }
            Self::Everything => false,
        }
    }

    fn may_share(self, unpadded_bytes: impl FnOnce() -> usize) -> bool {
        match self {
            Self::Nothing => true,
            Self::Below(bytes) => unpadded_bytes() >= bytes,
            Self::Everything => false,
        }
    }
}

/// The zeros around one record in a preallocated log are as easy to guess as a hole.
pub fn unpadded_bytes(content: &[u8]) -> usize {
    // Whole blocks go first, which is many times faster for the long runs in a disk image.
    const ZEROS: [u8; 256] = [0; 256];
    let mut rest = content;
    for zeros in [&ZEROS[..], &[0]] {
        while let Some(shorter) = rest.strip_prefix(zeros).or_else(|| rest.strip_suffix(zeros)) {
            rest = shorter;
        }
    }
    rest.len()
}
