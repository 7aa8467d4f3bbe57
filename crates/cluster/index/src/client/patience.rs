//! How long a backup waits for silent nodes before it uploads a chunk that may be stored already.
//!
//! Overloaded nodes look dead for a while. If 300 hosts then uploaded everything, the nodes would stay overloaded.

use std::time::Duration;

use cairn_env::Outage;
use cairn_ledger_client::LedgerClient;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

/// How long to wait for nodes that are silent while the rest of the cluster is prompt.
const FOR_SILENCE: Duration = Duration::from_secs(10);
/// While the leader takes longer than this to answer, too, the silence is taken for overload, and the wait starts afresh.
const PROMPT_ANSWER: Duration = Duration::from_millis(300);
/// A request that has waited this long asks the leader. By then a range's second server has had its turn.
const SUSPECT_OVERLOAD_AFTER: Duration = Duration::from_secs(4);
/// No request waits longer than this, overload or not.
const FOR_OVERLOAD: Duration = Duration::from_secs(300);

/// All requests of one kind share one of these, so an outage is waited out only once.
pub struct Patience {
    ledger: LedgerClient,
    outage: Mutex<Outage>,
    /// Held by the request that is timing the leader for all of them.
    timing: tokio::sync::Mutex<()>,
}

impl Patience {
    pub fn new(ledger: LedgerClient) -> Self {
        Self { ledger, outage: Outage::new(FOR_SILENCE).into(), timing: Default::default() }
    }

    /// Pauses before another attempt at a request that `began` then, or returns false if it is time to give up.
    pub async fn wait(&self, began: Instant) -> bool {
        if (SUSPECT_OVERLOAD_AFTER..FOR_OVERLOAD).contains(&began.elapsed())
            && let Ok(_turn) = self.timing.try_lock()
            && !matches!(timeout(PROMPT_ANSWER, self.ledger.refresh_map()).await, Ok(Ok(_)))
        {
            self.renew();
        }
        let Some(pause) = self.outage.lock().pause(Instant::now()) else { return false };
        sleep(pause).await;
        true
    }

    /// Notes that waiting has helped, so the next silence counts as another outage.
    pub fn renew(&self) {
        self.outage.lock().end();
    }
}
