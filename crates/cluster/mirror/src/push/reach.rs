//! The leader writes a push's manifest, so one that can't reach the mirror makes way for a voter that can.

use std::{sync::Arc, time::Duration};

use cairn_core::{Error, ErrorKind, NodeId, ObjectId, Principal, Result};
use cairn_env::rpc;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Options, Pusher};
use crate::{Access, Address, Kind, Name, Site, name::new_id};

/// A node that reaches the mirror takes a few round trips to say so.
const TRYING_PATIENCE: Duration = Duration::from_secs(30);
/// The push is dropped as soon as this node sees that it no longer leads.
const ELECTION_PATIENCE: Duration = Duration::from_secs(30);

/// Has the leader resign if one of these nodes could succeed it, and says whether it did.
pub type MakeWay = Box<dyn Fn(&[NodeId]) -> bool + Send + Sync>;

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
        if site.newest().await?.is_some() { try_writing(&site, 0).await.map(drop) } else { Ok(()) }
    }

    /// It returns only if this node goes on leading. The next leader's caller, or its schedule, begins the push again.
    pub(super) async fn make_way_if_cut_off(&self, options: &Options, cause: &Error) {
        let request = &TryMirror { address: options.address.clone(), access: options.access.clone() };
        let nodes: Vec<_> = {
            let ledger = self.replica.read();
            ledger.map().members().filter(|node| node.up).map(|node| (node.id, node.endpoint())).collect()
        };
        if nodes.len() == 1 {
            return;
        }
        // This node tries once more too, since an outage may just have ended.
        let asking = nodes.iter().map(|(node, endpoint)| async move {
            timeout(TRYING_PATIENCE, self.cluster.env.call(endpoint, request))
                .await
                .ok()?
                .ok()
                .map(|()| *node)
        });
        let able = Vec::from_iter(join_all(asking).await.into_iter().flatten());
        if !able.contains(&self.replica.node()) && (self.make_way)(&able) {
            tracing::warn!(%cause, "other nodes reach the mirror and this one doesn't, so it gives up the lead");
            sleep(ELECTION_PATIENCE).await;
        }
    }
}
