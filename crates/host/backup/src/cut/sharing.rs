//! Decides which files stay out of sharing between hosts.
//!
//! Any host can name a shared chunk from its content, so it can test guesses at a password in a file that it
//! otherwise knows. Small files that not everyone on their own host may read therefore get private chunks.

use cairn_core::Level;
use cairn_format::{
    chunk::Sharing,
    tree::{Entry, Extent},
};

use super::cutter::Cutter;

/// It covers configuration files, and leaves most bytes shared. See `journal/private-files.md`.
pub const PRIVATE_BYTES: u64 = 256 << 10;

impl Cutter<'_> {
    /// `is_public` is asked only if the answer matters.
    pub fn sharing(&self, size: u64, is_public: impl FnOnce() -> bool) -> Sharing {
        if self.level >= Level::SECOND && size <= PRIVATE_BYTES && !is_public() {
            Sharing::Private
        } else {
            Sharing::Fleet
        }
    }

    /// Whether an unchanged file must be read again, since its chunks are shared and shouldn't be. A folder above it
    /// has been closed, or a release without private chunks saved it.
    pub fn is_exposed(&self, old: &Entry, is_public: impl FnOnce() -> bool) -> bool {
        old.kind.extent().is_some_and(|Extent { len, chunk }| {
            chunk.is_some_and(|chunk| !chunk.is_private()) && self.sharing(len, is_public) == Sharing::Private
        })
    }
}
