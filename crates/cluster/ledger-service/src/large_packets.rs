//! A leader whose large packets are lost, as behind a switch without jumbo frames, makes way for another voter.
//!
//! Its heartbeats and small commits get through, so Raft keeps it. But no long answer does.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::ErrorKind;
use cairn_ledger::messages::TryLink;
use tokio::time::{sleep, timeout};

use crate::LedgerService;

/// More than a jumbo frame.
static FILLER: [u8; 12 << 10] = [0; 12 << 10];
const PAUSE: Duration = Duration::from_secs(10);
const CALL_PATIENCE: Duration = Duration::from_secs(5);
/// A link that is only full lets one through by then.
const FAILURES_BORNE: u32 = 3;

impl LedgerService {
    pub(crate) async fn keep_trying_large_packets(self: Arc<Self>) {
        let mut failures = 0;
        loop {
            sleep(if failures == 0 { PAUSE } else { Duration::from_secs(1) }).await;
            let term = self.status().leading;
            let has_failed =
                term.is_some() && !self.reaches_a_voter_at_length().await && self.status().leading == term;
            failures = if has_failed { failures + 1 } else { 0 };
            if failures == FAILURES_BORNE {
                tracing::warn!(
                    "this node's large packets reach no other voter, so it gives up the lead; check its MTU and its switch"
                );
                self.raft.resign();
                failures = 0;
            }
        }
    }

    /// Also true if there is no other.
    async fn reaches_a_voter_at_length(&self) -> bool {
        let others = {
            let (voters, ledger) = (self.status().voters, self.replica.read());
            let others = voters.nodes().filter(|&voter| voter != self.settings.node);
            Vec::from_iter(
                others
                    .filter_map(|voter| ledger.map().node(voter))
                    .filter(|node| node.up)
                    .map(|node| node.endpoint()),
            )
        };
        for voter in &others {
            let call = self.env.call_bulk(voter, &TryLink { reply_bytes: 0 }, Bytes::from_static(&FILLER));
            match timeout(CALL_PATIENCE, call).await {
                Ok(Err(error)) if error.is(ErrorKind::Unavailable) => {}
                Ok(_) => return true,
                Err(_) => {}
            }
        }
        others.is_empty()
    }
}
