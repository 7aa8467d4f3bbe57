//! The format of the progress log: frames of `len:u32 envelope(postcard(Frame))`, each appended by one `write`.
//!
//! Nothing is synced. What a crash tears fails its checksum, and is read from the source again.

use std::io::Read;

use cairn_core::envelope::Envelope;
use cairn_format::chunk::ChunkRef;
use serde::{Deserialize, Serialize};

const FRAME: Envelope = Envelope { name: "progress log", magic: *b"CRNG", version: 1 };
/// Above any frame that we write. It caps what a damaged length can make us allocate.
const MOST_FRAME_BYTES: u32 = 16 << 20;

/// A small file, or a section of a large one, that a backup has read.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// A hash of all that must be the same for it to count: the path, volume, stamp and range.
    pub name: [u8; 16],
    pub len: u64,
    pub chunk: ChunkRef,
    pub checksum: u64,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    pub notes: Vec<Note>,
    /// Each is a hash of a chunk and a pack. The backup wrote that copy, or verified it.
    pub receipts: Vec<u64>,
}

impl Frame {
    pub fn encode(&self) -> Vec<u8> {
        let body = FRAME.encode(self);
        [&(body.len() as u32).to_le_bytes()[..], &body].concat()
    }

    /// The next frame and its length. `None` at the end of the log, or of what is sound.
    pub fn read(log: &mut impl Read) -> Option<(Self, u64)> {
        let (mut len, mut body) = ([0; 4], Vec::new());
        log.read_exact(&mut len).ok()?;
        let len = Some(u32::from_le_bytes(len)).filter(|&len| len <= MOST_FRAME_BYTES)?;
        log.take(len.into()).read_to_end(&mut body).ok().filter(|&read| read == len as usize)?;
        Some((FRAME.decode(&body).ok()?, 4 + u64::from(len)))
    }
}
