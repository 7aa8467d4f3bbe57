//! Rebuilding the shards of a site that is away on the other nodes, which the cluster never does unasked.

use cairn_core::{Result, ensure, error};
use cairn_env::Access;
use cairn_ledger::Command;
use cairn_ledger_policy::{Assess, forecast, usage::Loads};
use serde::Serialize;

use crate::{Call, status};

#[derive(Serialize)]
pub struct Rebuilding {
    /// The nodes whose shards are being rebuilt. They stay members.
    pub nodes: Vec<String>,
    /// What the other nodes have to write.
    pub bytes: u64,
    /// What stays in the site, since no other node is free to take it.
    pub left_bytes: u64,
}

/// Returns once the rebuild has begun.
pub async fn rebuild_site(call: &Call, site: &str) -> Result<Rebuilding> {
    call.credential()?.require(Access::Admin)?;
    let ledger = call.ledger()?;
    let status = status::fetch(&ledger).await?;
    let mut nodes = status.map.sites().remove(site).ok_or_else(|| {
        error!(NoSuchNode, "no site with shards is called {site:?}; see `cairn status`, which names sites once there is a witness")
    })?;
    nodes.retain(|node| !node.up);
    ensure!(!nodes.is_empty(), Invalid, "every node of {site} is up, so there is nothing to rebuild");
    let (map, usage) = (&status.map, status.usage());
    let loads = Loads::of(map, &usage);
    let held_bytes: u64 = nodes.iter().map(|node| loads.bytes(node.id)).sum();
    let bytes = forecast::bytes_to_evacuate(map, &usage, nodes.iter().map(|node| node.id))?;
    for node in &nodes {
        ledger.submit(Command::Evacuate(node.id)).await?;
    }
    Ok(Rebuilding {
        nodes: nodes.iter().map(|node| node.spec.name.clone()).collect(),
        bytes,
        left_bytes: held_bytes.saturating_sub(bytes),
    })
}
