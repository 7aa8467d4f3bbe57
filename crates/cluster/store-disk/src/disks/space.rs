//! How much room a disk has, and who may use the last of it.

use cairn_env::Space;

/// Volumes and their tables hold more than this for each file.
const BYTES_PER_FILE: u64 = 1 << 20;
/// Enough of the reserve for collection to copy a few packs at a time.
const COLLECTION_BYTES: u64 = 128 << 20;

/// The room on one disk, or under a node's `capacity`.
#[derive(Clone, Copy)]
pub struct Room {
    pub free_bytes: u64,
    pub reserve_bytes: u64,
}

/// What backups must leave, so that collection can copy chunks forward before it frees anything.
fn reserve_bytes(total_bytes: u64) -> u64 {
    (total_bytes / 4).min((256 << 20) + total_bytes / 500)
}

impl Room {
    /// `grown_bytes` have been stored since `space` was measured.
    pub fn on_disk(space: Space, grown_bytes: u64, capacity_bytes: u64) -> Self {
        // A disk that is short of inodes is full before it fails.
        let for_files = space.free_files.map_or(u64::MAX, |files| files.saturating_mul(BYTES_PER_FILE));
        // The ledger and the index may share the disk, and must be able to record that space was freed.
        let left_for_others = reserve_bytes(space.total_bytes) / 4;
        Self {
            free_bytes: space.free_bytes.min(for_files).saturating_sub(grown_bytes + left_for_others),
            reserve_bytes: reserve_bytes(space.total_bytes.min(capacity_bytes)),
        }
    }

    #[must_use]
    pub fn at_most(self, bytes: u64) -> Self {
        Self { free_bytes: self.free_bytes.min(bytes), ..self }
    }

    /// What repair may use. Collection couldn't free anything on a disk that repair had filled.
    #[must_use]
    pub fn for_repair(self) -> Self {
        self.at_most(self.free_bytes.saturating_sub(COLLECTION_BYTES.min(self.reserve_bytes * 3 / 4)))
    }

    pub fn is_full(self) -> bool {
        self.free_bytes <= self.reserve_bytes
    }

    pub fn is_cramped(self) -> bool {
        self.free_bytes / 2 <= self.reserve_bytes
    }

    /// Only maintenance may dig into the reserve.
    pub fn fits(self, bytes: u64, is_maintenance: bool) -> bool {
        // A backup's write may straddle the line, so that a node that refuses backups also reports as full.
        if is_maintenance {
            bytes <= self.free_bytes
        } else {
            !self.is_full() && bytes <= self.free_bytes - self.reserve_bytes / 2
        }
    }
}

#[test]
fn a_disk_that_is_short_of_inodes_is_full_while_maintenance_can_still_write() {
    let room = |files| {
        Room::on_disk(
            Space { total_bytes: 1 << 40, free_bytes: 1 << 39, free_files: Some(files) },
            0,
            u64::MAX,
        )
    };
    assert!(room(1 << 20).fits(1 << 20, false));
    assert!(room(2000).is_full() && !room(2000).fits(1 << 20, false) && room(2000).fits(1 << 20, true));
}
