//! The reader of objects: what all its reads share, and the map that they go by.

use std::{sync::Arc, time::Duration};

use cairn_core::{Error, ErrorKind, GroupId, NodeId, Result, ensure, error};
use cairn_env::{Endpoint, Env};
use cairn_ledger::ClusterMap;
use cairn_ledger_client::LedgerClient;
use tokio::sync::Mutex;

use super::{batches::Batches, health::Health, nearness::Nearness};

/// Reads objects, going round nodes that are dead, slow or rotten. Cheap to clone.
///
/// A read makes one pass over the nodes. It fails as `Unavailable` if silent nodes could change the outcome,
/// and as `NotFound` or `Corrupt` only if the object can't be had even with them.
#[derive(Clone)]
pub struct Objects {
    pub(super) env: Env,
    pub(super) ledger: LedgerClient,
    pub(super) health: Arc<Health>,
    pub(super) nearness: Arc<Nearness>,
    pub(super) batches: Arc<Batches>,
    pub(super) errand: Errand,
    /// Whether it reads one shard more than it needs to rebuild a range, and compares them.
    pub(super) cross_checks: bool,
    /// After this long, a survey counts a node as silent.
    pub(super) survey_patience: Option<Duration>,
    /// Of many reads that meet a new group, one fetches the map.
    map_turn: Arc<Mutex<()>>,
}

/// What the nodes are told of the reason for a read.
#[derive(Clone, Copy)]
pub(super) enum Errand {
    Plain,
    Trees,
    ForHost,
    Repair { is_urgent: bool },
}

impl Objects {
    pub fn new(env: Env, ledger: LedgerClient) -> Self {
        let (health, batches, map_turn) = Default::default();
        Self {
            env,
            ledger,
            health,
            nearness: Arc::default(),
            batches,
            errand: Errand::Plain,
            cross_checks: false,
            survey_patience: None,
            map_turn,
        }
    }

    /// For a reader that stores what it reads, and has no key to verify it. Wrong parity would become wrong data, so
    /// what it rebuilds must agree with one more shard, if there is one on a node that is up (rule 27).
    #[must_use]
    pub fn cross_checking(&self) -> Self {
        Self { cross_checks: true, ..self.clone() }
    }

    /// For a caller whose surveys can't wait for a node that hangs.
    #[must_use]
    pub fn surveying_within(&self, patience: Duration) -> Self {
        Self { survey_patience: Some(patience), ..self.clone() }
    }

    /// For a node that reads nothing but tree chunks with it. Their holders then copy them to their SSDs.
    #[must_use]
    pub fn for_trees(&self) -> Self {
        Self { batches: Arc::default(), errand: Errand::Trees, ..self.clone() }
    }

    /// For a node that passes on what it reads to a host, which waits for it and verifies it.
    #[must_use]
    pub fn for_a_host(&self) -> Self {
        Self { batches: Arc::default(), errand: Errand::ForHost, cross_checks: false, ..self.clone() }
    }

    /// For a node that rebuilds one shard with it.
    pub fn for_repair(&self, is_urgent: bool) -> Self {
        Self { batches: Arc::default(), errand: Errand::Repair { is_urgent }, ..self.clone() }
    }

    /// The map to try again with, if a read's failure may only mean that the group's slots have moved.
    pub(super) async fn map_after(
        &self,
        failure: Error,
        used: &ClusterMap,
        group: GroupId,
    ) -> Result<Arc<ClusterMap>> {
        if failure.is(ErrorKind::Denied) {
            return Err(failure);
        }
        let newest = self.ledger.refresh_map().await?;
        if newest.group(group) == used.group(group) { Err(failure) } else { Ok(newest) }
    }

    /// A map that has this group, and so all earlier ones.
    pub(super) async fn map_with(&self, group: GroupId) -> Result<Arc<ClusterMap>> {
        let known = || self.ledger.known_map().filter(|map| map.group(group).is_some());
        if let Some(map) = known() {
            return Ok(map);
        }
        let turn = self.map_turn.try_lock();
        if turn.is_err() {
            drop(self.map_turn.lock().await);
        }
        let map = match known() {
            Some(map) => map,
            None => self.ledger.refresh_map().await?,
        };
        ensure!(map.group(group).is_some(), NotFound, "the cluster has no group {group}");
        Ok(map)
    }
}

pub(super) fn endpoint(map: &ClusterMap, node: NodeId) -> Result<Endpoint> {
    Ok(map.node(node).ok_or_else(|| error!(Unavailable, "the map doesn't show node {node} yet"))?.endpoint())
}
