//! Saving what can still be read of lost packs, which the next lost disk would take more of.
//!
//! A *remnant* is a lost pack with a marked chunk that no sound pack has. It goes through a batch's first plan and
//! carrying like a victim, and leaves the batch before the fence. So it stays, in case its other shards come back.
//! A rejected pack is none, since any of its bytes may be wrong (rule 27).

use bytes::Bytes;
use cairn_core::{HostId, ObjectRef, Place};
use cairn_ledger::messages::Status;
use cairn_mark::Share;

use super::{job::Collection, room, round::Round, victims::Candidate};

impl Round<'_> {
    /// Their copies free nothing, and only backups can heal the rest. So they mustn't take the room that backups need.
    pub fn skip_remnants_unless_they_fit(&mut self, status: &Status, is_cramped: bool) {
        let (batch, later) = (&mut self.notes.batch.victims, &mut self.notes.victims);
        if !batch.iter().any(Candidate::is_remnant)
            || !is_cramped && room::suffices_for_remnants(status, self.notes.nominate.target)
        {
            return;
        }
        let skipped = [batch, later].map(|victims| victims.extract_if(.., |it| it.is_remnant()).count());
        let packs = skipped.iter().sum::<usize>() as u64;
        tracing::error!(
            packs,
            "there is no room to copy what is left of lost packs; add disks or free space"
        );
        self.progress.send_modify(|progress| progress.packs_unreadable += packs);
    }
}

/// The stored bytes at each of these places in a lost pack. It is empty if nothing can be read.
pub async fn read(share: &Share<Collection>, pack: ObjectRef, places: Vec<Place>) -> Vec<Option<Bytes>> {
    if places.is_empty() || share.replica.read().stays_lost(pack.id) {
        return Vec::new();
    }
    let ranges = places.iter().map(Place::range).collect();
    share.cluster.objects.read_remains(pack, ranges).await.unwrap_or_default()
}

/// Whose chunks a node has put in this pack, if its header is among what was lost. It is nobody's if they may be several hosts'.
pub fn origin(share: &Share<Collection>, pack: ObjectRef) -> HostId {
    match share.replica.read().charges().hosts_of(pack.id)[..] {
        [host] => host,
        _ => HostId::default(),
    }
}
