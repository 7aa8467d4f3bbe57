//! Rewriting the small and thin packs that frequent backups leave.

use std::collections::BTreeSet;

use cairn_core::{ObjectId, Result, SnapshotId};
use cairn_sim::{Blueprint, Host, TestCluster, Tree};

use super::{STEPS, places_of_file, scenario, start_collection};

const HOURS: u64 = 60;

/// Each backup adds a large file that stays, and one that the next replaces. No snapshot expires, so nothing is garbage.
async fn back_up_hourly(host: &Host) -> Result<Vec<(SnapshotId, Tree)>> {
    let mut snapshots = Vec::new();
    for hour in 0..HOURS {
        let tree = Tree::of((0..=hour).map(|file| file * 16).chain([hour * 16 + 8]));
        snapshots.push((host.back_up(&tree).await?, tree));
    }
    Ok(snapshots)
}

async fn packs_of(cluster: &TestCluster, host: &Host, files: &[u64]) -> Result<BTreeSet<ObjectId>> {
    let mut packs = BTreeSet::new();
    for &file in files {
        packs.extend(places_of_file(cluster, host, file).await?.iter().map(|place| place.pack.id));
    }
    Ok(packs)
}

#[test]
fn the_newest_snapshot_is_gathered_in_one_pack_apart_from_older_data_and_then_left_alone() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let snapshots = back_up_hourly(&host).await?;
        let newest = snapshots.last().unwrap().1.0.concat();
        assert_eq!(packs_of(cluster, &host, &newest).await?.len(), HOURS as usize);
        cluster.collect().await?;
        let gathered = packs_of(cluster, &host, &newest).await?;
        assert_eq!(gathered.len(), 1);
        assert!(packs_of(cluster, &host, &[8, 24]).await?.is_disjoint(&gathered));
        assert_eq!(start_collection(cluster).await?.bytes_copied, 0);
        for (snapshot, tree) in snapshots.iter().rev().step_by(10) {
            host.restore(*snapshot, tree).await?;
        }
        Ok(())
    });
}

#[test]
fn the_gathering_ends_though_its_leader_dies_at_any_step() {
    for step in &STEPS[1..] {
        scenario(Blueprint::new(6), async |cluster, host| {
            let snapshots = back_up_hourly(&host).await?;
            let (mut stop, collection) = (cluster.world.stop_at(step), start_collection(cluster));
            stop.reached().await;
            cluster.restart(cluster.leader().unwrap().id);
            drop(stop);
            collection.await?;
            cluster.until_healthy().await;
            cluster.collect().await?;
            let packs = packs_of(cluster, &host, &snapshots.last().unwrap().1.0.concat()).await?;
            assert!(packs.len() <= 2, "{step}: {packs:?}");
            for (snapshot, tree) in snapshots.iter().rev().step_by(29) {
                host.restore(*snapshot, tree).await?;
            }
            Ok(())
        });
    }
}
