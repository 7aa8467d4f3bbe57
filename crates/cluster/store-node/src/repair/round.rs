//! Mending the least protected objects first. A pass goes in rounds, each for the objects with one number of spare
//! shards. Asking the peers again in each round is cheap beside rebuilding, and needs no queue.
//!
//! The first round usually finds nothing, and on a large node it takes minutes. So while a round only asks, the next
//! one's objects are mended ahead of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cairn_core::{ObjectId, Result};
use cairn_ledger::Command;
use cairn_store_client::{
    Pace, Redundancy,
    messages::{MAX_BATCH, Suspect},
};
use cairn_store_disk::disks::{Basis, affinity};
use futures::{
    StreamExt, TryStreamExt,
    future::ready,
    stream::{self, BoxStream, FuturesUnordered},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    duties::{Duties, Duty, SCANNED_AT_ONCE},
    rebuild::Mending,
};
use crate::{Store, allowance::Allowance};

/// The shards that a node awaits or writes at once. Each disk needs a batch to write, the next, and those on their way.
const MEBIBYTES_PER_DISK: u32 = 64;
const MOST_MEBIBYTES: u32 = 512;
/// The next page keeps the disks busy while the last shards of one are written.
const PAGES_AT_ONCE: usize = 2;
/// Enough to span hundreds of the runs in which one disk at a time takes a node's writes. Finding so many takes
/// seconds, so the lots grow to this size from the first.
const SCATTERED_OBJECTS: usize = 1 << 19;
const FIRST_SCATTERED_OBJECTS: usize = 1 << 15;
/// A rate over less time than this says nothing.
const SHORTEST_SAMPLE: Duration = Duration::from_millis(250);

/// Once a round has had nothing to mend for this long, the next one's objects get the disks.
const IDLE_PATIENCE: Duration = Duration::from_millis(500);

/// The rounds of one pass.
pub struct Rounds<'a> {
    store: &'a Arc<Store>,
    basis: Basis,
    pace: &'a Pace,
    duties: &'a Duties,
    room: Allowance,
    began: Instant,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    outcome: Outcome,
    /// How many shards the pass has to rebuild, once it has counted and reported them, and how many it has dealt with.
    counted: Option<u64>,
    counted_off: u64,
    mended_bytes: u64,
    /// The fewest spare shards of any object that this round has met, other than its own.
    next: Option<usize>,
    /// The numbers of spare shards at which something couldn't be mended. They get no further round.
    stuck: BTreeSet<usize>,
    /// How many of this round's pages are being mended, and how many have been.
    busy_pages: usize,
    mended_pages: u64,
}

#[derive(Default)]
pub struct Outcome {
    /// The objects that can't be rebuilt, unless a lost disk returns.
    pub gone: BTreeMap<ObjectId, Duty>,
    /// The uncommitted objects that are mended or gone.
    pub dealt_with: Vec<ObjectId>,
}

impl<'a> Rounds<'a> {
    pub fn new(store: &'a Arc<Store>, basis: Basis, pace: &'a Pace, duties: &'a Duties) -> Self {
        let disks = store.replica.report(|report| report.disks.len()).max(1) as u32;
        let room = Allowance::new((disks * MEBIBYTES_PER_DISK).min(MOST_MEBIBYTES));
        Self { store, basis, pace, duties, room, began: Instant::now(), tally: Mutex::default() }
    }

    /// From now on the rounds keep the node's report up to date.
    pub fn count_down_from(&self, pending: u64) {
        self.tally.lock().counted = Some(pending);
    }

    pub async fn run(&self) -> Result<Outcome> {
        let mut round = Some(0);
        while let Some(spares) = round {
            tokio::select! {
                biased;
                ended = self.round(spares) => ended?,
                Err(error) = self.mend_ahead() => return Err(error),
            }
            round = self.tally.lock().next.take();
        }
        Ok(std::mem::take(&mut self.tally.lock().outcome))
    }

