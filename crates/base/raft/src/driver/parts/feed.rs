//! A voter's side: it keeps the latest changes, and hands them out.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_env::Task;
use futures::{FutureExt, future::Shared};
use tokio::time::{Instant, sleep, timeout};

use super::{Change, Offered, Point, Slice, Wanted};
use crate::{
    driver::{Machine, Raft, observing::HOLD},
    log::{EntryId, Index},
    transfer::PIECE_BYTES,
};

/// The changes of some tens of thousands of backups. An observer that has missed more is sent the whole part.
const KEPT_BYTES: usize = 64 << 20;
/// The whole part stays encoded for this long after an observer last asked for it.
const WHOLE_LIFE: Duration = Duration::from_secs(20);
/// Keeps an observer that can be offered nothing yet from asking without a break.
const NOTHING_YET_PAUSE: Duration = Duration::from_millis(20);

pub struct Feed<M: Machine> {
    /// Oldest first. Each begins where the one before it ends.
    changes: VecDeque<Change>,
    bytes: usize,
    latest: Point,
    /// The last anchor, or where the feed began. The whole part is sent as of here.
    anchor: (Point, M::Part),
    whole: Option<Whole>,
}

struct Whole {
    to: Point,
    encoded: Shared<Task<Change>>,
    last_wanted: Instant,
}

impl<M: Machine> Feed<M> {
    pub fn new(applied: EntryId, part: M::Part) -> Self {
        let latest = Point::of::<M>(applied, &part);
        Self { changes: VecDeque::new(), bytes: 0, latest, anchor: (latest, part), whole: None }
    }

    /// `part` is as the change has left it.
    pub fn push(&mut self, applied: EntryId, part: M::Part, bytes: Bytes) {
        let weight = |change: &Change| size_of::<Change>() + change.bytes.len();
        let to = Point::of::<M>(applied, &part);
        let change = Change { from: std::mem::replace(&mut self.latest, to), to, bytes };
        if change.ends_at_anchor() {
            self.anchor = (to, part);
        }
        self.bytes += weight(&change);
        self.changes.push_back(change);
        while self.bytes > KEPT_BYTES
            && let Some(oldest) = self.changes.pop_front_if(|oldest| oldest.from != self.anchor.0)
        {
            self.bytes -= weight(&oldest);
            self.whole.take_if(|whole| whole.to == oldest.from);
        }
        self.whole.take_if(|whole| whole.last_wanted.elapsed() > WHOLE_LIFE);
    }

    /// `None` if the feed passes through neither of the observer's states.
    fn slices_for(&self, wanted: &Wanted) -> Option<Vec<Slice>> {
        let find = |point: Point| {
            let at = self.changes.partition_point(|change| change.from.entry.index < point.entry.index);
            (self.changes.get(at).map_or(self.latest, |change| change.from) == point).then_some(at)
        };
        let first =
            find(wanted.head).or_else(|| find(wanted.anchor).filter(|&at| at < self.changes.len()))?;
        Some(wanted.slices_of(self.changes.range(first..)))
    }
}

impl Wanted {
    /// The observer has news to get once the voter has applied this index.
    pub fn next(&self) -> Index {
        if self.begun.is_some() { 0 } else { self.head.entry.index.saturating_add(1) }
    }

    fn slices_of<'a>(&self, changes: impl IntoIterator<Item = &'a Change>) -> Vec<Slice> {
        let mut room = PIECE_BYTES;
        let slice = |&Change { from, to, ref bytes }| {
            let received =
                self.begun.filter(|begun| (begun.0, begun.1) == (from, to)).map_or(0, |begun| begun.2);
            let start = bytes.len().min(received as usize);
            let end = bytes.len().min(start + std::num::NonZero::new(room)?.get());
            room -= end - start;
            let change = Change { from, to, bytes: bytes.slice(start..end) };
            Some(Slice { change, offset: start as u64, is_last: end == bytes.len() })
        };
        changes.into_iter().map_while(slice).collect()
    }
}

impl<M: Machine> Raft<M> {
    /// The next changes for an observer. There may be none yet.
    pub(in crate::driver) async fn offer(self: &Arc<Self>, wanted: &Wanted) -> Offered {
        let slices = self.slices_for(wanted).await;
        if slices.is_none() {
            sleep(NOTHING_YET_PAUSE).await;
        }
        let state = self.state.lock();
        let committed = wanted.witnessed.iter().filter(|&&index| index <= state.protocol.commit());
        Offered {
            slices,
            witnessed: committed.filter_map(|&index| state.protocol.log().id_at(index)).collect(),
        }
    }

    async fn slices_for(self: &Arc<Self>, wanted: &Wanted) -> Option<Vec<Slice>> {
        let slices = self.feed.lock().as_ref()?.slices_for(wanted);
        if slices.is_some() || self.state.lock().is_observing() {
            return slices;
        }
        // This voter may only be behind the observer, as when all nodes have just started.
        if wanted.begun.is_none() {
            self.catch_up().await;
        }
        let encoded = {
            let mut feed = self.feed.lock();
            let feed = feed.as_mut()?;
            if let Some(slices) = feed.slices_for(wanted) {
                return Some(slices);
            }
            let whole = feed.whole.get_or_insert_with(|| {
                let (to, part) = feed.anchor.clone();
                let encoded = self.env.blocking(move || Change::whole::<M>(to, &part)).shared();
                Whole { to, encoded, last_wanted: Instant::now() }
            });
            whole.last_wanted = Instant::now();
            whole.encoded.clone()
        };
        Some(wanted.slices_of([&timeout(HOLD / 2, encoded).await.ok()?]))
    }
}
