//! Waiting for a group's answers, and deciding when a node that lags is at fault.
//!
//! Giving a node up sends the whole object again, to a narrower group. That is right for one that is frozen or whose
//! disk is stuck. For one that is only busy, or behind the same slow link as the rest, it adds to the load. So a node
//! that lags is first asked how its disk is getting on.

use std::{collections::BTreeSet, pin::pin, time::Duration};

use cairn_core::{Error, NodeId, ObjectId, Result, error};
use cairn_ledger::ClusterMap;
use cairn_ledger_client::LedgerClient;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::objects::endpoint;
use crate::messages::{AskProgress, Progress};

/// A node lags once it is this far behind most of its group, plus three times what those took.
const SHORTEST_LAG: Duration = Duration::from_millis(700);
/// The question needs no disk, so the answer is due in this time, plus four times what the group took.
const SHORTEST_ANSWER: Duration = Duration::from_millis(100);
const ASK_INTERVAL: Duration = Duration::from_millis(250);
/// A disk that had nothing to write stores a shard in this time.
const FIRST_SHARD: Duration = Duration::from_millis(600);
/// A busy disk ends a batch this often, even beside restores.
const LONGEST_IDLE: Duration = Duration::from_secs(2);
/// A disk that takes longer than this for each shard of its backlog is failing.
const NEXT_SHARD: Duration = Duration::from_millis(250);
/// How long a shard may take to reach a node that waits for nothing, plus sixteen times what the group took. One
/// connection on a lossy link can fall far behind the others.
const ARRIVAL: Duration = Duration::from_millis(1500);
/// Even a node that gets on is gone round after lagging this long, plus the same.
const LONGEST_LAG: Duration = Duration::from_secs(60);

/// The nodes that failed an attempt, and how.
pub type Failures = Vec<(NodeId, Error)>;

/// One attempt to write an object.
pub struct Watch<'a> {
    pub ledger: &'a LedgerClient,
    pub map: &'a ClusterMap,
    pub object: ObjectId,
    /// What the shortest times are multiplied by. `None` waits for as long as the nodes are alive.
    pub leniency: Option<u32>,
}

impl Watch<'_> {
    /// Waits for every node's answer, except from a minority that is at fault.
    pub async fn await_all(&self, calls: Vec<(NodeId, impl Future<Output = Result<()>>)>) -> Failures {
        let (began, width) = (Instant::now(), calls.len());
        let mut waiting: BTreeSet<NodeId> = calls.iter().map(|(node, _)| *node).collect();
        let mut calls: FuturesUnordered<_> =
            calls.into_iter().map(|(node, call)| async move { (node, call.await) }).collect();
        let (mut failures, mut faults) = (Vec::new(), FuturesUnordered::new());
        let mut verdict = pin!(self.ledger.until_verdict(self.map, waiting.clone()));
        let mut is_watching = false;
        while !waiting.is_empty() {
            let (node, result) = tokio::select! {
                biased;
                Some(answer) = calls.next() => answer,
                Some(node) = faults.next() => (node, Err(error!(Unavailable, "it is too slow"))),
                node = &mut verdict, if self.leniency.is_some() => {
                    if waiting.contains(&node) {
                        // The other shards are of no use now, and those that haven't left are held back.
                        failures.push((node, error!(Unavailable, "it has been found slow or down")));
                        break;
                    }
                    verdict.set(self.ledger.until_verdict(self.map, waiting.clone()));
                    continue;
                }
            };
            if waiting.remove(&node) {
                failures.extend(result.err().map(|cause| (node, cause)));
            }
            if let Some(leniency) = self.leniency.filter(|_| waiting.len() * 3 <= width && !is_watching) {
                is_watching = true;
                let usual = began.elapsed();
                faults.extend(waiting.iter().map(|&node| self.until_at_fault(node, began, usual, leniency)));
            }
        }
        failures
    }

    async fn until_at_fault(&self, node: NodeId, began: Instant, usual: Duration, leniency: u32) -> NodeId {
        sleep_until(began + SHORTEST_LAG * leniency + 4 * usual).await;
        let mut last_busy = Instant::now();
        while began.elapsed() < LONGEST_LAG + 16 * usual {
            let ask =
                async { self.ledger.env().call(&endpoint(self.map, node)?, &AskProgress(self.object)).await };
            match timeout(SHORTEST_ANSWER * leniency + 4 * usual, ask).await {
                Ok(Ok(Some(progress))) if is_sound(progress, leniency) => last_busy = Instant::now(),
                Ok(Ok(None)) if last_busy.elapsed() < ARRIVAL * leniency + 16 * usual => {}
                _ => break,
            }
            sleep(ASK_INTERVAL).await;
        }
        node
    }
}

fn is_sound(Progress { waited, stored_meanwhile, idle }: Progress, leniency: u32) -> bool {
    let is_getting_on = idle.is_some_and(|idle| idle / leniency <= LONGEST_IDLE)
        && waited / leniency <= LONGEST_IDLE + NEXT_SHARD * stored_meanwhile;
    is_getting_on || waited / leniency <= FIRST_SHARD
}
