//! Looks at the first bytes of each file as they pass. Reading them later would cost a seek for each changed file.

use std::{
    hash::BuildHasher,
    io::{self, Read},
    sync::OnceLock,
};

use cairn_format::tree::Content;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};

/// QEMU puts the names of an image's other files right after its header, and allows each 1,023 bytes.
pub const HEAD_BYTES: usize = 4096;
/// They just fill a table of 4 MB.
const MOST_VERDICTS: usize = 229_000;

/// Passes a file's bytes on, and keeps the first ones.
pub struct Head<R> {
    source: R,
    room: usize,
    pub bytes: Vec<u8>,
}

impl<R> Head<R> {
    pub fn new(source: R, is_at_start: bool) -> Self {
        Self { source, room: if is_at_start { HEAD_BYTES } else { 0 }, bytes: Vec::new() }
    }
}

impl<R: Read> Read for Head<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.source.read(buffer)?;
        self.bytes.extend_from_slice(&buffer[..len.min(self.room - self.bytes.len())]);
        Ok(len)
    }
}

/// What a judge has said of the heads that this pass has read, by the [hashes](hash_of) of their files' contents.
#[derive(Default)]
pub struct Verdicts {
    judge: OnceLock<fn(&[u8]) -> bool>,
    given: Mutex<FxHashMap<u64, bool>>,
}

pub fn hash_of(content: &Content) -> u64 {
    match content {
        Content::Inline(bytes) => FxBuildHasher.hash_one(bytes),
        Content::Extent(extent) => FxBuildHasher.hash_one(extent.chunk.map(|chunk| chunk.id)),
    }
}

impl Verdicts {
    pub fn appoint(&self, judge: fn(&[u8]) -> bool) {
        self.judge.get_or_init(|| judge);
    }

    /// `None` if the file's start wasn't read, or there was no room.
    pub fn of(&self, content_hash: u64) -> Option<bool> {
        self.given.lock().get(&content_hash).copied()
    }

    pub(super) fn judge(&self, head: &[u8]) -> Option<bool> {
        self.judge.get().map(|judge| judge(head))
    }

    pub(super) fn note(&self, content: &Content, verdict: bool) {
        let mut given = self.given.lock();
        if given.len() < MOST_VERDICTS {
            given.insert(hash_of(content), verdict);
        }
    }
}
