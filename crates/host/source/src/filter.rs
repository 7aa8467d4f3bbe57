//! What a backup leaves out.

use std::os::fd::BorrowedFd;

use super::{inspect, patterns::Patterns};

pub const CACHE_TAG_NAME: &[u8] = b"CACHEDIR.TAG";
const CACHE_TAG_SIGNATURE: &[u8; 43] = b"Signature: 8a477f597d28d172789f06886806bc55";

/// None of this applies to a path that the backup names.
#[derive(Default)]
pub struct Filter {
    pub patterns: Option<Patterns>,
    /// Leave out the content of directories with a `CACHEDIR.TAG`.
    pub skip_caches: bool,
    /// Save mount points as empty directories. A btrfs subvolume that isn't mounted is no mount point.
    pub one_file_system: bool,
}

pub fn is_tagged_as_cache(directory: BorrowedFd) -> bool {
    let mut start = [0; CACHE_TAG_SIGNATURE.len()];
    let read = inspect::open_file(directory, CACHE_TAG_NAME, false)
        .and_then(|tag| rustix::io::pread(tag, &mut start, 0));
    read.is_ok() && start == *CACHE_TAG_SIGNATURE
}
