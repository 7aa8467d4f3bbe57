//! What a backup does about packs that aren't lost, but whose nodes are away.
//!
//! The leader names the *doubtful* groups: those with fewer than `k` nodes that are up and have all their shards.
//! Most of the time there are none, and then nothing here costs more than that question.
//!
//! # Rule 21: A backup relies on no pack that can't be read now
//!
//! While a group with stored data is doubtful, no parent that may need it is trusted, and each pack in it is surveyed.
//! The backup checks again before it commits. With such a parent, another writer's copy of a chunk counts only once
//! this host has verified it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cairn_core::{GroupId, ObjectId, ObjectRef, Result, ensure};
use cairn_ledger::{
    PackCondition, PackSet, Parent,
    admission::WaitsFor,
    messages::{Doubts, GetDoubts, IsInDoubt},
};
use cairn_ledger_client::LedgerClient;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Shared;
use crate::waits::Wait;

/// How often a backup asks again while there are doubts.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A stream can have no second pass, so its commit waits for missing nodes as long as any command waits out an outage.
const PATIENCE_OF_A_STREAM: Duration = Duration::from_secs(300);

/// The leader takes a second to notice a silent node, so an answer this young is as good as a new one.
const FRESH_FOR: Duration = Duration::from_millis(100);

/// The leader's doubts, asked beside another request to save a round trip.
pub(super) struct EarlyDoubts(Doubts, Instant);

impl EarlyDoubts {
    pub async fn ask(ledger: &LedgerClient) -> Result<Self> {
        Ok(Self(ledger.ask(GetDoubts(Vec::new())).await?, Instant::now()))
    }

    pub fn if_fresh(self) -> Option<Doubts> {
        (self.1.elapsed() < FRESH_FOR).then_some(self.0)
    }
}

pub(super) struct Reach(Mutex<Known>);

struct Known {
    doubtful: BTreeSet<GroupId>,
    /// Whether packs of those groups were readable when their nodes were asked.
    surveyed: BTreeMap<ObjectId, bool>,
}

impl Reach {
    pub(super) fn new(doubtful: BTreeSet<GroupId>) -> Self {
        Self(Mutex::new(Known { doubtful, surveyed: BTreeMap::new() }))
    }

    pub(super) fn has_doubts(&self) -> bool {
        !self.0.lock().doubtful.is_empty()
    }
}

/// Only a bound on the packs that a parent needs is known (rule 33).
pub(super) async fn is_in_doubt(ledger: &LedgerClient, parent: &Parent, doubts: &Doubts) -> Result<bool> {
    Ok(doubts.touch_stored_data && ledger.ask(IsInDoubt(parent.snapshot.id)).await?)
}

/// Nodes that have just started count their shards first. Waiting for that, for a lease at most, costs a backup less than
/// distrusting its parent.
pub(super) async fn await_counts(ledger: &LedgerClient, mut doubts: Doubts) -> Result<Doubts> {
    let began = Instant::now();
    while doubts.await_counts
        && doubts.touch_stored_data
        && began.elapsed() < ledger.map().await?.settings.lease
    {
        sleep(began.elapsed().clamp(POLL_INTERVAL / 10, POLL_INTERVAL)).await;
        doubts = ledger.ask(GetDoubts(Vec::new())).await?;
    }
    Ok(doubts)
}

impl Shared {
    /// Keeps the doubts current, so that a backup stops uploading stored chunks once their nodes are back.
    pub(super) async fn follow_doubts(self: Arc<Self>) -> Result<()> {
        let mut map_version = self.cluster.ledger.map().await?.version;
        loop {
            sleep(POLL_INTERVAL).await;
            let newest = self.cluster.ledger.map().await?.version;
            // The commit asks for itself, so a question that fails here costs no safety.
            if (newest != map_version || self.reach.has_doubts())
                && let Ok(doubts) = self.cluster.ledger.ask(GetDoubts(Vec::new())).await
            {
                let mut known = self.reach.0.lock();
                if newest != map_version || doubts.groups != known.doubtful {
                    *known = Known { doubtful: doubts.groups, surveyed: BTreeMap::new() };
                }
                map_version = newest;
            }
        }
    }

    /// Those of the packs that the index has named and that the backup must do without.
    pub(super) async fn out_of_reach(&self, packs: impl Iterator<Item = ObjectRef>) -> Result<PackSet> {
        let (mut unreadable, mut unknown) = (PackSet::new(), BTreeSet::new());
        {
            let known = self.reach.0.lock();
            for pack in packs.filter(|pack| known.doubtful.contains(&pack.group)) {
                match known.surveyed.get(&pack.id) {
                    Some(true) => {}
                    Some(false) => drop(unreadable.insert(pack.id)),
                    None => drop(unknown.insert((pack.id, pack.group))),
                }
            }
        }
        if !unknown.is_empty() {
            unreadable.extend(self.unreadable(unknown.iter().copied().collect()).await?);
            let verdicts = unknown.into_iter().map(|(pack, _)| (pack, !unreadable.contains(&pack)));
            self.reach.0.lock().surveyed.extend(verdicts);
        }
        Ok(unreadable)
    }

    /// Waits until all that the snapshot refers to can be read. `unpublished` are the packs that the ledger has
    /// yet to hear of. A restart shouldn't cost a second pass, so it fails as `Stale` only after one lease.
    pub(super) async fn await_readable(&self, unpublished: &[ObjectRef]) -> Result<()> {
        let lease = self.cluster.ledger.map().await?.settings.lease;
        let patience = if self.options.can_be_read_again { lease } else { lease.max(PATIENCE_OF_A_STREAM) };
        let deadline = Instant::now() + patience;
        while !self.is_readable(unpublished).await? {
            ensure!(
                Instant::now() < deadline,
                Stale,
                "too many nodes are down or repairing to read all that this backup refers to"
            );
            *self.gauges.commit_waits_for.lock() = Some(WaitsFor::Nodes);
            self.options.stopwatch.time(Wait::Nodes, sleep(POLL_INTERVAL)).await;
        }
        Ok(())
    }

    async fn is_readable(&self, unpublished: &[ObjectRef]) -> Result<bool> {
        let ledger = &self.cluster.ledger;
        if ledger.ask(GetDoubts(Vec::new())).await?.groups.is_empty() {
            return Ok(true);
        }
        let relied_on = self.reuse.lock().relied_on().iter().copied().collect();
        let mut doubts = ledger.ask(GetDoubts(relied_on)).await?;
        if let Some(parent) = self.trusted_parent()
            && is_in_doubt(ledger, parent, &doubts).await?
        {
            return Ok(false);
        }
        let own = unpublished.iter().filter(|pack| doubts.groups.contains(&pack.group));
        doubts.packs.extend(own.map(|pack| (pack.id, pack.group)));
        Ok(self.unreadable(doubts.packs).await?.is_empty())
    }

    async fn unreadable(&self, mut packs: Vec<(ObjectId, GroupId)>) -> Result<PackSet> {
        let map = self.cluster.ledger.map().await?;
        // Asking nodes that are known to be down would cost a timeout for every batch of chunks.
        let is_hopeless = |group| map.group(group).is_some_and(|group| map.is_out_of_reach(group));
        let mut unreadable: PackSet =
            packs.extract_if(.., |(_, group)| is_hopeless(*group)).map(|(pack, _)| pack).collect();
        let shards = self.cluster.objects.survey(&packs, false).await?;
        let short = packs
            .iter()
            .zip(shards)
            .filter(|(_, shards)| shards.condition_for_all() < PackCondition::Readable);
        unreadable.extend(short.map(|((pack, _), _)| pack));
        Ok(unreadable)
    }
}
