//! The service's share in finding slow nodes: every node meters its processor and its link, and the leader records the verdicts.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cairn_core::{NodeId, Principal, Result, ensure, error};
use cairn_env::Intake;
use cairn_ledger::{
    Command, Node,
    messages::{AwaitVerdict, TryLink},
    slowness::{MOST_TRIAL_BYTES, Part, Trial},
};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{LedgerService, REPORT_INTERVAL};

/// One long stall is an outage, and mustn't outweigh many prompt wake-ups.
const LONGEST_LATENESS: Duration = Duration::from_millis(250);
/// All that hosts send to a slow node's groups until the verdict is sent twice, so a report isn't left lying.
const JUDGING_INTERVAL: Duration = Duration::from_millis(100);

impl LedgerService {
    pub(crate) async fn keep_metering(self: Arc<Self>) {
        let mut noted = Intake::default();
        loop {
            let due = Instant::now() + REPORT_INTERVAL;
            sleep(REPORT_INTERVAL).await;
            self.replica.meters().note(Part::Processor, due.elapsed().min(LONGEST_LATENESS), 1);
            let intake = self.env.intake();
            self.replica.meters().note(Part::Link, intake.time - noted.time, intake.bytes - noted.bytes);
            noted = intake;
            let slow_nodes = {
                let ledger = self.replica.read();
                ledger
                    .map()
                    .members()
                    .filter(|node| node.slow.is_some() || !node.up)
                    .map(Node::endpoint)
                    .collect()
            };
            self.raft.avoid_observing(slow_nodes);
        }
    }

    pub(crate) async fn await_verdict(
        self: Arc<Self>,
        peer: Principal,
        AwaitVerdict(known): AwaitVerdict,
    ) -> Result<()> {
        ensure!(known.len() <= u8::MAX.into(), Invalid, "no more nodes are slow than a code has parity");
        self.replica.read().admit(peer)?;
        self.replica.until(|ledger| ledger.map().slow_nodes().any(|node| !known.contains(&node))).await;
        Ok(())
    }

    pub(crate) async fn try_link(
        self: Arc<Self>,
        _: Principal,
        TryLink { reply_bytes }: TryLink,
        _: Bytes,
    ) -> Result<((), Bytes)> {
        ensure!(reply_bytes <= MOST_TRIAL_BYTES, Invalid, "{reply_bytes} bytes are too many for a trial");
        Ok(((), filler(reply_bytes)))
    }

    /// Runs while this node leads.
    pub(crate) async fn keep_judging(&self) {
        let began = Instant::now();
        tokio::join!(biased; self.keep_giving_verdicts(began), self.keep_trying_links(began));
    }

    async fn keep_trying_links(&self, began: Instant) {
        loop {
            sleep(JUDGING_INTERVAL).await;
            let trial = {
                let ledger = self.replica.read();
                self.liveness.lock().judge.next_trial(ledger.map(), self.settings.node, began.elapsed())
            };
            if let Some(trial) = trial {
                let has_failed = self.is_failed(trial).await;
                tracing::debug!(?trial, has_failed, "tried a link");
                self.liveness.lock().judge.note_trial(trial.suspect, has_failed, began.elapsed());
            }
        }
    }

    /// An error proves nothing. A node that doesn't answer is marked down instead.
    async fn is_failed(&self, Trial { suspect, control, bytes }: Trial) -> bool {
        let began = Instant::now();
        let exchange = async |node: NodeId, sent_bytes, reply_bytes| {
            let to = self.replica.read().map().node(node).map(|node| node.endpoint());
            let to = to.ok_or_else(|| error!(NotFound, "node {node} has left"))?;
            self.env.call_bulk(&to, &TryLink { reply_bytes }, filler(sent_bytes)).await
        };
        // The leader tries its own link by fetching the bytes.
        let is_own = suspect == self.settings.node;
        let crossing = if is_own { exchange(control, 0, bytes) } else { exchange(suspect, bytes, 0) };
        let deadline = async {
            exchange(control, bytes, 0).await?;
            sleep_until(began + Trial::limit(began.elapsed())).await;
            Result::<()>::Ok(())
        };
        tokio::select! {
            biased;
            _ = crossing => false,
            passed = deadline => passed.is_ok(),
        }
    }

    async fn keep_giving_verdicts(&self, began: Instant) {
        loop {
            sleep(JUDGING_INTERVAL).await;
            let changes = {
                let ledger = self.replica.read();
                if ledger.is_halted() {
                    continue;
                }
                self.liveness.lock().judge.judge(ledger.map(), began.elapsed())
            };
            for (node, part) in changes {
                match part {
                    Some(part) => tracing::warn!(%node, part = part.name(), "a node is slow"),
                    None => tracing::info!(%node, "trying a slow node again"),
                }
                // What fails is judged again.
                let _ =
                    self.propose(Principal::Node(self.settings.node), Command::SetSlow { node, part }).await;
            }
        }
    }
}

fn filler(bytes: u32) -> Bytes {
    vec![0; bytes as usize].into()
}
