//! What the Cut stage knows for a whole pass.

use cairn_format::keys::HostKeys;

use super::{chunker::Chunker, days::Days, sharing::Privacy, signatures::Signatures};
use crate::{report::Report, store::ParentSnapshot};

/// A file of fewer mean chunks isn't patched: what it could save doesn't repay the longer restore.
const LEAST_CHUNKS: u64 = 8;

pub struct Cutter<'a> {
    pub keys: HostKeys,
    pub chunker: Chunker,
    /// Without it no patches are made.
    pub signatures: Option<&'a Signatures>,
    pub days: Days,
    pub parent: &'a ParentSnapshot<'a>,
    pub report: &'a Report<'a>,
}

impl Cutter<'_> {
    /// `is_public` says whether every user of this host may read the file.
    pub fn privacy_of_file(&self, size: u64, is_public: bool) -> Privacy {
        match is_public {
            true => Privacy::Nothing,
            false => Privacy::of_closed_file(size, self.chunker.least_bytes()),
        }
    }

    /// Whether a file of this size is signed, and may then be patched.
    pub fn is_large(&self, size: u64) -> bool {
        size >= LEAST_CHUNKS * self.chunker.mean_bytes() as u64
    }
}
