//! The last moment of a process that has been told to stop.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::NodeId;
use tokio::time::sleep;

use super::{Machine, Raft};

const POLL_INTERVAL: Duration = Duration::from_millis(5);

impl<M: Machine> Raft<M> {
    /// Hands the lead to one of the `heirs`, or sees to it that this voter can rejoin those that run. The process must stop soon
    /// afterwards. This may wait for ever for a silent node, and may be dropped at any point.
    pub async fn leave(self: &Arc<Self>, heirs: BTreeSet<NodeId>) {
        self.drive(|state| state.protocol.leave(heirs));
        while !self.state.lock().protocol.has_left() {
            sleep(POLL_INTERVAL).await;
        }
    }
}
