//! Each disk's note of all the disks that hold its node's shards. A recovery that has no ledger learns from it whether the node has
//! lost any: a replaced disk looks just like one that was never given a shard.

use std::collections::BTreeSet;

use cairn_core::{Result, envelope::Envelope};
use cairn_env::Disk;

use super::{Disks, LoadedDisk, label::DiskId, routing::stores};

const NOTE: Envelope = Envelope { name: "note of a node's disks", magic: *b"CSIB", version: 1 };
const FILE: &str = "siblings";
/// Stands for whatever a node had before its first note, or in volumes that have vanished.
const UNKNOWN: DiskId = 0;

#[derive(PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Siblings {
    ids: BTreeSet<DiskId>,
    /// This disk itself.
    has_shards: bool,
}

/// It blocks. One that can't be read is passed over, since the node's other disks have theirs.
pub fn read(folder: &dyn Disk, has_shards: bool) -> Option<Siblings> {
    let mut noted: Siblings = NOTE.decode(&folder.read(FILE).ok()??).ok()?;
    noted.ids.extend((noted.has_shards && !has_shards).then_some(UNKNOWN));
    Some(noted)
}

impl Disks {
    /// False if the node has lost a disk or a journal since a ledger last found that it had all its shards.
    pub fn have_kept_all_shards(&self) -> bool {
        let loaded = self.loaded();
        let is_here = |id: &DiskId| loaded.iter().any(|disk| disk.id == Some(*id));
        // Earlier releases wrote no note.
        self.noted_siblings().map_or(self.have_shards(), |noted| noted.iter().all(is_here))
            && loaded
                .iter()
                .all(|disk| !disk.shard_store.misses_file() && disk.shard_store.unread_count() == 0)
    }

    /// Brings a working disk's notes of what the node may have lost up to date.
    pub(super) async fn note_losses_on(&self, disk: &LoadedDisk) -> Result<()> {
        let is_whole = self.has_all_shards();
        if is_whole && disk.shard_store.misses_file() {
            disk.shard_store.stop_missing_files().await?;
        }
        let mut ids = match self.noted_siblings() {
            _ if is_whole => BTreeSet::new(),
            Some(noted) => noted,
            None => {
                // No shard is stored before the ledger has told this.
                let Some(has_lost_all) = *self.began_without_shards.borrow() else { return Ok(()) };
                let is_adopting = {
                    let ledger = self.replica.read();
                    ledger.recovery().is_some() && ledger.check_not_awaiting_fill().is_ok()
                };
                let cannot_tell = is_adopting && !self.have_shards();
                BTreeSet::from_iter(
                    (has_lost_all || cannot_tell || !self.are_all_loaded()).then_some(UNKNOWN),
                )
            }
        };
        ids.extend(self.holders(is_whole));
        let siblings = Siblings { ids, has_shards: disk.shard_store.count() > 0 };
        if disk.id.is_some() && disk.siblings.lock().as_ref() != Some(&siblings) {
            let (folder, shard_store, note) =
                (disk.folder.clone(), disk.shard_store.clone(), NOTE.encode(&siblings));
            let write = move || shard_store.call_roll().and_then(|()| Ok(folder.replace(FILE, &note)?));
            self.env.blocking(write).await?;
            *disk.siblings.lock() = Some(siblings);
        }
        Ok(())
    }

    /// Whether a ledger that works has found the node to have all its shards.
    fn has_all_shards(&self) -> bool {
        let is_rebuilt = self.replica.report(|report| report.missing_shards == Some(0));
        is_rebuilt && self.replica.read().recovery().is_none()
    }

    /// The disks that have shards, or may take some. If the node `is_whole`, those that are out of service aren't needed.
    fn holders(&self, is_whole: bool) -> Vec<DiskId> {
        let entries = self.entries.read();
        let with_shards =
            entries.iter().flat_map(|entry| &entry.disk).filter(|disk| disk.shard_store.count() > 0);
        let all = stores(&entries).flat_map(|entry| &entry.disk).chain(with_shards);
        all.filter(|disk| disk.is_in_service() || !is_whole).filter_map(|disk| disk.id).collect()
    }

    fn noted_siblings(&self) -> Option<BTreeSet<DiskId>> {
        self.loaded()
            .iter()
            .filter_map(|disk| Some(disk.siblings.lock().as_ref()?.ids.clone()))
            .reduce(|all, more| &all | &more)
    }

    fn have_shards(&self) -> bool {
        !self.list(.., 1).is_empty()
    }
}
