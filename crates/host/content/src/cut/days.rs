//! How long deleted bytes may live on, in bases and in the cache. Nothing here does I/O.

use std::ops::Range;

use cairn_format::tree::Patch;

/// Deleted bytes live on in a base, so a region is stored whole after this many days of patches.
const MOST_DAYS: u32 = 53;
/// How often the tree of a file that no longer changes is searched for such regions.
const SEARCH_DAYS: u64 = 7;
/// How often the file cache drops what the newest snapshot doesn't need, such as deleted files.
const CLEANING_DAYS: u32 = 28;

/// Days since 1970.
#[derive(Clone, Copy, Default)]
pub struct Days {
    pub today: u32,
    pub of_parent: u32,
}

impl Days {
    /// A day far ahead comes from a clock that was wrong, and mustn't keep the base alive.
    pub fn has_expired(self, patch: &Patch) -> bool {
        self.today.abs_diff(patch.history.first_day) >= MOST_DAYS
    }

    pub fn is_cleaning_due(self) -> bool {
        self.today / CLEANING_DAYS != self.of_parent / CLEANING_DAYS
    }

    /// The first days, in order, of the patches that a search may find expired. None is due on the parent's day.
    pub fn to_search(self) -> [Range<u64>; 2] {
        let (today, most) = (u64::from(self.today), u64::from(MOST_DAYS));
        match self.today == self.of_parent {
            true => Default::default(),
            false => [0..(today + 1).saturating_sub(most), today + most..1 << u32::BITS],
        }
    }

    /// Whether it is the turn of the unchanged file with this inode.
    pub fn is_search_due(self, inode: u64) -> bool {
        let week = |day: u32| (u64::from(day) + inode % SEARCH_DAYS) / SEARCH_DAYS;
        week(self.today) != week(self.of_parent)
    }
}
