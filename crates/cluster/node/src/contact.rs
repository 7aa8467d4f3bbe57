//! A node that is cut off from the ledger hears of no revocation. So it hands stored bytes to a credential that can be
//! revoked only while a leader has lately confirmed its replica.

use std::{convert::Infallible, time::Duration};

use cairn_ledger_service::LedgerService;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep_until, timeout},
};

/// No node serves a read that arrives this long after its credential was revoked.
const TRUST: Duration = Duration::from_secs(2);
/// Longer than most elections. After it the caller turns to other nodes.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Contact {
    /// The replica has all that was committed before this.
    confirmed: watch::Sender<Option<Instant>>,
    wanted: Notify,
}

impl Contact {
    /// Asks the leader once a second while reads arrive, so that only the first waits.
    pub async fn keep(&self, service: &LedgerService) -> Infallible {
        loop {
            self.wanted.notified().await;
            let began = Instant::now();
            service.catch_up().await;
            self.confirmed.send_replace(Some(began));
            sleep_until(began + TRUST / 2).await;
        }
    }

    /// Whether the replica is recent enough for a read that arrives now, or soon becomes so.
    pub async fn is_recent(&self) -> bool {
        let (arrived, mut confirmed) = (Instant::now(), self.confirmed.subscribe());
        self.wanted.notify_one();
        timeout(PATIENCE, confirmed.wait_for(|at| at.is_some_and(|at| arrived < at + TRUST))).await.is_ok()
    }
}
