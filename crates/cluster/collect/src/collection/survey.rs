//! How much of each pack is live. Workers join their marks against the index, and send what they find to the
//! worker that tallies each pack, so that none needs a table of all packs.

use std::{collections::BTreeSet, sync::Arc};

use cairn_core::{Code, HostId, ObjectRef, Result, Timestamp, WriterId};
use cairn_ledger::{Command, Ledger};
use cairn_mark::{Join, Parcel, Share, Slice, Step, Stretch};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{
    copies::{Fate, Standing, fates},
    erasure::Erasure,
    job::Collection,
    usage::Usage,
    victims::{Candidate, Condition, Nominees},
};

/// Keeps a command to about a megabyte.
const PACKS_NOTED_AT_ONCE: usize = 100_000;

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
            for (copies, is_marked) in slice.chunks(&marks) {
                if !is_marked {
                    for entry in copies {
                        packs.get_mut(&entry.place.pack.id).expect("every entry was counted").has_garbage =
                            true;
                    }
                    continue;
                }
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
    /// The writers before this one, but for `spared`, were settled before the first mark.
    pub collector: WriterId,
    /// The writers that weren't settled, and those in grace.
    pub spared: BTreeSet<WriterId>,
    /// The unsettled ones that will make no snapshot: crashed backups, and the copiers of an interrupted round.
    pub settling: BTreeSet<WriterId>,
    pub erasure: Erasure,
    pub is_purge: bool,
    /// `None` for a dry run, and below level 3.
    pub note_garbage_as_of: Option<Timestamp>,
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
        if writer >= self.collector || self.spared.contains(&writer) {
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
        Some(Candidate {
            pack,
            host,
            code,
            condition,
            live_bytes: usage.live_bytes(),
            is_due: self.is_due(ledger, usage),
        })
    }

    fn is_due(&self, ledger: &Ledger, usage: &Usage) -> bool {
        ledger.packs().is_withdrawn(usage.pack.id)
            || (usage.has_garbage && self.erasure.is_due(ledger.garbage().since(usage.pack.id)))
    }
}

impl Step<Collection> for Nominate {
    const NAME: &'static str = "nominate packs";
    type Report = Nominees;

    async fn run(self, share: Arc<Share<Collection>>) -> Result<Nominees> {
        share.replica.until(|ledger| ledger.has_issued(self.collector)).await;
        let seen = self.note_garbage_as_of;
        let nominate = move |share: &Share<Collection>| {
            let (usage, ledger) =
                (std::mem::take(&mut *share.job.usage.lock()).0, share.replica.read().clone());
            let live_bytes = usage.values().map(Usage::live_bytes).sum();
            // The tally of a pack that the index has omitted is too low.
            let tallied = || usage.values().filter(|usage| !ledger.packs().is_omitted(usage.pack.id));
            let mut candidates: Vec<_> =
                tallied().filter_map(|usage| self.candidate(&ledger, usage)).collect();
            // A pack that is wholly dead is chosen in every round, and needs no date.
            let may_stay = candidates.iter().filter(|pack| pack.live_bytes > 0).map(|pack| pack.pack.id);
            let mut news: Vec<_> = may_stay
                .filter(|id| usage[id].has_garbage && ledger.garbage().since(*id).is_none())
                .collect();
            news.sort();
            self.erasure.spread(&mut candidates, live_bytes, |pack| ledger.garbage().since(pack));
            let mut nominees = Nominees::new(candidates, live_bytes, self.target);
            let unsettled = tallied().filter(|usage| self.settling.contains(&usage.pack.id.writer()));
            nominees.deferred += unsettled.filter(|usage| self.is_due(&ledger, usage)).count() as u64;
            Ok((nominees, news))
        };
        let (nominees, news) = share.compute(nominate).await?;
        if let Some(seen) = seen {
            for packs in news.chunks(PACKS_NOTED_AT_ONCE) {
                share.cluster.ledger.submit(Command::NoteGarbage { packs: packs.to_vec(), seen }).await?;
            }
        }
        Ok(nominees)
    }
}
