//! Rules 18 and 33: a backup commits only once it knows that no loss has hit what it refers to.

use std::{pin::pin, time::Duration};

use cairn_core::{Epoch, Result, ensure};
use cairn_format::chunk::{ChunkKind, ChunkRef};
use cairn_ledger::{
    Reliance, Wholeness,
    admission::WaitsFor,
    queries::{GetLosses, GetLostChunks},
};
use futures::{FutureExt, future::Fuse};
use tokio::time::{Instant, sleep};

use super::Shared;

/// For how many leases a commit waits to hear whether a loss hit its parent. An assessment marks the whole store, which
/// takes minutes. Files are then looked up one by one instead, whereas a stream has nothing to fall back on.
const LEASES_OF_PATIENCE: u32 = 10;
const LEASES_OF_PATIENCE_FOR_A_STREAM: u32 = 120;
/// Between these, asking for the verdict adds a tenth to the wait at most.
const SHORTEST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// Trees in one step of a search: a few megabytes.
const TREES_AT_ONCE: usize = 512;

/// What a commit may say after a loss that touches nothing that the backup refers to.
pub(super) struct Clearance {
    pub loss: Epoch,
    /// Otherwise the backup has searched its parent itself.
    pub rests_on_verdict: bool,
}

fn pause(began: Instant) -> Duration {
    (began.elapsed() / 10).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
}

impl Shared {
    /// Every chunk must be durable by now.
    pub(super) fn reliance(&self) -> Reliance {
        Reliance {
            trusts_parent: self.trusted_parent().is_some(),
            writers: self.reuse.lock().relied_on().iter().map(|pack| pack.writer()).collect(),
        }
    }

    /// Waits for the cluster's verdict on the parent, and searches that meanwhile.
    pub(super) async fn check_losses(&self) -> Result<Clearance> {
        let (ledger, parent) = (&self.cluster.ledger, self.trusted_parent().map(|parent| parent.snapshot.id));
        let leases =
            if self.options.can_be_read_again { LEASES_OF_PATIENCE } else { LEASES_OF_PATIENCE_FOR_A_STREAM };
        let (patience, began) = (ledger.map().await?.settings.lease.saturating_mul(leases), Instant::now());
        let (mut search, mut searched_for) = (pin!(Fuse::terminated()), None);
        loop {
            let losses = ledger.ask(GetLosses { parent }).await?;
            let is_spared = self.reuse.lock().relied_on().is_disjoint(&losses.packs);
            if !is_spared || losses.parent != Wholeness::Unassessed || began.elapsed() >= patience {
                let is_whole = is_spared && losses.parent == Wholeness::Whole;
                ensure!(is_whole, Stale, "a pack that this backup may refer to was lost");
                return Ok(Clearance { loss: losses.last_loss, rests_on_verdict: true });
            }
            *self.gauges.commit_waits_for.lock() = Some(WaitsFor::Assessment);
            let loss = losses.last_loss;
            if searched_for.replace(loss) != Some(loss) {
                search.set(self.proves_parent_spared(loss).fuse());
            }
            tokio::select! {
                biased;
                Ok(true) = &mut search => return Ok(Clearance { loss, rests_on_verdict: false }),
                () = sleep(pause(began)) => {}
            }
        }
    }

    /// It waits for the list of the lost chunks, which may never come.
    async fn proves_parent_spared(&self, loss: Epoch) -> Result<bool> {
        let (ledger, began) = (&self.cluster.ledger, Instant::now());
        let Some(parent) = self.trusted_parent() else { return Ok(false) };
        loop {
            if let Some(lost) = ledger.ask(GetLostChunks { loss, parent: parent.snapshot.id }).await? {
                return self.refers_to_none(parent.snapshot.record.open(&self.keys)?.root, &lost).await;
            }
            sleep(pause(began)).await;
        }
    }

    /// Whether no chunk from `root` down has one of the sorted `prefixes`. It fails if a tree can't be read.
    async fn refers_to_none(&self, root: ChunkRef, prefixes: &[u64]) -> Result<bool> {
        let (mut met, mut trees) = (vec![root], Vec::new());
        while !met.iter().any(|chunk| prefixes.binary_search(&chunk.id.prefix()).is_ok()) {
            trees.extend(met.into_iter().filter(|chunk| chunk.kind == ChunkKind::Tree));
            if trees.is_empty() {
                return Ok(true);
            }
            met = self.children_of(trees.split_off(trees.len().saturating_sub(TREES_AT_ONCE))).await?;
        }
        Ok(false)
    }

    async fn children_of(&self, mut trees: Vec<ChunkRef>) -> Result<Vec<ChunkRef>> {
        let cached = self.options.cached_trees.clone();
        let from_cache = move || {
            let mut children = Vec::new();
            let cached = |tree: &ChunkRef| cached.as_ref()?(tree);
            trees.retain(|tree| cached(tree).map(|tree| children.extend(tree.children)).is_none());
            (children, trees)
        };
        let (mut children, uncached) = self.cluster.env.blocking(from_cache).await;
        for tree in self.reader.read(&self.keys, &uncached).await? {
            children.extend(tree?.children);
        }
        Ok(children)
    }
}
