//! What a node's store is given: its disks, and the admin's limits.

use std::{sync::Arc, time::Duration};

use cairn_env::Disk;
use tokio::sync::watch;

#[derive(Clone, Debug)]
pub struct Options {
    /// The folders for shards, which may change while the node runs. With none, shards go to the store's own folder.
    pub disks: watch::Receiver<Vec<DiskFolder>>,
    pub site: DiskSite,
    /// What the admin calls the store's own folder.
    pub home_path: String,
    /// Tells this cluster's disks from another's. Unlike the ledger's id, it outlasts a recovery.
    pub cluster: u64,
    /// The most that shards may take, on all disks together. The default is all that the disks have.
    pub capacity_bytes: Option<u64>,
    /// How fast repair may write shards. By default only the disks limit it, which it shares with backups.
    pub repair_bytes_per_second: u64,
    /// How long it takes to read and check every shard once.
    pub scrub_period: Duration,
    /// How long a node may be down before others take its slots. A reboot shouldn't move terabytes.
    pub evacuate_after: Duration,
    /// Where a lone voter's history ended that this node has given up for the others'.
    pub given_up: Option<(cairn_core::LedgerId, cairn_core::Position)>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            disks: watch::channel(Vec::new()).1,
            site: DiskSite::default(),
            home_path: "data/store".into(),
            cluster: 0,
            capacity_bytes: None,
            repair_bytes_per_second: u64::MAX,
            scrub_period: Duration::from_secs(14 * 24 * 3600),
            evacuate_after: Duration::from_secs(30 * 60),
            given_up: None,
        }
    }
}

/// A folder for shards, on a disk of its own.
#[derive(Clone)]
pub struct DiskFolder {
    /// What the admin calls it.
    pub path: String,
    pub folder: Arc<dyn Disk>,
}

impl std::fmt::Debug for DiskFolder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.path.fmt(f)
    }
}

type FolderAt = dyn Fn(&str) -> Option<Arc<dyn Disk>> + Send + Sync;

/// What the store needs of its machine to keep track of disks across restarts.
#[derive(Clone, Default)]
pub struct DiskSite {
    /// A folder that outlasts the store's own, for a second copy of the notes of where disks were mounted.
    pub notes: Option<Arc<dyn Disk>>,
    /// Finds a disk by its [`DiskFolder::path`], once that is no longer in the node's settings.
    pub folder_at: Option<Arc<FolderAt>>,
}

impl std::fmt::Debug for DiskSite {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("DiskSite").finish_non_exhaustive()
    }
}
