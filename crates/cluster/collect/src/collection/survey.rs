//! How much of each pack is live. Workers join their marks against the index, and send what they find to the
//! worker that tallies each pack, so that none needs a table of all packs.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{Code, HostId, ObjectRef, Result, Timestamp, WriterId};
use cairn_ledger::Ledger;
use cairn_mark::{Join, Parcel, Share, Slice, Step, Stretch};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{
    copies::{Fate, Standing, fates},
    job::Collection,
    usage::Usage,
    victims::{Candidate, Condition, Nominees},
};

#[derive(Serialize, Deserialize)]
pub struct Tally(pub Join);

impl Step<Collection> for Tally {
    const NAME: &'static str = "tally its packs";
    type Report = Vec<Stretch>;

    async fn run(self, share: Arc<Share<Collection>>) -> Result<Vec<Stretch>> {
        share.note_mark_ended();
        share.compute(Share::absorb_new_marks).await?;
        let view = self.0.view.clone();
        let tally = move |share: &Share<Collection>, slice: Slice, parcels: &mut [Parcel<Collection>]| {
            let mut packs = FxHashMap::default();
            for entry in &slice.entries {
                let pack = entry.place.pack;
                let usage = packs.entry(pack.id).or_insert(Usage::new(pack));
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
                parcels[share.roster().keeper(pack)].job.usage.push(usage);
            }
            Ok(())
        };
        self.0.for_each_slice(&share, tally).await
    }
}

/// Asks each worker for the packs that it finds most worth retiring.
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
            let lost = self.candidate(ledger, &Usage::new(pack))?;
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

impl Step<Collection> for Nominate {
    const NAME: &'static str = "nominate packs";
    type Report = Nominees;

    async fn run(self, share: Arc<Share<Collection>>) -> Result<Nominees> {
        share.replica.until(|ledger| ledger.has_issued(self.collector)).await;
        let nominate = move |share: &Share<Collection>| {
            let usage = std::mem::take(&mut *share.job.usage.lock()).0;
            let live_bytes = usage.values().map(Usage::live_bytes).sum();
            // The tally of a pack that the index has omitted is too low.
            let tallied =
                usage.values().filter(|usage| !share.replica.read().packs().is_omitted(usage.pack.id));
            let candidates = tallied.filter_map(|usage| self.candidate(&share.replica.read(), usage));
            Ok(Nominees::new(candidates.collect(), live_bytes, self.target))
        };
        share.compute(nominate).await
    }
}
