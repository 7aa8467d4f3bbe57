//! Keeping the node's count of missing shards true. Repair takes long to count, and days to mend. So whoever learns of a
//! gap says so in the node's report at once, and no count that began earlier may take that back.

use std::sync::Arc;

use cairn_ledger::{Replica, messages::NodeReport};
use tokio::sync::watch;

use super::Disks;

/// What was known when a count began.
#[derive(Clone, Copy)]
pub struct Basis {
    life: u64,
    findings: u64,
}

pub struct Gaps {
    replica: Replica,
    findings: watch::Sender<u64>,
}

impl Gaps {
    pub fn new(replica: Replica) -> Arc<Self> {
        Arc::new(Self { replica, findings: watch::Sender::default() })
    }

    /// The node has turned out to lack a sound shard.
    pub fn note(&self) {
        self.findings.send_modify(|findings| *findings += 1);
        self.replica.report(show_gap);
    }

    pub async fn until_noted_after(&self, basis: Basis) {
        let _ = self.findings.subscribe().wait_for(|&findings| findings > basis.findings).await;
    }
}

fn show_gap(report: &mut NodeReport) {
    (report.missing_shards, report.is_only_filling) = (report.missing_shards.max(Some(1)), false);
}

impl Disks {
    /// Call it before looking at the ledger or the disks.
    pub fn basis(&self, life: u64) -> Basis {
        Basis { life, findings: *self.gaps.findings.borrow() }
    }

    /// `is_only_filling` stays as it is unless it is given.
    pub fn report_missing(&self, basis: Basis, shards: Option<u64>, is_only_filling: Option<bool>) {
        self.replica.report(|report| {
            if self.life() != basis.life {
                return;
            }
            (report.missing_shards, report.has_counted) = (shards, true);
            report.is_only_filling = is_only_filling.unwrap_or(report.is_only_filling);
            if *self.gaps.findings.borrow() > basis.findings {
                show_gap(report);
            }
        });
    }
}
