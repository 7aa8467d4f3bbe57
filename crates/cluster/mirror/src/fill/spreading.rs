//! Spreading a fill over the nodes. A node takes the next piece whenever it is free, so a slow one holds up only its own.
//! One that fails is tried again now and then, and while none works, this process does the work itself.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use cairn_core::{ChunkId, ObjectId, Result, SnapshotId, error};
use cairn_env::Backoff;
use cairn_ledger::{FillStep, Lineage, Node, Snapshot, Wholeness, queries::ListCopied};
use cairn_reader::Cluster;
use futures::{TryStreamExt, future::join_all};
use tokio::sync::watch;

use super::{
    Filled, advance,
    copier::Pass,
    nodes::{DoWork, Source, Worker},
    plan::{Done, Plan, Work},
};
use crate::{Access, Mirror, PackRow};

const BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(60));
/// A fault that takes long to show could otherwise go round the nodes for ever.
const FAILURES_UNTIL_STAND_IN: usize = 8;

struct State {
    plan: Plan,
    /// The nodes that haven't failed since they last opened the mirror, or have yet to answer for the first time.
    working_nodes: usize,
    /// Snapshots that the ledger has yet to hear of.
    whole: Vec<SnapshotId>,
    failures_in_a_row: usize,
}

impl State {
    fn needs_stand_in(&self) -> bool {
        self.working_nodes == 0 || self.failures_in_a_row >= FAILURES_UNTIL_STAND_IN
    }
}

struct Spreading<'a> {
    cluster: &'a Cluster,
    source: Source,
    state: RefCell<State>,
    changed: watch::Sender<()>,
    figures: &'a Cell<Filled>,
    show: RefCell<&'a mut dyn FnMut(Filled)>,
}

/// Copies the packs that the ledger doesn't know as copied.
pub(super) async fn copy_all(
    cluster: &Cluster,
    mirror: &Arc<Mirror>,
    (lent, pass): (Option<&Access>, Pass),
    lineage: &Lineage,
    filled: &mut Filled,
    show: &mut dyn FnMut(Filled),
) -> Result<()> {
    let manifest = mirror.manifest();
    let packs: Vec<PackRow> = mirror.site.rows(&manifest.packs).try_concat().await?;
    let (copied, mut newest) = (copied_packs(cluster).await?, newest_unfilled(cluster, lineage).await?);
    filled.jobs_left = newest.len() as u64;
    // Another mirror has the same chunks in other packs, and to copy them all again could take twice the room. But then the
    // index decides what is copied, and its word makes no snapshot whole.
    let is_another_mirror = packs.iter().filter(|pack| copied.contains(&pack.id)).count() * 2 < copied.len();
    let pass = if is_another_mirror { Pass::TopUp } else { pass };
    newest.retain(|_| pass == Pass::First);
    let source = Source {
        run: cluster.env.random(),
        address: mirror.site.address.clone(),
        lent: lent.cloned(),
        manifest: (manifest.ledger, manifest.number),
        pass,
    };
    let (plan, map) = (Plan::new(newest, packs, copied), cluster.ledger.refresh_map().await?);
    (filled.packs_left, filled.damaged_packs) = (plan.packs_left() as u64, 0);
    let nodes = Vec::from_iter(map.storage_nodes());
    let spreading = Spreading {
        cluster,
        source,
        state: State { plan, working_nodes: nodes.len(), whole: Vec::new(), failures_in_a_row: 0 }.into(),
        changed: watch::Sender::default(),
        figures: Cell::from_mut(filled),
        show: RefCell::new(show),
    };
    tokio::select! {
        biased;
        ended = spreading.announce_whole_snapshots() => ended,
        Err(error) = spreading.stand_in(mirror) => Err(error),
        _ = join_all(nodes.iter().map(|node| spreading.employ(node))), if !nodes.is_empty() => unreachable!("they never end"),
    }
}

