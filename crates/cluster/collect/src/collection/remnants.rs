//! Saving what can still be read of lost packs, which the next lost disk would take more of.
//!
//! A *remnant* is a lost pack with a marked chunk that no sound pack has. Remnants go through a batch's first plan and
//! carrying like victims, and leave the batch before the fence. So they stay, in case their other shards come back.
//! A rejected pack is none, since any of its bytes may be wrong (rule 27).
//!
//! They go before the victims, and may take all the room that backups could. Their copies free nothing, so they never
//! take a node's reserve, or the room for the shards that it has yet to rebuild. Every round counts the chunks that can't
//! be read again. So unless all remnants fit at once, a batch that copies nothing first measures what can be read of them.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use cairn_core::{GroupId, HostId, NodeId, ObjectId, ObjectRef, Place, Result};
use cairn_ledger::{Ledger, Node, messages::Status};
use cairn_ledger_policy::{Assess, usage::Loads};
use cairn_mark::Share;
use tokio::time::sleep;

use super::{job::Collection, notes::Batch, round::Round, victims::Candidate};

/// Each batch raises a fence, so a narrower code is better than batches below this size.
const WORTHWHILE_BYTES: u64 = 64 << 20;
/// By then the nodes' reports show the last batch.
const REPORTS_DELAY: Duration = Duration::from_secs(1);

/// How many bytes of chunks a batch of remnants may copy, if it keeps off these nodes.
#[derive(Default)]
pub struct Room {
    pub bytes: u64,
    pub barred: Vec<NodeId>,
}

impl Room {
    /// As with a backup, nodes without room are left out at the price of a narrower code, but never of parity.
    pub fn find(status: &Status, wanted_bytes: u64) -> Self {
        let (usage, code) = (status.usage(), status.map.settings.code);
        let loads = Loads::of(&status.map, &usage);
        let room_on = |node: &Node| {
            let (said, report) = (usage.node(node.id)?, status.reports.get(&node.id)?);
            let due_bytes = if report.missing_shards == Some(0) { 0 } else { loads.bytes(node.id) };
            Some((said.room_bytes.min(said.usable_bytes.saturating_sub(due_bytes)), node.id))
        };
        let mut rooms = Vec::from_iter(status.map.active().filter(|node| node.up).filter_map(room_on));
        rooms.sort_unstable_by(|a, b| b.cmp(a));
        let parity = usize::from(code.parity);
        // All of a batch may go to one group, and the leader may narrow that by its parity to spare nodes that are full.
        // An eighth is left for headers, checksums and the index.
        let bytes_on = |count: usize| {
            rooms[count - 1].0 / 8 * 7 * count.min(code.width()).saturating_sub(2 * parity).max(1) as u64
        };
        let fewest = (parity + 1).min(status.map.active().count()).max(1);
        let most_bytes = (fewest..=rooms.len()).map(bytes_on).max().unwrap_or(0);
        let enough_bytes = WORTHWHILE_BYTES.max(most_bytes / 8).min(wanted_bytes).min(most_bytes);
        let Some(count) = (fewest..=rooms.len()).rfind(|&count| bytes_on(count) >= enough_bytes) else {
            return Self::default();
        };
        let takers = Vec::from_iter(rooms[..count].iter().map(|&(_, node)| node));
        let barred = status.map.active().map(|node| node.id).filter(|node| !takers.contains(node));
        Self { bytes: bytes_on(count), barred: barred.collect() }
    }
}

/// Whether a round would get further with remnants of this size.
pub fn has_room(status: &Status, wanted_bytes: u64) -> bool {
    Room::find(status, wanted_bytes).bytes >= wanted_bytes.min(WORTHWHILE_BYTES)
}

