//! Keeping a fill among the leader's tasks, from its first step to the end of its check.

use std::time::Duration;

use cairn_core::Result;
use cairn_reader::Cluster;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{Filled, nodes::ReportFill};

const REPORT_PAUSE: Duration = Duration::from_secs(1);
/// A leader that doesn't hear of the end drops the task by itself.
const LAST_REPORT_PATIENCE: Duration = Duration::from_secs(5);

/// Drops `work` if the task is cancelled.
pub async fn as_task<T>(
    cluster: &Cluster,
    figures: watch::Receiver<Filled>,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (ledger, run) = (cluster.ledger.clone(), cluster.env.random());
    let reporting = cluster.env.spawn(async move {
        loop {
            let figures = *figures.borrow();
            if let Err(error) = ledger.ask(ReportFill { run, figures, is_over: false }).await {
                return error;
            }
            sleep(REPORT_PAUSE).await;
        }
    });
    let outcome = tokio::select! {
        biased;
        error = reporting => return Err(error),
        outcome = work => outcome,
    };
    let last = ReportFill { run, figures: Filled::default(), is_over: true };
    let _ = timeout(LAST_REPORT_PATIENCE, cluster.ledger.ask(last)).await;
    outcome
}
