//! What the index's rows mean. The top two bits of a key give its class, and each value leads to a folder.

use std::ops::Range;

use cairn_content::{folder::PathKey, store::table::Row};
use cairn_source::trust::spot_check::moment_of;

/// A name, by the moment at which its first stripe is checked, and then by its inode. So the names that are due lie together,
/// and so do neighbouring inodes.
const NAME: u64 = 0;
/// Each further stripe of a large file, likewise.
const STRIPE: u64 = 1 << 62;
/// A folder, by its path.
const FOLDER: u64 = 2 << 62;
/// A file with patches, by the first day of any of them.
const PATCHED: u64 = 3 << 62;
const INODE_BITS: u32 = 30;

/// The value's lowest bit says whether the spot check has anything to read there.
fn row(key: u64, folder: PathKey, is_checked: bool) -> Row {
    [key, folder << 1 | u64::from(is_checked)]
}

pub fn folder_of([_, value]: Row) -> PathKey {
    value >> 1
}

pub fn is_checked([_, value]: Row) -> bool {
    value & 1 == 1
}

fn stripe_key(inode: u64, stripe: u64) -> u64 {
    let class = if stripe == 0 { NAME } else { STRIPE };
    class | (moment_of(inode, stripe) << INODE_BITS) | (inode % (1 << INODE_BITS))
}

/// Other inodes may have the same key, which only leads to needless visits.
pub fn inode_key(inode: u64) -> u64 {
    stripe_key(inode, 0)
}

pub fn folder_key(folder: PathKey) -> u64 {
    FOLDER | folder
}

pub fn name(inode: u64, above: PathKey, has_content: bool) -> Row {
    row(inode_key(inode), above, has_content)
}

pub fn stripe(inode: u64, stripe: u64, above: PathKey) -> Row {
    row(stripe_key(inode, stripe), above, true)
}

pub fn folder(own: PathKey, above: PathKey) -> Row {
    row(folder_key(own), above, false)
}

pub fn patched(first_day: u32, above: PathKey) -> Row {
    row(PATCHED | u64::from(first_day), above, true)
}

/// The keys, in order, of the stripes with these moments, and of the patches from these days.
pub fn due(moments: &[Range<u64>], days: &[Range<u64>]) -> Vec<[u64; 2]> {
    let keys = |class: u64, shift: u32, spans: &[Range<u64>]| {
        let spans = spans.iter().filter(|span| !span.is_empty());
        Vec::from_iter(spans.map(|span| [class | span.start << shift, class | ((span.end << shift) - 1)]))
    };
    [keys(NAME, INODE_BITS, moments), keys(STRIPE, INODE_BITS, moments), keys(PATCHED, 0, days)].concat()
}
