//! How much of each pack is live. Members join their marks against the index, and send what they find to the
//! member that tallies each pack, so that none needs a table of all packs.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{Code, HostId, ObjectRef, Result, Timestamp, WriterId};
use cairn_ledger::Ledger;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{
    copies::{Fate, Standing, fates},
    victims::{Candidate, Condition, Nominees},
};
use crate::crew::{Join, Parcel, Share, Slice, Step, Stretch};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub pack: ObjectRef,
    /// Of all its chunks.
    listed_bytes: u64,
    /// Of the marked chunks for which it holds the copy to keep.
    kept_bytes: u64,
}

impl Usage {
    pub fn add(&mut self, other: &Self) {
        self.listed_bytes += other.listed_bytes;
        self.kept_bytes += other.kept_bytes;
    }

    /// Gives the live chunks their share of the pack's header.
    fn live_bytes(&self) -> u64 {
        let len = u128::from(self.pack.len);
        (len * u128::from(self.kept_bytes)).div_ceil(self.listed_bytes.max(1).into()) as u64
    }
}

#[derive(Serialize, Deserialize)]
pub struct Tally(pub Join);

impl Step for Tally {
    const METHOD: &'static str = "collect.tally";
    type Report = Vec<Stretch>;

    async fn run(self, share: Arc<Share>) -> Result<Vec<Stretch>> {
        share.memory.note_mark_ended();
        share.compute(Share::absorb_new_marks).await?;
        let view = self.0.view.clone();
        let tally = move |share: &Share, slice: Slice, parcels: &mut [Parcel]| {
            let mut packs = FxHashMap::default();
            for entry in &slice.entries {
                let pack = entry.place.pack;
                let usage = packs.entry(pack.id).or_insert(Usage { pack, listed_bytes: 0, kept_bytes: 0 });
                usage.listed_bytes += u64::from(entry.place.len);
            }
            let standing =
                |pack| if view.packs.lost().contains(&pack) { Standing::Lost } else { Standing::Offered };
            let marks = slice.marks_in(&share.marks.read())?;
            for (copies, _) in slice.chunks(&marks).filter(|(_, is_marked)| *is_marked) {
                for (entry, fate) in fates(copies, standing) {
                    if matches!(fate, Fate::Keep | Fate::Irreplaceable) {
                        let usage = packs.get_mut(&entry.place.pack.id).expect("every entry was counted");
                        usage.kept_bytes += u64::from(entry.place.len);
                    }
                }
            }
            for (pack, usage) in packs {
                parcels[share.roster().keeper(pack)].usage.push(usage);
            }
            Ok(())
        };
        self.0.for_each_slice(&share, tally).await
    }
}

/// Asks each member for the packs that it finds most worth retiring.
#[derive(Serialize, Deserialize)]
pub struct Nominate {
    /// The writers before this one, but for `unsettled`, were settled before the first mark.
    pub collector: WriterId,
    pub unsettled: BTreeSet<WriterId>,
    pub now: Timestamp,
    pub grace: Duration,
    /// The code that copies will get.
    pub target: Code,
}

impl Nominate {
    /// The lost packs, once it is known that no snapshot needs them. The tally misses those whose entries went
    /// with a segment that had to be rebuilt, and they would keep the cluster unhealthy for ever.
    pub fn needless_losses(&self, ledger: &Ledger) -> Vec<Candidate> {
        let (packs, snapshots) = (ledger.packs(), ledger.snapshots());
        if snapshots.assessed_loss() < snapshots.last_loss() || !snapshots.damaged().is_empty() {
            return Vec::new();
        }
        let candidate = |&id| {
            let pack = ObjectRef { id, group: packs.group_of(id)?, len: 0 };
            let lost = self.candidate(ledger, &Usage { pack, listed_bytes: 0, kept_bytes: 0 })?;
            Some(Candidate { condition: Condition::Needless, ..lost })
        };
        packs.lost().iter().filter_map(candidate).collect()
    }

    fn candidate(&self, ledger: &Ledger, usage: &Usage) -> Option<Candidate> {
        let (pack, writer) = (usage.pack, usage.pack.id.writer());
        let written = ledger.packs().of_writer(writer)?;
        let is_in_grace = written.salvaged.is_some_and(|time| self.now.since(time) < self.grace);
        if writer >= self.collector || self.unsettled.contains(&writer) || is_in_grace {
            return None;
        }
        let group = ledger.map().group(ledger.packs().group_of(pack.id)?)?;
        let code = group.code();
        let condition = if ledger.packs().lost().contains(&pack.id) {
            Condition::Lost
        } else if self.target == ledger.settings().code && group.is_too_wide(self.target) {
            Condition::TooWide
        } else if code.data < self.target.data && pack.len as usize > cairn_store::SMALL_OBJECT_BYTES {
            Condition::Narrowed
        } else {
            Condition::Sound
        };
        let host = written.host.unwrap_or(HostId(0));
        Some(Candidate { pack, host, code, condition, live_bytes: usage.live_bytes() })
    }
}

impl Step for Nominate {
    const METHOD: &'static str = "collect.nominate";
    type Report = Nominees;

    async fn run(self, share: Arc<Share>) -> Result<Nominees> {
        share.replica.until(|ledger| ledger.has_issued(self.collector)).await;
        let nominate = move |share: &Share| {
            let usage = std::mem::take(&mut *share.usage.lock());
            let live_bytes = usage.values().map(Usage::live_bytes).sum();
            // The tally of a pack that the index has omitted is too low.
            let tallied =
                usage.values().filter(|usage| !share.replica.read().packs().is_omitted(usage.pack.id));
            let candidates = tallied.filter_map(|usage| self.candidate(&share.replica.read(), usage));
            Nominees::new(candidates.collect(), live_bytes, self.target)
        };
        Ok(share.compute(nominate).await)
    }
}
