//! Checks that run beside the workload.

use std::{collections::BTreeMap, time::Duration};

use cairn_client::Cluster;
use cairn_core::{Entry, IdRange, LedgerId, NodeId, ObjectId, Position, Result};
use cairn_index::Union;
use cairn_ledger::{Ledger, Role};
use cairn_ledger_client::Lease;
use futures::future::select_all;
use tokio::time::{sleep, timeout};

use super::Run;
use crate::cluster::POLL_INTERVAL;

/// P6: no two nodes ever apply different commands at one position, whatever became of their disks.
pub async fn replicas(run: &Run) {
    let mut history: BTreeMap<(LedgerId, Position), (NodeId, Ledger)> = BTreeMap::new();
    let mut seen: BTreeMap<NodeId, Position> = BTreeMap::new();
    loop {
        let machines = run.cluster.machines();
        let mut changes = vec![];
        for (node, replica) in machines.iter().filter_map(|machine| Some((machine.id, machine.replica()?))) {
            let ledger = replica.read();
            let position = ledger.position();
            if seen.insert(node, position) != Some(position) {
                let (first, agreed) =
                    history.entry((ledger.id(), position)).or_insert_with(|| (node, ledger.clone()));
                let is_same = match agreed.has_catalog() && ledger.has_catalog() {
                    true => *agreed == *ledger,
                    false => agreed.placement() == ledger.placement(),
                };
                assert!(is_same, "P6: nodes {first} and {node} differ at position {position}");
                match ledger.has_catalog() {
                    true => (*first, *agreed) = (node, ledger.clone()),
                    false => run.count("P6: states without the catalog compared"),
                }
                run.judge.see(&ledger);
                let mut lost = ledger.packs().lost().clone();
                lost.retain(|&pack| !super::wrong_parity::may_be_rejected(&ledger, pack));
                assert!(
                    lost.is_empty() || run.is_ruined() || position < *run.outage_ends.lock(),
                    "P1: packs {lost:?} were declared lost, though the code bears the faults"
                );
            }
            changes.push(Box::pin(replica.until(move |ledger| ledger.position() != position)));
        }
        if changes.is_empty() {
            sleep(POLL_INTERVAL).await;
        } else {
            // The timeout lets restarted nodes join the watch.
            let _ = timeout(POLL_INTERVAL, select_all(changes)).await;
        }
    }
}

/// The index's entries, by live pack.
pub type Index = BTreeMap<ObjectId, Vec<Entry>>;

/// Rebuilds the index from the segments, at one position.
pub async fn read_index(connection: &Cluster) -> Result<Index> {
    let lease = Lease::open(&connection.ledger, Role::Reader { snapshot: None }).await?;
    let view = lease.pin(false).await?;
    let mut index: Index = view.packs.iter().map(|(pack, _)| (pack, Vec::new())).collect();
    let mut union = Union::new(&connection.ledger, &connection.objects, &view.segments, IdRange::ALL);
    loop {
        match union.next().await {
            Ok(Some(entries)) => {
                for entry in entries {
                    index.entry(entry.place.pack.id).and_modify(|listed| listed.push(entry));
                }
            }
            Ok(None) => return Ok(index),
            // If the reader was evicted, that is the cause.
            Err(error) => return lease.pin(false).await.and(Err(error)),
        }
    }
}

/// P4: a pack has entries from its commit on, and the same ones for as long as it is live.
pub async fn index(run: &Run) {
    let mut first_seen = Index::new();
    while run.is_stormy() {
        sleep(run.dice.up_to(Duration::from_secs(8))).await;
        let began = tokio::time::Instant::now();
        match read_index(&run.cluster.admin).await {
            Ok(_) if run.is_ruined() => {}
            Ok(index) => {
                for (pack, entries) in index {
                    assert!(!entries.is_empty(), "P4: live pack {pack} has no entries");
                    let first = first_seen.entry(pack).or_insert_with(|| entries.clone());
                    assert!(*first == entries, "P4: the entries of live pack {pack} have changed");
                }
                run.count("unions during faults");
            }
            Err(error) => run.bear_in_union("P4: a read of the union", began, &error),
        }
    }
}