/// The ledger knows no lengths, so each lost pack counts as an average one of its group.
pub fn lost_bytes(ledger: &Ledger, status: &Status) -> u64 {
    let (packs, usage, mut lost) = (ledger.packs(), status.usage(), BTreeMap::<_, u64>::new());
    let may_have_remains = packs.lost().iter().filter(|&&pack| !ledger.stays_lost(pack));
    may_have_remains
        .filter_map(|&pack| packs.group_of(pack))
        .for_each(|group| *lost.entry(group).or_default() += 1);
    let mut live = BTreeMap::<_, u64>::new();
    packs
        .in_groups(|group| lost.contains_key(&group))
        .for_each(|(_, group)| *live.entry(group).or_default() += 1);
    let of_group = |(group, count): (GroupId, u64)| {
        let bytes = usage.slot_bytes(group) * u64::from(ledger.map().group(group)?.data_shards);
        Some(bytes / count * lost[&group])
    };
    live.into_iter().filter_map(of_group).sum()
}

pub fn bytes_of(packs: &[Candidate]) -> u64 {
    packs.iter().filter(|pack| pack.is_remnant()).map(|pack| pack.live_bytes).sum()
}

impl Round<'_> {
    /// Takes the remnants that fit. If none does, they wait for the room that the victims free, and after the last victim
    /// for another round.
    pub async fn take_remnants(&mut self, is_cramped: bool) -> Result<Option<Batch>> {
        let wanted_bytes = bytes_of(&self.notes.victims);
        self.lower_claim();
        if wanted_bytes == 0 {
            return Ok(None);
        }
        sleep(REPORTS_DELAY).await;
        let room = if is_cramped {
            Room::default()
        } else {
            Room::find(&self.status_with_reports().await?, wanted_bytes)
        };
        if room.bytes < wanted_bytes && !self.notes.are_remnants_measured {
            let victims = self.notes.victims.extract_if(.., |pack| pack.is_remnant()).collect();
            return Ok(Some(Batch { victims, readable_bytes: Some(BTreeMap::new()), ..Batch::default() }));
        }
        let mut left_bytes = room.bytes;
        let fits = |pack: &mut Candidate| {
            let rest = left_bytes.checked_sub(pack.live_bytes).filter(|_| pack.is_remnant());
            rest.inspect(|&rest| left_bytes = rest).is_some()
        };
        let mut victims = Vec::from_iter(self.notes.victims.extract_if(.., fits));
        victims.sort_by_key(|pack| (pack.host, pack.pack.id));
        if victims.is_empty() && self.notes.victims.iter().all(Candidate::is_remnant) {
            let packs = std::mem::take(&mut self.notes.victims).len() as u64;
            tracing::error!(
                packs,
                "there is no room to copy what is left of lost packs; add disks or free space"
            );
            self.progress.send_modify(|progress| progress.packs_unreadable += packs);
            self.replica.claim_room(wanted_bytes);
            self.notes.uncopied_bytes = wanted_bytes;
        }
        Ok((!victims.is_empty()).then(|| Batch { victims, barred: room.barred, ..Batch::default() }))
    }

    /// Ends a batch that has only measured. The remnants with anything to copy wait for a batch again.
    pub fn note_measured(&mut self, readable_bytes: &BTreeMap<ObjectId, u64>) {
        for remnant in std::mem::take(&mut self.notes.batch).victims {
            match readable_bytes.get(&remnant.pack.id) {
                Some(0) => self.progress.send_modify(|progress| progress.packs_unreadable += 1),
                Some(&bytes) => self
                    .notes
                    .victims
                    .push(Candidate { live_bytes: bytes.min(remnant.live_bytes), ..remnant }),
                None => {}
            }
        }
        self.notes.are_remnants_measured = true;
    }

    /// Gives backups the room that remnants no longer need. It never raises the claim, since each round counts again the
    /// chunks that no round can read.
    pub fn lower_claim(&self) {
        if self.notes.chosen_after_loss == self.replica.read().snapshots().last_loss() {
            let wanted_bytes = bytes_of(&self.notes.victims) + self.notes.uncopied_bytes;
            self.replica.claim_room(self.replica.claimed_bytes().min(wanted_bytes));
        }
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
