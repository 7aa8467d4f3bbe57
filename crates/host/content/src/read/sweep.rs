//! Plans how to read a stretch of a fragmented file in one sweep of a spinning disk's head. Nothing here does I/O.
//!
//! Btrfs moves each page that is overwritten, so a database is soon in tens of thousands of pieces for each gigabyte.
//! In the file's order each costs two seeks. In the disk's, those that were written together are read together.

use std::ops::Range;

use cairn_sys::file_map::Mapping;

/// A disk reads this much in the time of one seek.
const SEEK_BYTES: u64 = 1 << 20;

/// The sorted `wanted` ranges of a file, in the order of the disk. `None` if the file's own order does nearly as well.
pub fn plan(extents: &[Mapping], wanted: &[Range<u64>]) -> Option<Vec<Range<u64>>> {
    let mut pieces = Vec::new();
    for extent in extents {
        let end = extent.offset.saturating_add(extent.len);
        let first = wanted.partition_point(|range| range.end <= extent.offset);
        for range in wanted[first..].iter().take_while(|range| range.start < end) {
            let piece = range.start.max(extent.offset)..range.end.min(end);
            pieces.push((extent.address.saturating_add(piece.start - extent.offset), piece));
        }
    }
    let in_file_order = cost(&pieces);
    pieces.sort_unstable_by_key(|(address, _)| *address);
    // Going through the page cache costs the processor more, so the gain must be clear.
    (cost(&pieces) < in_file_order - in_file_order / 8)
        .then(|| pieces.into_iter().map(|(_, piece)| piece).collect())
}

/// In bytes that the disk could have read meanwhile. It reads on over a short gap.
fn cost(pieces: &[(u64, Range<u64>)]) -> u64 {
    let (mut head, mut total) = (None, 0);
    for (address, piece) in pieces {
        let gap = head.and_then(|head| address.checked_sub(head)).unwrap_or(SEEK_BYTES);
        total += gap.min(SEEK_BYTES) + (piece.end - piece.start);
        head = address.checked_add(piece.end - piece.start);
    }
    total
}

#[test]
fn pages_that_were_moved_are_read_last_and_a_file_in_a_few_pieces_is_left_alone() {
    let extent = |offset, address, len| Mapping { offset, address, len, flags: 0 };
    let moved =
        [extent(0, 0, 40), extent(40, 1 << 30, 10), extent(50, 50, 30), extent(80, (1 << 30) + 10, 20)];
    assert_eq!(plan(&moved, &[5..60, 70..90]).unwrap(), [5..40, 50..60, 70..80, 40..50, 80..90]);
    let halves = [extent(0, 1 << 30, 16 << 20), extent(16 << 20, 0, 16 << 20)];
    assert_eq!(plan(&halves, &[0..1 << 20, 2 << 20..32 << 20]), None);
}
