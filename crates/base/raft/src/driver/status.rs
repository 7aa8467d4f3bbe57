//! What a node believes about the cluster, for others to watch.

use std::sync::Arc;

use cairn_env::Endpoint;
use tokio::sync::watch;

use crate::{log::Term, voters::Voters};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Status {
    pub leader: Option<Endpoint>,
    /// The term in which this node leads, once its machine has all that earlier leaders committed.
    pub leading: Option<Term>,
    pub voters: Arc<Voters>,
    /// No change of voters is under way in its log, so no earlier ones are still needed for a quorum.
    pub are_voters_settled: bool,
    /// It is one of the voters, but has restarted or has a failed or hung disk, and doesn't count yet.
    pub is_sidelined: bool,
    /// No leader sends it the log, so it must ask for the commits.
    pub is_observing: bool,
    /// It has commits that the others' log contradicts, and takes nothing from that log.
    pub is_contradicted: bool,
}

/// Hands out copies, never the channel's guard. The status is written under the driver's lock, so a reader that
/// held the guard while it took that lock would deadlock.
#[derive(Default)]
pub struct StatusBoard(watch::Sender<Status>);

impl StatusBoard {
    pub fn now(&self) -> Status {
        self.0.borrow().clone()
    }

    /// The condition runs under the guard, and must take no lock.
    pub async fn until(&self, condition: impl FnMut(&Status) -> bool) -> Status {
        self.0.subscribe().wait_for(condition).await.expect("this board is the sender").clone()
    }

    /// Returns the status before.
    pub(super) fn post(&self, status: Status) -> Status {
        let before = self.now();
        if before != status {
            self.0.send_replace(status);
        }
        before
    }
}
