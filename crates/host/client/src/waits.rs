//! Where a backup's time goes.
//!
//! Its stages overlap, so their own times wouldn't add up. Each moment counts for one [`Wait`] instead: the step that the
//! backup is taking, or else what keeps its source from going on, or else the source itself.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// Of those that are under way, the first counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Wait {
    Turn,
    Opening,
    /// The commit waits for a checkpoint that is under way.
    Checkpoints,
    /// The commit waits for nodes that are away.
    Nodes,
    /// The last segment and the snapshot's record are being stored.
    Record,
    Commit,
    /// The local cache is being saved.
    Cache,
    /// The parent snapshot's trees are being fetched.
    Parent,
    /// Sealed chunks wait for an upload to end. From here on, a kind counts only while there is a [`Wait::Source`].
    /// Later stages come first, since the earlier ones always have some batch under way.
    FullUploads,
    Sealing,
    Verifying,
    Lookups,
    Uploads,
    /// The source waits for the session. With nothing else under way, that waits for chunks that other hosts have claimed.
    Source,
    /// The source is being read.
    Reading,
}

impl Wait {
    fn name(self) -> &'static str {
        match self {
            Self::Turn => "turn",
            Self::Opening => "opening",
            Self::Checkpoints => "checkpoints",
            Self::Nodes => "nodes",
            Self::Record => "record",
            Self::Commit => "commit",
            Self::Cache => "cache",
            Self::Parent => "parent",
            Self::FullUploads | Self::Uploads => "uploads",
            Self::Lookups => "lookups",
            Self::Verifying => "verifying",
            Self::Sealing => "sealing",
            Self::Source => "other_hosts",
            Self::Reading => "reading",
        }
    }
}

/// The time of each kind that has had any, by its name in the report.
pub type Waits = BTreeMap<&'static str, Duration>;

/// It runs from when it is made. Clones share it.
#[derive(Clone)]
pub struct Stopwatch(Arc<Mutex<State>>);

struct State {
    since: Instant,
    under_way: BTreeMap<Wait, u32>,
    waits: Waits,
}

/// A wait lasts until this is dropped.
pub(crate) struct Waiting(Stopwatch, Wait);

impl State {
    fn catch_up(&mut self) {
        let is_held_up = self.under_way.contains_key(&Wait::Source);
        let first = self.under_way.keys().next().filter(|&&wait| wait < Wait::FullUploads || is_held_up);
        let began = std::mem::replace(&mut self.since, Instant::now());
        *self.waits.entry(first.unwrap_or(&Wait::Reading).name()).or_default() += self.since - began;
    }
}

impl Default for Stopwatch {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State {
            since: Instant::now(),
            under_way: BTreeMap::new(),
            waits: Waits::new(),
        })))
    }
}

impl Stopwatch {
    pub(crate) fn begin(&self, wait: Wait) -> Waiting {
        let mut state = self.0.lock();
        state.catch_up();
        *state.under_way.entry(wait).or_default() += 1;
        Waiting(self.clone(), wait)
    }

    pub(crate) async fn time<T>(&self, wait: Wait, work: impl Future<Output = T>) -> T {
        let _waiting = self.begin(wait);
        work.await
    }

    pub fn waits(&self) -> Waits {
        let mut state = self.0.lock();
        state.catch_up();
        state.waits.clone()
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.catch_up();
        if let Some(count @ 2..) = state.under_way.remove(&self.1) {
            state.under_way.insert(self.1, count - 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_moment_counts_once_and_background_work_only_while_it_holds_up_the_source() {
    let (stopwatch, pass) =
        (Stopwatch::default(), |seconds| tokio::time::sleep(Duration::from_secs(seconds)));
    stopwatch.time(Wait::Opening, async { (pass(1).await, stopwatch.time(Wait::Turn, pass(2)).await) }).await;
    let uploads = [Wait::Uploads; 2].map(|wait| stopwatch.begin(wait));
    pass(4).await;
    let _held_up = stopwatch.begin(Wait::Source);
    stopwatch.time(Wait::Lookups, pass(8)).await;
    for upload in uploads {
        pass(16).await;
        drop(upload);
    }
    pass(64).await;
    let seconds = Vec::from_iter(stopwatch.waits().into_iter().map(|(name, time)| (name, time.as_secs())));
    let right =
        [("lookups", 8), ("opening", 1), ("other_hosts", 64), ("reading", 4), ("turn", 2), ("uploads", 32)];
    assert_eq!(seconds, right);
}