    async fn round(&self, spares: usize) -> Result<()> {
        let stuck = &self.tally.lock().stuck.clone();
        // A round can take days. If another failure has left some objects worse off, they come first.
        let goes_on = || self.tally.lock().next.is_none_or(|next| next > spares);
        let pages = self.pages().take_while(|_| ready(goes_on())).map(Ok).boxed();
        let mend = |page: Vec<Duty>| async move { self.mend_page(&page, spares, stuck).await };
        pages.try_for_each_concurrent(PAGES_AT_ONCE, mend).await
    }

    /// Whatever this fails at, or is stopped in, the next round meets again.
    async fn mend_ahead(&self) -> Result<()> {
        let turns = stream::unfold(None, |mut idle_at| async move {
            Some((self.until_idle(&mut idle_at).await, idle_at))
        });
        let mend = |(spares, page): (usize, Vec<Duty>)| async move {
            let mut due = self.survey(&page).await?;
            due.retain(|(_, state)| state.spares() == spares);
            self.mend_all(due).await.map(drop)
        };
        turns.zip(self.pages()).map(Ok).boxed().try_for_each_concurrent(PAGES_AT_ONCE, mend).await
    }

    /// The objects that need mending, beginning with the groups that have lost most.
    fn pages(&self) -> BoxStream<'_, Vec<Duty>> {
        let mut ranks = Vec::new();
        for duties in self.duties.worst_first() {
            let lots =
                stream::unfold((duties, FIRST_SCATTERED_OBJECTS), move |(mut duties, count)| async move {
                    let needy = self.next_scattered(&mut duties, count).await;
                    let pages = Vec::from_iter(needy.chunks(MAX_BATCH).map(<[Duty]>::to_vec));
                    (!pages.is_empty())
                        .then(|| (stream::iter(pages), (duties, (count * 4).min(SCATTERED_OBJECTS))))
                });
            ranks.push(lots.flatten().boxed());
        }
        stream::iter(ranks).flatten().boxed()
    }

    /// Waits until the round has had nothing to mend for a while, and gives the next round's number of spare shards.
    /// `idle_at` is the count of mended pages when this last looked.
    async fn until_idle(&self, idle_at: &mut Option<u64>) -> usize {
        loop {
            {
                let tally = self.tally.lock();
                let before =
                    std::mem::replace(idle_at, (tally.busy_pages == 0).then_some(tally.mended_pages));
                if let Some(spares) = tally.next.filter(|_| before.is_some() && before == *idle_at) {
                    return spares;
                }
            }
            sleep(IDLE_PATIENCE).await;
        }
    }

    async fn survey(&self, page: &[Duty]) -> Result<Vec<(Duty, Redundancy)>> {
        let ids = Vec::from_iter(page.iter().map(|duty| (duty.id, duty.group)));
        Ok(page.iter().copied().zip(self.store.objects.survey(&ids, false).await?).collect())
    }

    /// The next objects that need mending. Those written together lie on one disk of each node, so they are shuffled.
    async fn next_scattered(&self, duties: &mut impl Iterator<Item = Duty>, count: usize) -> Vec<Duty> {
        let mut needy = Vec::new();
        while needy.len() < count
            && let scanned = Vec::from_iter(duties.take(SCANNED_AT_ONCE))
            && !scanned.is_empty()
        {
            needy.extend(scanned.into_iter().filter(|&duty| self.store.needs_mending(self.duties, duty)));
            tokio::task::yield_now().await;
        }
        needy.sort_unstable_by_key(|duty| affinity(None, duty.id));
        needy
    }

    async fn mend_page(&self, page: &[Duty], spares: usize, stuck: &BTreeSet<usize>) -> Result<()> {
        let mut due = self.survey(page).await?;
        due.retain(|(_, state)| !stuck.contains(&state.spares()));
        {
            let others = due.iter().map(|(_, state)| state.spares()).filter(|&has| has != spares);
            let next = &mut self.tally.lock().next;
            *next = others.chain(*next).min();
        }
        due.retain(|(_, state)| state.spares() <= spares);
        if due.is_empty() {
            self.store.env.step("store.surveyed_in_vain").await;
            return Ok(());
        }
        self.tally.lock().busy_pages += 1;
        let stuck = self.mend_all(due).await?;
        let mut tally = self.tally.lock();
        tally.stuck.extend(stuck);
        (tally.busy_pages, tally.mended_pages) = (tally.busy_pages - 1, tally.mended_pages + 1);
        Ok(())
    }

    /// Gives the numbers of spare shards at which something couldn't be mended.
    async fn mend_all(&self, mut due: Vec<(Duty, Redundancy)>) -> Result<BTreeSet<usize>> {
        let (Self { store, duties, .. }, mut stuck) = (self, BTreeSet::new());
        due.sort_by_key(|(_, state)| (state.spares(), state.silent));
        let mend = |(duty, state): (Duty, Redundancy)| async move {
            let _room = self.room.take(1, state.header.map_or(0, |header| header.payload_len())).await;
            (duty, state, store.mend(duties, duty, state, self.pace).await)
        };
        let mut mendings = FuturesUnordered::from_iter(due.into_iter().map(mend));
        let (mut lost, mut found, mut segments) = (Vec::new(), Vec::new(), Vec::new());
        while let Some((duty @ Duty { id, .. }, state, mending)) = mendings.next().await {
            let is_stuck = store.needs_mending(duties, duty);
            stuck.extend(is_stuck.then_some(state.spares()));
            match mending {
                Mending::Later => continue,
                Mending::Done => {
                    found.extend(duties.packs.may_be_found(id).then_some(id));
                    self.note_mended(state.header.map_or(0, |header| header.stored_bytes()));
                }
                // Index servers that have loaded it may never read it again. It is missing until it is replaced.
                Mending::Gone if store.replica.read().segments().get(id).is_some() => {
                    segments.push(id);
                    continue;
                }
                Mending::Gone => {
                    self.tally.lock().outcome.gone.insert(id, duty);
                    let is_news = duties.packs.is_live(id) && !duties.packs.lost().contains(&id);
                    lost.extend(is_news.then_some(id));
                }
            }
            self.count_off(id);
        }
        store.tell_ledger(lost, found).await?;
        for segment in segments {
            store.ledger.ask(Suspect(segment)).await?;
        }
        Ok(stuck)
    }

    fn note_mended(&self, bytes: u64) {
        let mended_bytes = {
            let mut tally = self.tally.lock();
            tally.mended_bytes += bytes;
            tally.mended_bytes
        };
        let rate = mended_bytes as f64 / self.began.elapsed().max(SHORTEST_SAMPLE).as_secs_f64();
        self.store.replica.report(|report| report.repair_rate = Some(rate as u64));
    }

    fn count_off(&self, id: ObjectId) {
        let pending = {
            let mut tally = self.tally.lock();
            tally.outcome.dealt_with.extend(self.duties.uncommitted.contains_key(&id).then_some(id));
            tally.counted_off += 1;
            let Some(counted) = tally.counted else { return };
            counted.saturating_sub(tally.counted_off)
        };
        // Only the recount at the end may say that nothing is missing.
        self.store.disks.report_missing(self.basis, Some(pending.max(1)), None);
    }
}

impl Store {
    async fn tell_ledger(&self, lost: Vec<ObjectId>, mut found: Vec<ObjectId>) -> Result<()> {
        found.retain(|&pack| !self.replica.read().awaits_rejection(pack));
        if !lost.is_empty() {
            tracing::error!(packs = ?lost, "too few shards are left of these packs; run `cairn check`");
            self.ledger.submit(Command::MarkLost(lost)).await?;
            self.env.step("store.marked_lost").await;
        }
        if !found.is_empty() {
            self.env.step("store.found").await;
            self.ledger.submit(Command::MarkFound(found)).await?;
        }
        Ok(())
    }
}
