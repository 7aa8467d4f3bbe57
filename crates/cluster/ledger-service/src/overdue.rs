//! Tells the other voters whose leases are running out, so that the next leader needn't start them afresh.
//!
//! A note may be late or lost. At worst a writer then has only a few heartbeats' time to find the new leader.

use std::sync::Arc;

use cairn_core::{Principal, Result};
use cairn_env::rpc;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{LedgerService, liveness::Overdue};

#[derive(Serialize, Deserialize)]
pub(crate) struct NoteOverdue(Overdue);
rpc!(NoteOverdue, "ledger.note_overdue", Nodes, ());

impl LedgerService {
    pub(crate) async fn keep_sharing_overdue(&self) {
        loop {
            let (voters, settings) = (self.status().voters, self.replica.read().settings().clone());
            let note = NoteOverdue(self.liveness.lock().overdue(&settings));
            let last = std::mem::replace(&mut *self.overdue.lock(), note.0.clone());
            let others = voters.nodes().filter(|&node| node != self.settings.node && note.0 != last);
            let others: Vec<_> =
                others.filter_map(|node| Some(self.replica.read().map().node(node)?.endpoint())).collect();
            let calls = join_all(others.iter().map(|voter| self.env.call(voter, &note)));
            let interval = settings.heartbeat_interval();
            let _ = futures::future::join(timeout(interval, calls), sleep(interval)).await;
        }
    }

    pub(crate) async fn note_overdue(self: Arc<Self>, _: Principal, note: NoteOverdue) -> Result<()> {
        *self.overdue.lock() = note.0;
        Ok(())
    }
}
