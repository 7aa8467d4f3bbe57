//! What restoring and archiving both need to know of a file's content.

use std::collections::HashMap;

use cairn_core::envelope::encode;
use cairn_format::tree::{Content, Entry, Kind};

/// A batch ends once it holds this much content. One thread decodes it.
pub const BATCH_BYTES: u64 = 2 << 20;

/// How many of the places for batches in memory one takes: from 1 to 4. An aged section of an image overfills a batch,
/// and while it is put together, its chunks take several times its size.
pub fn places_for_batch(content_bytes: u64) -> u32 {
    1 + (content_bytes.saturating_sub(BATCH_BYTES) / (BATCH_BYTES / 2)).min(3) as u32
}

/// Equal for the entries that were names of one file. A hash, as a restore keeps one for each such file.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Identity(pub [u8; 16]);

impl Identity {
    /// `None` if the file had only one name.
    fn by_chunks(entry: &Entry) -> Option<Self> {
        entry.hard_link?;
        Self::with_content(
            entry,
            match &entry.kind {
                Kind::File(Content::Inline(bytes)) => encode(&('i', bytes)),
                Kind::File(Content::Extent(extent)) => encode(&('e', extent.len, extent.chunk)),
                Kind::Symlink(target) => encode(&('l', target)),
                Kind::Special(special) => encode(&('s', special)),
                Kind::Directory(_) => return None,
            },
        )
    }

    /// Each name is read apart, so the same bytes may have become other chunks: private under one name and shared
    /// under another, or a patch under only one.
    fn by_digest(entry: &Entry) -> Option<Self> {
        Self::with_content(entry, encode(&('d', entry.size(), entry.hard_link?.digest?)))
    }

    /// Below level 3 there is no digest. Equal stamps show that the file hadn't changed.
    fn by_stamp(entry: &Entry) -> Option<Self> {
        let (_, stamp, len) = (entry.hard_link?, entry.stamp?, entry.kind.extent()?.len);
        let times = [stamp.ctime, entry.mtime].map(|time| (time.seconds, time.nanoseconds));
        Self::with_content(entry, encode(&('t', len, times)))
    }

    fn with_content(entry: &Entry, content: Vec<u8>) -> Option<Self> {
        let (link, access) = (entry.hard_link?, (entry.permissions, entry.uid, entry.gid));
        let mut described = encode(&(link.device, link.inode, access, &entry.xattrs));
        described.extend(content);
        blake3::hash(&described).as_bytes().first_chunk().copied().map(Self)
    }

    /// Two entries were names of one file if they have any of these in common.
    pub fn all_of(entry: &Entry) -> Vec<Self> {
        [Self::by_chunks, Self::by_digest, Self::by_stamp].iter().filter_map(|by| by(entry)).collect()
    }
}

/// What is kept of the first name of each file that has several.
pub struct FirstNames<T>(HashMap<Identity, T>);

impl<T> Default for FirstNames<T> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<T: Clone> FirstNames<T> {
    /// The earlier name of the file with these identities. If it has none, `first` describes this one.
    pub fn earlier(&mut self, identities: Vec<Identity>, first: impl FnOnce() -> T) -> Option<T> {
        if identities.is_empty() {
            return None;
        }
        let earlier = identities.iter().find_map(|identity| self.0.get(identity)).cloned();
        let name = earlier.clone().unwrap_or_else(first);
        for identity in identities {
            self.0.entry(identity).or_insert_with(|| name.clone());
        }
        earlier
    }
}
