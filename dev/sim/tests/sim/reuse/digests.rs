//! The digests that nodes give of shards that are away, and how long they remember any.

use std::time::Duration;

use cairn_core::{NodeId, Result};
use cairn_format::chunk::Chunk;
use cairn_sim::{Backup, Blueprint, Host, TestCluster, Tree};
use tokio::time::sleep;

use super::{large_files, offer, size};
use crate::collection::{
    damage::{find_on_disks, until_damaged_are},
    places, plant, scenario, sealed,
};

/// Freezes the node of the chunk's first data shard or cuts it off, and waits until the cluster has missed it.
async fn silence_holder(cluster: &TestCluster, chunk: &Chunk, is_frozen: bool) -> Result<()> {
    let group = places(cluster, chunk.id()).await?[0].pack.group;
    let node: NodeId = cluster.ledger().map().group(group).expect("it exists").slots[0].node;
    let process = cluster.machine(node).process;
    if is_frozen {
        process.pause()
    } else {
        cluster.world.net().isolate(process.name())
    }
    let is_missed = async || cluster.admin.ledger.refresh_map().await.is_ok_and(|map| !map.is_up(node));
    cluster.until("the node is down", is_missed).await;
    Ok(())
}

#[test]
fn a_shard_that_is_away_is_rebuilt_once_and_no_host_downloads_it() {
    for is_frozen in [true, false] {
        scenario(Blueprint::new(6), async |cluster, first| {
            let chunks = large_files(&first);
            let hosts = [cluster.enrol("second").await, cluster.enrol("third").await];
            offer(cluster, &first, &chunks).await?;
            silence_holder(cluster, &chunks[0], is_frozen).await?;
            for host in hosts {
                let (uploaded, moved) = offer(cluster, &host, &chunks).await?;
                assert!(uploaded == 0 && moved < size(&chunks) / 100, "{uploaded} chunks, {moved} bytes");
                // The four that the code needs, and one to confirm them.
                assert_eq!(cluster.world.net().calls()["store.read_for_host"], 5);
            }
            Ok(())
        });
    }
}

#[test]
fn a_forgery_is_found_in_a_shard_that_is_away() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let (forger, files) = (cluster.enrol("forger").await, [8, 16, 32]);
        let mut stored = files.map(|file| sealed(&forger, file));
        stored[0].1[100] ^= 1;
        plant(cluster, &forger, &stored).await?;
        let chunks = files.map(|file| Tree::file(&host.keys, file));
        silence_holder(cluster, &chunks[0], true).await?;
        assert_eq!(offer(cluster, &host, &chunks).await?.0, 1);
        assert!(cluster.world.net().calls().contains_key("store.rebuilt_digest"));
        Ok(())
    });
}

/// Has one host store a file and another verify it. Then all its copies rot.
async fn rot_after_verifying(cluster: &TestCluster, first: &Host) -> Result<Backup> {
    let stored = sealed(first, 8);
    plant(cluster, first, std::slice::from_ref(&stored)).await?;
    assert_eq!(offer(cluster, &cluster.enrol("second").await, &[Tree::file(&first.keys, 8)]).await?.0, 0);
    let copies = find_on_disks(cluster, &stored.1[100..132]);
    assert_eq!(copies.len(), 3);
    copies.iter().for_each(|(machine, path, offset)| machine.drive.rot(path, *offset));
    Ok(Backup { verify_reuse: true, ..Tree::of([8]).into() })
}

#[test]
fn a_host_relies_on_no_read_that_is_over_ten_minutes_old() {
    scenario(Blueprint::new(3), async |cluster, first| {
        let (backup, host) = (rot_after_verifying(cluster, &first).await?, cluster.enrol("third").await);
        sleep(Duration::from_secs(600)).await;
        let snapshot = host.start_backup(backup.clone()).1.await.expect("nothing kills it")?;
        host.restore(snapshot, &backup.tree).await
    });
}

#[test]
fn rot_since_a_recent_read_marks_the_snapshot_once_it_is_found_and_the_next_backup_heals_it() {
    scenario(Blueprint::new(3), async |cluster, first| {
        let (backup, host) = (rot_after_verifying(cluster, &first).await?, cluster.enrol("third").await);
        let back_up = async || host.start_backup(backup.clone()).1.await.expect("nothing kills it");
        let hit = back_up().await?;
        assert!(host.restore(hit, &backup.tree).await.is_err());
        until_damaged_are(cluster, &[hit]).await;
        host.restore(back_up().await?, &backup.tree).await?;
        host.restore(hit, &backup.tree).await
    });
}
