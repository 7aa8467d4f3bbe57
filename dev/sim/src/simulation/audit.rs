//! What must hold once the faults have ended.

use std::collections::BTreeSet;

use cairn_core::{ChunkId, GroupId, NodeId, ObjectId, Result};
use cairn_ledger::{Command, LOST_LEDGER_HOLD, Policy, keeping::GetRetention, successors::WhoMayKnowMore};
use cairn_store_client::{Redundancy, ShardHeader};
use futures::future::join_all;

use super::{
    Run,
    census::{Store, content},
    disaster,
    watch::read_index,
};
use crate::{TestCluster, Tree};

/// A pack that a closing writer pinned may take a second round.
const MAX_FINAL_ROUNDS: usize = 3;
/// Covers the 3% of removed shards that a node of this size lets lie in its volumes, and their tables.
const SLACK_BYTES: u64 = 68 << 10;

pub async fn end_storm(run: &Run) {
    let cluster = &run.cluster;
    tracing::info!("the storm has ended");
    if run.scenario.fault_gap.is_none() {
        let passes: usize = run.hosts.iter().map(|host| host.passes()).sum();
        assert_eq!(passes, run.backups.lock().len(), "P5: collection made a backup start over");
    }
    cluster.admin.ledger.submit(Command::SetPolicy(Policy::default())).await.expect("P6: the ledger is back");
}

pub async fn audit(run: &Run) {
    let cluster = &run.cluster;
    tracing::info!("the audit begins");
    let holds = cluster.admin.ledger.ask(GetRetention).await.expect("P6: the ledger is back").holds;
    // Each finale has judged the hold that its recovery left, and released it.
    assert!(
        !holds.0.contains_key(LOST_LEDGER_HOLD),
        "a recovery holds everything, though no commit was lost"
    );
    super::guarding::audit(run).await;
    until_settled(cluster).await;
    if run.is_ruined() {
        disaster::audit(run).await;
    } else {
        check_that_nothing_is_lost(run).await;
        super::lameness::demand_progress(run).await;
        Box::pin(super::journals::fail_disks_beneath(run)).await;
        Box::pin(super::strain::strain(run)).await;
        until_settled(cluster).await;
    }

    // With the caches as the storm left them.
    for host in 0..run.hosts.len() {
        let tree = Tree::of((0..8).map(|file| file * 5 + host as u64));
        run.back_up(host, tree.into())
            .await
            .expect("nothing kills it")
            .expect("a healed cluster takes backups");
    }
    cluster.collect().await.expect("a healed cluster collects");
    let backups = run.backups.lock().len();
    for restored in join_all((0..backups).map(|index| run.restore(index))).await.into_iter().flatten() {
        restored.expect("P1: a complete backup restores");
        run.count("restores after healing");
    }
    if !run.is_ruined() {
        super::wrong_parity::rely_on_it(run).await;
    }
    check_that_garbage_goes(run).await;
}

/// Waits until the last of the storm's rot has been found and mended.
pub async fn until_sound(run: &Run) {
    let cluster = &run.cluster;
    until_settled(cluster).await;
    cluster.until("every object has all its shards", async || is_sound(cluster).await).await;
    run.judge.set_harm_hidden(false);
}

async fn check_that_nothing_is_lost(run: &Run) {
    let cluster = &run.cluster;
    until_sound(run).await;
    run.until_planner_rests().await;
    let indexed = check_index(cluster).await.expect("P2: the index and every pack that it lists can be read");
    for host in run.hosts.iter().filter(|_| !run.scenario.collects) {
        let missing = &(&host.stored_chunks() - &indexed) - &run.out_of_recovery.lock();
        assert!(missing.is_empty(), "P3: {} stored {missing:?}, which the index lacks", host.name);
    }
}

async fn until_settled(cluster: &TestCluster) {
    cluster.until("every writer is settled", async || cluster.ledger().writers().next().is_none()).await;
}

fn kept_objects(cluster: &TestCluster) -> Vec<(ObjectId, GroupId)> {
    let ledger = cluster.ledger();
    ledger.kept_listings().map(|(_, id, group)| (id, group)).chain(ledger.packs().iter()).collect()
}

