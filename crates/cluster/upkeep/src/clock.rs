//! The time that policy goes by. No promise depends on it, but one wrong clock shouldn't decide what expires.

use std::collections::BTreeMap;

use cairn_core::{Result, Timestamp, ensure};
use cairn_env::rpc;
use cairn_ledger_client::LedgerClient;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

/// Enough that two wrong clocks are outvoted.
const CLOCKS_ASKED: usize = 5;

#[derive(Serialize, Deserialize)]
pub struct ReadClock;
rpc!(ReadClock, "collect.clock", Monitors, Timestamp);

/// The median of a few nodes' wall clocks, from as many failure domains as there are. It fails if too few answer.
pub async fn agreed_time(ledger: &LedgerClient) -> Result<Timestamp> {
    let map = ledger.refresh_map().await?;
    let mut taken = BTreeMap::<_, usize>::new();
    let mut nodes = Vec::from_iter(map.members().filter(|node| node.up).map(|node| {
        (*taken.entry(&node.spec.domain).and_modify(|count| *count += 1).or_default(), node.endpoint())
    }));
    nodes.sort_by_key(|&(rank, _)| rank);
    let (wanted, mut unasked, mut times) = (nodes.len().min(CLOCKS_ASKED), nodes.into_iter(), Vec::new());
    while times.len() < wanted && unasked.len() > 0 {
        let read = |(_, node)| async move { ledger.env().call(&node, &ReadClock).await.ok() };
        let readings = Vec::from_iter(unasked.by_ref().take(wanted - times.len()).map(read));
        times.extend(join_all(readings).await.into_iter().flatten());
    }
    ensure!(
        times.len() >= wanted.div_ceil(2).max(1),
        Unavailable,
        "too few nodes tell the time; see `cairn status`"
    );
    times.sort();
    Ok(times[(times.len() - 1) / 2])
}
