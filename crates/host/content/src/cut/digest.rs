//! A hash of a file's bytes that doesn't depend on how they are cut, named or patched.
//!
//! Each name of a hard link is read by itself, and may get other chunks. A restore tells by this that they held the
//! same bytes. See `journal/hard-links.md`.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use super::zeros::is_zero;

/// Zeros are left out at the end of each stretch of this length. Space that is allocated but unwritten is a hole for
/// one name and zeros for the next, so the two must hash alike.
const STRETCH_BYTES: u64 = 64 << 10;

/// The hash of each section that isn't all zeros, by its offset, since they are read in any order.
#[derive(Default)]
pub struct FileDigest(Mutex<BTreeMap<u64, Option<blake3::Hash>>>);

impl FileDigest {
    pub fn section(&self, offset: u64) -> SectionDigest<'_> {
        SectionDigest { file: self, offset, hasher: blake3::Hasher::new(), start: 0, stretch: Vec::new() }
    }

    pub fn finish(&self) -> [u8; 16] {
        let (mut hasher, mut digest) = (blake3::Hasher::new(), [0; 16]);
        self.0.lock().values().flatten().for_each(|hash| _ = hasher.update(hash.as_bytes()));
        hasher.finalize_xof().fill(&mut digest);
        digest
    }
}

pub struct SectionDigest<'f> {
    file: &'f FileDigest,
    offset: u64,
    hasher: blake3::Hasher,
    /// Where in the file the stretch in hand begins, and its bytes so far.
    start: u64,
    stretch: Vec<u8>,
}

impl SectionDigest<'_> {
    /// Offsets must rise. What is passed over counts as zeros.
    pub fn add(&mut self, mut offset: u64, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let within = offset % STRETCH_BYTES;
            if offset - within != self.start {
                self.end_stretch();
                self.start = offset - within;
            }
            let (now, later) = bytes.split_at(bytes.len().min((STRETCH_BYTES - within) as usize));
            self.stretch.resize(within as usize, 0);
            self.stretch.extend_from_slice(now);
            (offset, bytes) = (offset + now.len() as u64, later);
        }
    }

    fn end_stretch(&mut self) {
        if !is_zero(&self.stretch) {
            let len = self.stretch.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
            self.stretch.truncate(len);
            let hash = blake3::hash(&self.stretch);
            self.hasher.update(&self.start.to_le_bytes()).update(hash.as_bytes());
        }
        self.stretch.clear();
    }

    pub fn finish(mut self) {
        self.end_stretch();
        self.file.0.lock().insert(self.offset, (self.hasher.count() > 0).then(|| self.hasher.finalize()));
    }
}