impl Spreading<'_> {
    async fn until<T>(&self, mut look: impl FnMut(&mut State) -> Option<T>) -> T {
        let mut changes = self.changed.subscribe();
        loop {
            if let Some(found) = look(&mut self.state.borrow_mut()) {
                return found;
            }
            changes.changed().await.expect("we hold the sender");
        }
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.borrow_mut());
        self.changed.send_replace(());
    }

    /// It ends once all the work is done.
    async fn announce_whole_snapshots(&self) -> Result<()> {
        let news = |state: &mut State| {
            (!state.whole.is_empty() || state.plan.is_done()).then(|| std::mem::take(&mut state.whole))
        };
        while let whole = self.until(news).await
            && !whole.is_empty()
        {
            advance(self.cluster, FillStep::Whole(whole)).await?;
        }
        Ok(())
    }

    async fn employ(&self, node: &Node) -> Infallible {
        let ask =
            async |work| self.cluster.env.call(&node.endpoint(), &DoWork(self.source.clone(), work)).await;
        let (mut backoff, mut opened) = (BACKOFF, ask(None).await.map(drop));
        loop {
            let error = loop {
                if let Err(error) = opened {
                    break error;
                }
                let work = self.until(|state| state.plan.take(state.working_nodes)).await;
                let answer = ask(Some(work.clone())).await;
                match answer
                    .and_then(|done| done.ok_or_else(|| error!(Corrupt, "it didn't say what it has done")))
                {
                    Ok(done) => self.finish(&work, done),
                    Err(error) => {
                        self.change(|state| {
                            state.failures_in_a_row += 1;
                            state.plan.put_back(work);
                        });
                        break error;
                    }
                }
                backoff = BACKOFF;
            };
            if backoff == BACKOFF {
                tracing::warn!(node = node.spec.name, %error, "the fill goes on without a node for now");
            }
            self.change(|state| state.working_nodes -= 1);
            opened = Err(error);
            while opened.is_err() {
                backoff.wait().await;
                opened = ask(None).await.map(drop);
            }
            self.change(|state| state.working_nodes += 1);
        }
    }

    /// The mirror may be a folder that only this machine has. A fault that isn't the nodes' own shows here, and ends the fill.
    async fn stand_in(&self, mirror: &Arc<Mirror>) -> Result<Infallible> {
        self.until(|state| state.needs_stand_in().then_some(())).await;
        let worker = Worker::new(self.cluster, mirror.clone(), self.source.pass).await?;
        loop {
            let work =
                self.until(|state| if state.needs_stand_in() { state.plan.take(1) } else { None }).await;
            self.finish(&work, worker.perform(work.clone()).await?);
        }
    }

    fn finish(&self, work: &Work, done: Done) {
        let mut figures = self.figures.get();
        if let Done::Copied { damaged, bytes, .. } = &done {
            figures.bytes += bytes;
            figures.damaged_packs += damaged.len() as u64;
        }
        self.change(|state| {
            let whole = state.plan.finish(work, done);
            figures.jobs_left = figures.jobs_left.saturating_sub(whole.len() as u64);
            figures.packs_left = state.plan.packs_left() as u64;
            state.whole.extend(whole);
            state.failures_in_a_row = 0;
        });
        self.figures.set(figures);
        if matches!(work, Work::Copy(_)) {
            self.show.borrow_mut()(figures);
        }
    }
}

async fn copied_packs(cluster: &Cluster) -> Result<BTreeSet<ObjectId>> {
    let (mut copied, mut next) = (BTreeSet::new(), Some(ObjectId(0)));
    while let Some(first) = next {
        let page = cluster.ledger.ask(ListCopied(first)).await?;
        next = page.last().and_then(|last| last.0.checked_add(1)).map(ObjectId);
        copied.extend(page);
    }
    Ok(copied)
}

/// The newest snapshot that each series has in the mirror, unless that is whole already. The latest comes first.
async fn newest_unfilled(cluster: &Cluster, lineage: &Lineage) -> Result<VecDeque<(SnapshotId, ChunkId)>> {
    let mut all = cluster.ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
    all.retain(|(snapshot, _)| lineage.has_inherited(snapshot.record.writer));
    all.sort_by_cached_key(|(snapshot, _)| snapshot.record.precedence());
    let series_of = |snapshot: &Snapshot| (snapshot.host, snapshot.record.source);
    let newest = BTreeMap::from_iter(all.iter().map(|(snapshot, _)| (series_of(snapshot), snapshot.id)));
    all.retain(|(snapshot, wholeness)| {
        newest[&series_of(snapshot)] == snapshot.id && *wholeness != Wholeness::Whole
    });
    Ok(all.iter().rev().map(|(snapshot, _)| (snapshot.id, snapshot.record.root)).collect())
}
