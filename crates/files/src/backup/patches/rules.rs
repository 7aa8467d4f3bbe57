//! When a region is stored whole again. Nothing here does I/O.

use cairn_format::tree::{History, Patch};

/// Deleted bytes live on in a base, so a region is stored whole after this many days of patches, and up to
/// [`SPREAD_DAYS`] more, which keeps a file's regions from all falling due on one night.
const LEAST_DAYS: u32 = 42;
const SPREAD_DAYS: u64 = 12;
/// How often the tree of a file that no longer changes is searched for such regions.
const SEARCH_DAYS: u64 = 7;

/// Days since 1970.
#[derive(Clone, Copy, Default)]
pub struct Days {
    pub today: u32,
    pub of_parent: u32,
}

impl Days {
    /// A day far ahead comes from a clock that was wrong, and mustn't keep the base alive.
    pub fn has_expired(self, patch: &Patch) -> bool {
        let spread = patch.bases.first().map_or(0, |base| base.id.prefix() % SPREAD_DAYS);
        self.today.abs_diff(patch.history.first_day) >= LEAST_DAYS + spread as u32
    }

    /// Whether it is the turn of the unchanged file with this inode.
    pub fn is_search_due(self, inode: u64) -> bool {
        let week = |day: u32| (u64::from(day) + inode % SEARCH_DAYS) / SEARCH_DAYS;
        week(self.today) != week(self.of_parent)
    }
}

/// The history after one more patch, or `None` if the whole chunk is the better buy.
///
/// Each patch repeats all changes since the base, so patches grow. The mean cost of a night is least if the region
/// starts afresh once a patch would raise that mean. A restore reads patch and base, hence the second limit.
pub fn after_patch(before: History, patch_bytes: usize, whole_bytes: usize) -> Option<History> {
    let patches = before.patches.saturating_add(1);
    let mean_bytes = (whole_bytes as u64 + u64::from(before.stored_bytes)) / u64::from(patches);
    let stored_bytes = before.stored_bytes.saturating_add(patch_bytes as u32);
    (patch_bytes as u64 <= mean_bytes && patch_bytes <= whole_bytes / 2).then_some(History {
        patches,
        stored_bytes,
        ..before
    })
}

#[test]
fn a_region_starts_afresh_when_that_makes_the_mean_night_cheapest() {
    let (whole, nightly) = (20_000, 400);
    let next = |history: &History| after_patch(*history, nightly * (history.patches as usize + 1), whole);
    let chosen = std::iter::successors(Some(History::default()), next).count();
    let mean = |nights: &usize| (whole + nightly * (0..*nights).sum::<usize>()) / nights;
    assert_eq!(mean(&chosen), (1..100).map(|nights| mean(&nights)).min().unwrap());
}
