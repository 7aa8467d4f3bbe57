//! A hash of a file's bytes that doesn't depend on how they are cut, named or patched.
//!
//! Each name of a hard link is read by itself, and may get other chunks. A restore tells by this that they held the
//! same bytes. See `journal/hard-links.md`.

use std::collections::BTreeMap;

use parking_lot::Mutex;

/// The hash of each section, by its offset, since they are read in any order.
#[derive(Default)]
pub struct FileDigest(Mutex<BTreeMap<u64, blake3::Hash>>);

impl FileDigest {
    pub fn add(&self, section_offset: u64, hash: blake3::Hash) {
        self.0.lock().insert(section_offset, hash);
    }

    pub fn finish(&self) -> [u8; 16] {
        let (mut hasher, mut digest) = (blake3::Hasher::new(), [0; 16]);
        self.0.lock().values().for_each(|hash| _ = hasher.update(hash.as_bytes()));
        hasher.finalize_xof().fill(&mut digest);
        digest
    }
}
