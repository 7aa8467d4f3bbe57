//! The service's share in finding slow nodes: every node meters its processor and its link, and the leader records the verdicts.

use std::{sync::Arc, time::Duration};

use cairn_core::{Level, Principal};
use cairn_env::Intake;
use cairn_ledger::{Command, slowness::Part};
use tokio::time::{Instant, sleep};

use crate::{LedgerService, REPORT_INTERVAL};

/// One long stall is an outage, and mustn't outweigh many prompt wake-ups.
const LONGEST_LATENESS: Duration = Duration::from_millis(250);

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
        }
    }

    /// Runs while this node leads.
    pub(crate) async fn keep_judging(&self) {
        let began = Instant::now();
        loop {
            sleep(REPORT_INTERVAL).await;
            let changes = {
                let ledger = self.replica.read();
                if ledger.level() < Level::THIRD || ledger.is_halted() {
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
