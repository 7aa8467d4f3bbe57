//! What restoring and archiving both need to know of a file's content.

use bytes::Bytes;
use cairn_core::{Result, ensure, envelope::encode};
use cairn_format::chunk::Chunk;

use crate::tree::{Content, Entry, Extent, Kind};

/// The bytes of a data piece, given what reading its chunk gave.
pub fn bytes_of(piece: &Extent, chunk: Result<Chunk>) -> Result<Bytes> {
    let chunk = chunk?;
    let (id, len) = (chunk.id(), piece.len);
    ensure!(
        chunk.content.len() as u64 == len,
        Corrupt,
        "chunk {id} doesn't have the {len} bytes that its tree says"
    );
    Ok(chunk.content)
}

/// Equal for the entries that were names of one file. A hash, as a restore keeps one for each such file.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Identity(pub [u8; 16]);

impl Identity {
    /// `None` if the file had only one name.
    pub fn of(entry: &Entry) -> Option<Self> {
        let (link, access) = (entry.hard_link?, (entry.permissions, entry.uid, entry.gid));
        let mut described = encode(&(link, access, &entry.xattrs));
        described.extend(match &entry.kind {
            Kind::File(Content::Inline(bytes)) => encode(&('i', bytes)),
            Kind::File(Content::Extent(extent)) => encode(&('e', extent.len, extent.chunk)),
            Kind::Symlink(target) => encode(&('l', target)),
            Kind::Special(special) => encode(&('s', special)),
            Kind::Directory(_) => return None,
        });
        blake3::hash(&described).as_bytes().first_chunk().copied().map(Self)
    }
}
