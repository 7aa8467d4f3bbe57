//! A host's guard against a ledger that has been replaced, and still has a majority that nobody could tell.

use std::{collections::BTreeSet, time::Duration};

use cairn_core::{LedgerId, Result, error};
use cairn_env::rpc;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::LedgerClient;

/// A node that is really down most often refuses the call at once. A frozen one costs each backup this much.
const PATIENCE: Duration = Duration::from_millis(500);

/// Asks any node which ledgers it knows to have been replaced.
#[derive(Serialize, Deserialize)]
pub struct WhichPredecessors;
rpc!(WhichPredecessors, "ledger.predecessors", Members, BTreeSet<LedgerId>);

impl LedgerClient {
    /// To the old ledger, the nodes that have moved to a successor are down. So those are the ones to ask.
    pub(crate) async fn check_not_replaced(&self) -> Result<()> {
        let map = self.map().await?;
        let ask = async |node: &crate::Node| {
            let replaced =
                timeout(PATIENCE, self.env().call(&node.endpoint(), &WhichPredecessors)).await.ok()?.ok()?;
            replaced.contains(&map.ledger).then(|| node.clone())
        };
        let answers = join_all(map.members().chain(map.gone()).filter(|node| !node.up).map(ask)).await;
        let Some(node) = answers.into_iter().flatten().next() else { return Ok(()) };
        // The next command begins there.
        self.note_answer(Some(node.endpoint()));
        Err(error!(
            Denied,
            "the nodes that took this backup have a ledger that `cairn recover` has replaced, as node {} knows, so it \
             was not saved; run it again, and have the admin see `cairn recover --help`",
            node.spec.name
        ))
    }
}
