//! How many inotify watches a backup may have.
//!
//! They count against a limit that all of a user's programs share, so the backups that use one cache take half of it between
//! them. Each claims that half in small parts, as it needs them. See `journal/bugs/backups-take-every-watch.md`.

use std::{
    fs::{self, File},
    path::Path,
};

use cairn_env::limits::Limits;
use cairn_sys::Lockable;

/// Some 60 MB here. It just fills a hash table of a power of two.
pub const MOST_WATCHES: usize = 917_000;
/// The least that a kernel gives each user.
const USUAL_LIMIT: usize = 8192;
/// The machine's, and the user namespace's.
const LIMIT_FILES: [&str; 2] =
    ["/proc/sys/fs/inotify/max_user_watches", "/proc/sys/user/max_inotify_watches"];
/// A watch keeps an inode of over a kilobyte in the kernel, which counts against a control group's limit.
const MEMORY_BYTES_PER_WATCH: u64 = 4096;

/// A bit for each part.
type Parts = u128;
/// An eighth is kept for the folders that have changed.
const FOR_ANY_FOLDER: Parts = Parts::MAX >> (Parts::BITS / 8);

#[derive(Default)]
pub struct Allowance {
    /// The cache's folder, in which each part is the claim on a byte.
    shared: Option<Lockable>,
    /// Unknown until a watch is wanted.
    watches_per_part: Option<usize>,
    held: Parts,
    held_by_others: Parts,
    ceiling: Option<usize>,
}

impl Allowance {
    pub fn shared_in(folder: Option<&Path>) -> Self {
        Self {
            shared: folder.and_then(|folder| File::open(folder).ok()).map(Lockable::from),
            ..Self::default()
        }
    }

    /// Whether a backup that has `watches` may set another.
    pub fn has_room(&mut self, watches: usize, has_changed: bool) -> bool {
        let ceiling = *self.ceiling.get_or_insert_with(|| fitting_in(Limits::read(0).memory_bytes));
        if watches >= if has_changed { ceiling } else { ceiling / 8 * 7 } {
            return false;
        }
        let watches_per_part =
            *self.watches_per_part.get_or_insert_with(|| half_of_limit() / Parts::BITS as usize);
        let usable = if has_changed { Parts::MAX } else { FOR_ANY_FOLDER };
        while watches >= (self.held & usable).count_ones() as usize * watches_per_part.max(1) {
            let part = (usable & !self.held & !self.held_by_others).trailing_zeros();
            let Some(bit) = Parts::checked_shl(1, part) else { return false };
            match self.shared.as_ref().map(|shared| shared.claim_byte(part)) {
                Some(Ok(false)) => self.held_by_others |= bit,
                Some(Ok(true) | Err(_)) | None => self.held |= bit,
            }
        }
        true
    }

    /// Other backups may have ended meanwhile.
    pub fn ask_again(&mut self) {
        self.held_by_others = 0;
    }

    pub fn lower_to(&mut self, watches: usize) {
        self.ceiling = Some(watches);
    }
}

fn half_of_limit() -> usize {
    let read = |file| fs::read_to_string(file).ok()?.trim().parse().ok();
    LIMIT_FILES.into_iter().filter_map(read).min().unwrap_or(USUAL_LIMIT) / 2
}

fn fitting_in(memory_bytes: u64) -> usize {
    (memory_bytes / MEMORY_BYTES_PER_WATCH).min(MOST_WATCHES as u64) as usize
}

#[test]
fn backups_with_one_cache_have_one_allowance_between_them() {
    let cache = tempfile::tempdir().unwrap();
    let new = || Allowance { watches_per_part: Some(10), ..Allowance::shared_in(Some(cache.path())) };
    let most =
        |allowance: &mut Allowance, has_changed| (0..).find(|&it| !allowance.has_room(it, has_changed));
    let (mut first, mut second) = (new(), new());
    assert!(first.has_room(99, false));
    assert_eq!([false, true, false].map(|it| most(&mut second, it)), [1020, 1180, 1020].map(Some));
    assert_eq!(most(&mut first, true), Some(100));
    second.lower_to(80);
    assert_eq!([false, true].map(|it| most(&mut second, it)), [70, 80].map(Some));
}
