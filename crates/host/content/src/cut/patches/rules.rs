//! Which patches are worthwhile, and when a region is stored whole again. Nothing here does I/O.

use cairn_format::tree::{History, Region};

use crate::cut::is_zero;

/// Stands in for the stored size of a patch or a chunk, which only compressing it would tell. Runs of zeros cost nothing.
pub fn weight(bytes: &[u8]) -> usize {
    let is_empty = |piece: &[u8]| piece[0] == 0 && is_zero(piece);
    bytes.chunks(256).filter(|piece| !is_empty(piece)).map(<[u8]>::len).sum()
}

/// Whether tonight is the night on which a section with these regions starts afresh.
///
/// If each region chose its own night, a section's bases would lie in the packs of many nights, and would die one by
/// one. Restores would seek between them, and collection would copy them.
pub fn is_renewal_due<'r>(regions: impl Iterator<Item = &'r Region>) -> bool {
    let (mut all, mut patched, mut due) = (0, 0, 0);
    for region in regions {
        all += 1;
        patched += usize::from(region.patch.is_some());
        due += usize::from(region.patch.as_ref().is_some_and(|patch| patch.history.is_due));
    }
    // The few patches that outlast a renewal, since they didn't change that night, mustn't start another.
    due * 5 > patched * 2 && due * 8 > all
}

/// Whether a section changes so little that reading its finest signatures each night would cost more than they save.
pub fn is_quiet(kept_bytes: u64, changed_bytes: u64) -> bool {
    // The sheet for less than this takes a disk less time to read than to find.
    const LEAST_BYTES: u64 = 8 << 20;
    kept_bytes >= LEAST_BYTES.max(3 * changed_bytes)
}

/// Whether a base that gives `given_bytes` of a region repays its place in the tree, and its fetching by each restore.
/// An earlier patch has `literal_bytes`. Once most of those are overwritten, the rest are stored again.
pub fn is_worth_fetching(given_bytes: usize, region_bytes: usize, literal_bytes: Option<usize>) -> bool {
    const LEAST_SHARE: usize = 32;
    // A base's reference is stored again whenever a neighbour changes.
    const LEAST_OF_A_PATCH: usize = 1 << 10;
    given_bytes > region_bytes / LEAST_SHARE
        && literal_bytes.is_none_or(|bytes| given_bytes >= LEAST_OF_A_PATCH.max(bytes / 2))
}

/// The history of a region whose patch builds on `earlier_bytes` of other patches. It is `None` if a restore would read more
/// in patches than the region has. The region falls due before that, so that its section starts afresh together.
pub fn after_stacking(
    history: History,
    earlier_bytes: usize,
    patch_bytes: usize,
    region_bytes: usize,
) -> Option<History> {
    let bytes = earlier_bytes + patch_bytes;
    (bytes <= region_bytes)
        .then_some(History { is_due: history.is_due || bytes * 4 > region_bytes * 3, ..history })
}

/// The history after one more patch, or `None` if the patch is too large: a restore reads both it and its base.
///
/// A patch repeats the changes that none of its few bases has, so patches grow. The mean cost of a night is least if the region
/// starts afresh once a patch would raise that mean. Being late costs little, so it then waits for its section.
pub fn after_patch(before: History, patch_bytes: usize, whole_bytes: usize) -> Option<History> {
    let patches = before.patches.saturating_add(1);
    let mean_bytes = (whole_bytes as u64 + u64::from(before.stored_bytes)) / u64::from(patches);
    let stored_bytes = before.stored_bytes.saturating_add(patch_bytes as u32);
    let is_due = patch_bytes as u64 > mean_bytes;
    (patch_bytes * 5 <= whole_bytes * 3).then_some(History { patches, stored_bytes, is_due, ..before })
}

#[test]
fn a_region_falls_due_when_starting_afresh_makes_the_mean_night_cheapest() {
    let (whole, nightly) = (20_000, 400);
    let next = |history: &History| after_patch(*history, nightly * (history.patches as usize + 1), whole);
    let due =
        std::iter::successors(Some(History::default()), next).position(|history| history.is_due).unwrap();
    let mean = |nights: &usize| (whole + nightly * (0..*nights).sum::<usize>()) / nights;
    assert_eq!(mean(&due), (1..100).map(|nights| mean(&nights)).min().unwrap());
}
