//! Removing one of two copies of a shard. Only repair may do this, so that no copy is chosen for removal just as it is
//! being rebuilt.

use std::{
    ops::{Bound, RangeBounds},
    sync::Arc,
};

use cairn_core::{ObjectId, Result};
use cairn_store_client::{ShardHeader, messages::MAX_BATCH};

use super::{Disks, LoadedDisk};

/// Repair waits for a batch to end, and reading all that a disk has brought back takes days.
const BATCH_BYTES: usize = 256 << 20;
/// A small shard costs a seek all the same.
const LEAST_BYTES: usize = 256 << 10;

type Ids = (Bound<ObjectId>, Bound<ObjectId>);

/// What is still to be looked through on each disk.
pub struct SpareSearch(Vec<(Arc<LoadedDisk>, Ids)>);

impl SpareSearch {
    pub fn is_over(&self) -> bool {
        self.0.is_empty()
    }
}

impl Disks {
    pub fn search_for_spares(&self, ids: impl RangeBounds<ObjectId>) -> SpareSearch {
        let (disks, ids) = (self.in_service(), (ids.start_bound().cloned(), ids.end_bound().cloned()));
        SpareSearch(disks.iter().rev().filter(|_| disks.len() > 1).map(|disk| (disk.clone(), ids)).collect())
    }

    /// Removes the next batch of copies of which another disk has a sound one, or the shard of the node's later slot.
    pub async fn remove_spare_copies(&self, search: &mut SpareSearch) -> Result<()> {
        let mut read_bytes = 0;
        while read_bytes < BATCH_BYTES
            && let Some((disk, ids)) = search.0.last_mut()
        {
            let (mut spare, mut last) = (Vec::new(), None);
            for header in disk.shard_store.list(*ids, MAX_BATCH) {
                last = Some(header.object.id);
                let Some((holder, kept)) = self.other_copy(disk, &header) else { continue };
                // A disk that is loaded anew has forgotten which of its shards are rotten.
                holder.verify(kept).await?;
                spare.push((header.object.id, holder));
                read_bytes += kept.body_len().max(LEAST_BYTES);
                if read_bytes >= BATCH_BYTES {
                    break;
                }
            }
            if !spare.is_empty() {
                // If the copy that was read is rotten, a third one that nobody has read won't do.
                let is_spare = |header: &ShardHeader| {
                    let at = spare.partition_point(|(id, _)| *id < header.object.id);
                    self.other_copy(disk, header)
                        .is_some_and(|(holder, _)| Arc::ptr_eq(&holder, &spare[at].1))
                };
                disk.remove(&spare.iter().map(|(id, _)| *id).collect::<Vec<_>>(), true, is_spare).await?;
            }
            match last {
                Some(last) if ids.1 != Bound::Included(last) => ids.0 = Bound::Excluded(last),
                _ => drop(search.0.pop()),
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// The copy that is used instead of this one, unless it is known to be unsound.
    fn other_copy(
        &self,
        disk: &Arc<LoadedDisk>,
        header: &ShardHeader,
    ) -> Option<(Arc<LoadedDisk>, ShardHeader)> {
        if let Some(successor) = self.shard_of_later_slot(header) {
            return Some(successor);
        }
        let (holder, held) = self.locate(header.object.id)?;
        let is_same = ShardHeader { code: header.code, ..held.header } == *header;
        (is_same && !held.rotten && !Arc::ptr_eq(&holder, disk)).then_some((holder, held.header))
    }

    /// The sound shard of this node's slot, if `header` is of another slot of the same object. A disk that was away while the
    /// slots moved brings back such shards. No reader asks for them here, and they may be found in place of the right ones.
    fn shard_of_later_slot(&self, header: &ShardHeader) -> Option<(Arc<LoadedDisk>, ShardHeader)> {
        let slot = {
            let (ledger, node) = (self.replica.read(), self.replica.node());
            let group = ledger.map().group(header.object.group)?;
            let slot = group.slot_of(node)? as u8;
            let is_still_held = group.slots.get(usize::from(header.slot))?.holders().any(|it| it == node);
            (!header.fits(slot) && !is_still_held).then_some(slot)?
        };
        self.in_service().into_iter().find_map(|disk| {
            let (other, is_sound) = disk.find(header.object.id)?;
            (is_sound && other == ShardHeader { slot, code: other.code, ..*header }).then_some((disk, other))
        })
    }
}
