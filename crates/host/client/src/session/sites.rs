//! Tells the leader which sites this host can't reach. A backup goes round them, so nothing else would show that until the
//! other site is lost.

use std::time::Duration;

use cairn_core::Result;
use cairn_ledger::{
    Node,
    messages::{ReportReach, WhoLeads},
};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::timeout;

use crate::Cluster;

/// A firewall that drops packets costs each backup this much.
const PATIENCE: Duration = Duration::from_secs(3);
const NODES_TRIED: usize = 5;

/// Call it before the uploads begin, which could fill the line.
pub(super) async fn report_reach(cluster: &Cluster) -> Result<()> {
    let map = cluster.ledger.map().await?;
    if !map.has_sites() {
        return Ok(());
    }
    let try_site = async |(site, mut nodes): (&str, Vec<&Node>)| {
        nodes.retain(|node| node.up);
        nodes.truncate(NODES_TRIED);
        if nodes.is_empty() {
            return None;
        }
        Some((site.to_owned(), timeout(PATIENCE, do_most_answer(cluster, nodes)).await == Ok(true)))
    };
    let tried = join_all(map.sites().into_iter().map(try_site)).await;
    // The backup doesn't depend on this, and a leader of the previous release keeps no such notes.
    if let Err(error) = cluster.ledger.ask(ReportReach(tried.into_iter().flatten().collect())).await {
        tracing::debug!(%error, "can't report which sites this host reaches");
    }
    Ok(())
}

async fn do_most_answer(cluster: &Cluster, nodes: Vec<&Node>) -> bool {
    let call = async |node: &Node| cluster.env.call(&node.endpoint(), &WhoLeads).await.is_ok();
    let mut lacking = nodes.len() / 2 + 1;
    let mut calls = FuturesUnordered::from_iter(nodes.into_iter().map(call));
    while lacking > 0
        && let Some(has_answered) = calls.next().await
    {
        lacking -= usize::from(has_answered);
    }
    lacking == 0
}
