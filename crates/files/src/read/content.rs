//! What restoring and archiving both need to know of a file's content.

use cairn_core::envelope::encode;

use crate::tree::{Content, Entry, Kind};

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
