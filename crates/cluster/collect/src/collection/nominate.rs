//! Each worker judges the packs that it is keeper of, by their tallies.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{Code, HostId, ObjectRef, Result, Timestamp, WriterId};
use cairn_ledger::{Command, Ledger};
use cairn_mark::{Share, Step};
use serde::{Deserialize, Serialize};

use super::{
    erasure::Erasure,
    job::Collection,
    open_trees,
    usage::Usage,
    victims::{Candidate, Condition, Nominees},
};

/// Keeps a command to about a megabyte.
const PACKS_NOTED_AT_ONCE: usize = 100_000;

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
    /// `None` for a dry run.
    pub note_garbage_as_of: Option<Timestamp>,
    /// The code that copies will get.
    pub target: Code,
    /// The uploads of this writer and of later ones await the mirror, so they aren't rewritten for wear.
    pub first_unpushed: Option<WriterId>,
    /// The period that `spared` was judged by.
    pub grace: Duration,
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
            let lost = self.candidate(ledger, &Usage::new(id, 0))?;
            Some(Candidate { condition: Condition::Needless, ..lost })
        };
        packs.lost().iter().filter_map(candidate).collect()
    }

    fn candidate(&self, ledger: &Ledger, usage: &Usage) -> Option<Candidate> {
        let writer = usage.pack.writer();
        // No backup can reuse a pack that is withdrawn, so it has no use for grace.
        let has_lost_grace = ledger.packs().is_withdrawn(usage.pack);
        let is_spared = writer >= self.collector || (self.spared.contains(&writer) && !has_lost_grace);
        self.describe(ledger, usage).filter(|_| !is_spared)
    }

    fn describe(&self, ledger: &Ledger, usage: &Usage) -> Option<Candidate> {
        let writer = usage.pack.writer();
        let written = ledger.packs().of_writer(writer)?;
        let pack = ObjectRef { id: usage.pack, group: ledger.packs().group_of(usage.pack)?, len: usage.len };
        let group = ledger.map().group(pack.group)?;
        let code = group.code();
        let condition = if ledger.packs().lost().contains(&pack.id) {
            Condition::Lost
        } else if self.target == ledger.settings().code && group.is_too_wide(self.target) {
            Condition::TooWide
        } else if code.data < self.target.data && pack.len as usize > cairn_store_client::SMALL_OBJECT_BYTES {
            Condition::Narrowed
        } else {
            Condition::Sound
        };
        let host = written.host.unwrap_or(HostId(0));
        let awaits_push = written.host.is_some() && self.first_unpushed.is_some_and(|first| first <= writer);
        Some(Candidate {
            pack,
            host,
            code,
            condition,
            live_bytes: usage.live_bytes(),
            current_bytes: if awaits_push { 0 } else { usage.current_bytes },
            is_due: self.is_due(ledger, usage),
        })
    }

    fn is_due(&self, ledger: &Ledger, usage: &Usage) -> bool {
        ledger.packs().is_withdrawn(usage.pack)
            || (usage.has_garbage && self.erasure.is_due(ledger.garbage().since(usage.pack)))
    }
}

impl Step<Collection> for Nominate {
    const NAME: &'static str = "nominate packs";
    type Report = Nominees;

    async fn run(self, share: Arc<Share<Collection>>) -> Result<Nominees> {
        share.replica.until(|ledger| ledger.has_issued(self.collector)).await;
        let (seen, open_trees) = (self.note_garbage_as_of, open_trees::find(&share).await?);
        let nominate = move |share: &Share<Collection>| {
            let (usage, ledger) =
                (std::mem::take(&mut *share.job.usage.lock()).0, share.replica.read().clone());
            let live_bytes = usage.values().map(Usage::live_bytes).sum();
            // The tally of a pack that the index has omitted is too low.
            let tallied = || usage.values().filter(|usage| !ledger.packs().is_omitted(usage.pack));
            let mut candidates: Vec<_> =
                tallied().filter_map(|usage| self.candidate(&ledger, usage)).collect();
            candidates.iter_mut().for_each(|pack| pack.is_due |= open_trees.contains(&pack.pack.id));
            // A pack that is wholly dead is chosen in every round, and needs no date.
            let may_stay = candidates.iter().filter(|pack| pack.live_bytes > 0).map(|pack| pack.pack.id);
            let mut news: Vec<_> = may_stay
                .filter(|id| usage[id].has_garbage && ledger.garbage().since(*id).is_none())
                .collect();
            news.sort();
            self.erasure.spread(&mut candidates, live_bytes, |pack| ledger.garbage().since(pack));
            let mut nominees = Nominees::new(candidates, live_bytes, self.target);
            let unsettled = tallied().filter(|usage| self.settling.contains(&usage.pack.writer()));
            nominees.deferred += unsettled.filter(|usage| self.is_due(&ledger, usage)).count() as u64;
            let lost = ledger.packs().lost().iter().filter(|&&pack| !ledger.stays_lost(pack));
            let lost = lost.filter_map(|pack| self.describe(&ledger, usage.get(pack)?));
            nominees.remnants = lost.filter(Candidate::is_remnant).collect();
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
