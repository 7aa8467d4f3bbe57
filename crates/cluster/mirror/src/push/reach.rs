//! A push's coordinator writes its manifest. So a leader that can't reach the mirror has another node coordinate, and waits for it.

use std::{sync::Arc, time::Duration};

use cairn_core::{Error, ErrorKind, NodeId, ObjectId, Principal, Result};
use cairn_env::{Endpoint, rpc};
use cairn_ledger::{queries::GetPosition, waits::Purpose};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{
    Options, Progress, Pusher,
    service::{Job, Report, report},
};
use crate::{Access, Address, Kind, Name, Site, name::new_id};

/// A node that reaches the mirror takes a few round trips to say so.
const TRYING_PATIENCE: Duration = Duration::from_secs(30);
const ORDER_POLL: Duration = Duration::from_millis(500);

/// Has a node coordinate a push, or asks after the one that has this id.
#[derive(Serialize, Deserialize)]
pub(super) struct PushForLeader(u64);
rpc!(PushForLeader, "mirror.push_for_leader", Nodes, Report);

/// The options of that push, and the least manifest. They come from the leader, so that no other node can order a purge.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct GetOrder(u64);
cairn_ledger::leader_rpc!(GetOrder, "mirror.order", Nodes, (Options, u32));

/// Without `access` the node uses its own keys.
#[derive(Serialize, Deserialize)]
pub(super) struct TryMirror {
    address: Address,
    access: Option<Access>,
}
rpc!(TryMirror, "mirror.try", Nodes, ());

/// Whether the fault may lie in one node's way to the mirror. S3 refuses a node whose clock is wrong.
pub(super) fn is_cut_off(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Denied | ErrorKind::Io)
}

/// A node may be able to read the mirror and not to write it. A lack of room is no fault of the node's. A sweep removes the probe.
pub(super) async fn try_writing(site: &Site, manifest: u32) -> Result<ObjectId> {
    let probe = new_id(manifest, site.env.random());
    match site.create(Name::Object(Kind::Probe, probe), Vec::new()).await {
        Err(error) if !error.is(ErrorKind::Full) => Err(error),
        _ => Ok(probe),
    }
}

impl Pusher {
    pub(super) async fn try_mirror(self: Arc<Self>, _: Principal, request: TryMirror) -> Result<()> {
        let access = self.access_to(&request.address, request.access)?;
        let site =
            Site::open(&self.cluster.env, self.buckets.clone(), &request.address, access, false).await?;
        // Nothing may be written where a mirror should have been mounted.
        let may_write = site.newest().await?.is_some() || matches!(request.address, Address::S3 { .. });
        if may_write { try_writing(&site, 0).await.map(drop) } else { Ok(()) }
    }

    pub(super) async fn push_for_leader(
        self: Arc<Self>,
        _: Principal,
        PushForLeader(id): PushForLeader,
    ) -> Result<Report> {
        cairn_core::ensure!(self.replica.read().has_catalog(), Unavailable, "this node doesn't vote");
        let pusher = self.clone();
        let work = |job: Arc<Job>| async move {
            let ledger = &pusher.cluster.ledger;
            let (options, least_manifest) = ledger.ask(GetOrder(id)).await?;
            pusher.replica.reach(ledger.ask(GetPosition).await?).await;
            // The order ends with the leader's task, as when that is cancelled.
            let withdrawal = async {
                loop {
                    sleep(ORDER_POLL).await;
                    if let Err(error) = ledger.ask(GetOrder(id)).await {
                        return error;
                    }
                }
            };
            tokio::select! {
                biased;
                error = withdrawal => Err(error),
                outcome = pusher.persist(options, least_manifest, &job.figures) => outcome,
            }
        };
        report(self.runner.start(id, work)).await
    }

    pub(super) async fn give_order(
        self: Arc<Self>,
        _: Principal,
        GetOrder(id): GetOrder,
    ) -> Result<(Options, u32)> {
        let order = self.orders.lock().get(&id).and_then(std::sync::Weak::upgrade);
        order
            .map(Arc::unwrap_or_clone)
            .ok_or_else(|| cairn_core::error!(Stale, "the leader asks for no such push"))
    }

    /// Returns the outcome of the push, or `None` if no other node has seen it through.
    pub(super) async fn delegate(
        &self,
        options: Options,
        least_manifest: u32,
        progress: &watch::Sender<Progress>,
    ) -> Option<Result<()>> {
        let able = self.nodes_that_reach(&options).await;
        // The outage has just ended, so it wasn't this node's own.
        if able.iter().any(|(node, _)| *node == self.replica.node()) {
            return None;
        }
        let (id, order) = (self.cluster.env.random(), Arc::new((options, least_manifest)));
        self.orders.lock().retain(|_, order| order.strong_count() > 0);
        self.orders.lock().insert(id, Arc::downgrade(&order));
        for (node, endpoint) in able {
            let following = async {
                loop {
                    let (figures, outcome) = self.cluster.env.call(&endpoint, &PushForLeader(id)).await?;
                    progress.send_replace(figures);
                    if let Some(outcome) = outcome {
                        return Ok(outcome);
                    }
                }
            };
            if let Ok(outcome) =
                self.replica.wait_on(node, Purpose::Mirror("push in the leader's place"), following).await
            {
                tracing::warn!(
                    node = self.replica.name_of(node),
                    "this node can't reach the mirror, so another has led the push"
                );
                return Some(outcome);
            }
        }
        None
    }

    async fn nodes_that_reach(&self, options: &Options) -> Vec<(NodeId, Endpoint)> {
        let request = &TryMirror { address: options.address.clone(), access: options.access.clone() };
        let nodes: Vec<_> = {
            let ledger = self.replica.read();
            ledger
                .map()
                .storage_nodes()
                .filter(|node| node.up)
                .map(|node| (node.id, node.endpoint()))
                .collect()
        };
        if nodes.len() == 1 {
            return Vec::new();
        }
        let asking = nodes.into_iter().map(|(node, endpoint)| async move {
            let tried = timeout(TRYING_PATIENCE, self.cluster.env.call(&endpoint, request)).await;
            matches!(tried, Ok(Ok(()))).then_some((node, endpoint))
        });
        join_all(asking).await.into_iter().flatten().collect()
    }
}