pub async fn survey(cluster: &TestCluster, verify: bool) -> Result<Vec<(ObjectId, Redundancy)>> {
    let kept = kept_objects(cluster);
    let states = cluster.admin.objects.survey(&kept, verify).await?;
    Ok(kept.into_iter().map(|(id, _)| id).zip(states).collect())
}

/// Whether the cluster is healthy, and every shard that it should have passes its checksums.
pub async fn is_sound(cluster: &TestCluster) -> bool {
    let is_kept = |id| kept_objects(cluster).iter().any(|(kept, _)| *kept == id);
    let are_complete = |states: Vec<(ObjectId, Redundancy)>| {
        states.iter().all(|(id, state)| state.is_complete() || !is_kept(*id))
    };
    cluster.is_healthy().await && survey(cluster, true).await.is_ok_and(are_complete)
}

/// P2 and P4: the index says of each live pack exactly what the pack's own header says. Returns its chunks.
async fn check_index(cluster: &TestCluster) -> Result<BTreeSet<ChunkId>> {
    let index = read_index(&cluster.admin).await?;
    for (pack, entries) in &index {
        let object =
            entries.first().unwrap_or_else(|| panic!("P4: live pack {pack} has no entries")).place.pack;
        let header = cluster.admin.objects.read_pack_header(object).await?;
        let chunks: BTreeSet<_> = entries.iter().map(|entry| entry.chunk).collect();
        assert!(
            header.iter().all(|listed| chunks.contains(&listed.entry.chunk)),
            "P4: pack {pack} lacks entries"
        );
        let listed: BTreeSet<_> = header.iter().map(|listed| listed.entry).collect();
        assert!(
            entries.iter().all(|entry| listed.contains(entry)),
            "P2: the index misplaces a chunk in pack {pack}"
        );
    }
    Ok(index.values().flatten().map(|entry| entry.chunk).collect())
}

/// With every snapshot forgotten, no pack stays live, and the nodes hold nothing but what the ledger keeps.
async fn check_that_garbage_goes(run: &Run) {
    let cluster = &run.cluster;
    until_settled(cluster).await;
    let snapshots = cluster.ledger().snapshots().iter().map(|snapshot| snapshot.id).collect();
    cluster.forget(snapshots).await.expect("a healed cluster forgets");
    for _ in 0..MAX_FINAL_ROUNDS {
        if cluster.ledger().packs().count() > 0 {
            cluster.collect().await.expect("a healed cluster collects");
        }
    }
    assert_eq!(cluster.ledger().packs().count(), 0, "packs stay live with no snapshot left");
    cluster.until_healthy().await;
    let unheard = cluster.admin.ledger.ask(WhoMayKnowMore).await;
    assert_eq!(unheard, Ok(Vec::new()), "P7: a healthy cluster doubts its list of snapshots");
    let ledger = cluster.ledger();
    for node in ledger.map().members() {
        for store in Store::all_of(&cluster.machine(node.id)) {
            // A table that has rotted since a shard was removed brings that back at the next start, and no sooner.
            let is_still_rotten = |(path, bytes): &(String, Vec<u8>)| {
                store.files().iter().any(|(file, _)| file == path)
                    && content(&store.drive, path).as_ref() == Some(bytes)
            };
            if run.rotten_tables.lock().iter().any(is_still_rotten) {
                cluster.machine(node.id).process.crash();
                cluster.restart(node.id);
                cluster.until_healthy().await;
            }
            let is_clean = async || holds_no_garbage(cluster, node.id, &store.copy()).await;
            cluster.until(&format!("node {} has removed all garbage", node.id), is_clean).await;
        }
    }
}

/// Looks at the disk itself: it lists no shard but those that the node should keep, and the space has come back.
async fn holds_no_garbage(cluster: &TestCluster, node: NodeId, store: &Store) -> bool {
    let (ledger, used_bytes) =
        (cluster.ledger(), store.files().iter().map(|(path, _)| store.drive.filled_bytes(path)).sum::<u64>());
    let shards = store.open(&cluster.admin.env).await.list(.., usize::MAX);
    let is_wanted = |shard: &ShardHeader| {
        let group = ledger.map().group(shard.object.group);
        ledger.is_kept(shard.kind, shard.object.id)
            && group.is_some_and(|group| group.slot_of(node).is_some())
    };
    shards.iter().all(is_wanted)
        && used_bytes <= shards.iter().map(ShardHeader::stored_bytes).sum::<u64>() + SLACK_BYTES
}
