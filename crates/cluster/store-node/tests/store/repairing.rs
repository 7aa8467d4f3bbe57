use cairn_core::{NodeId, ObjectRef};
use cairn_ledger::{Command, NodeState};
use cairn_ledger_policy::Assess;
use cairn_store_disk::Options;
use tokio::time::sleep;

use crate::cluster::{Cluster, LARGE, MEDIUM, SECOND, on_cluster, until};

const MIXED: [usize; 4] = [10, MEDIUM, LARGE, 20_000];

async fn assert_complete(cluster: &Cluster, objects: &[ObjectRef]) {
    for count in cluster.objects().count_shards(objects, true).await.unwrap() {
        assert!(count.is_complete(), "{count:?}");
    }
    cluster.assert_readable(objects).await;
}

#[test]
fn every_disk_in_turn_comes_back_empty_or_old_and_nothing_is_lost() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let mut packs = cluster.store(&MIXED).await;
        for node in (1..=6).map(NodeId) {
            let image = cluster.node(node).drive.image();
            packs.extend(cluster.store(&[node.0 as usize, MEDIUM + node.0 as usize]).await);
            cluster.node(node).process.crash();
            cluster.node(node).drive.roll_back(&if node.0 % 2 == 0 { image } else { Default::default() });
            cluster.restart(node);
            cluster.until_healthy().await;
            assert_complete(cluster, &packs).await;
        }
    });
}

#[test]
fn a_pack_that_is_committed_after_its_disk_was_lost_is_repaired_too() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let host = cluster.host("web").await;
        let packs = [host.put(MEDIUM).await.unwrap()];
        cluster.lose_shards(NodeId(6));
        cluster.until_healthy().await;
        host.commit(&packs).await;
        cluster.until_complete(&packs).await;
    });
}

#[test]
fn repair_is_throttled_and_takes_the_least_protected_first() {
    let options = Options { repair_bytes_per_second: 100_000, ..Options::default() };
    on_cluster(6, "4+2", options, async |cluster| {
        let older = cluster.store(&[MEDIUM; 20]).await;
        let image = cluster.node(NodeId(5)).drive.image();
        let newer = cluster.store(&[MEDIUM + 1; 4]).await;
        cluster.node(NodeId(5)).process.crash();
        cluster.node(NodeId(5)).drive.roll_back(&image);
        cluster.restart(NodeId(5));
        // While it is silent, nobody can tell which packs it lacks.
        until("it answers", async || {
            cluster.objects().count_shards(&older, false).await.unwrap()[0].silent == 0
        })
        .await;
        cluster.lose_shards(NodeId(6));
        cluster.until_complete(&newer).await;
        let counts = cluster.objects().count_shards(&older, false).await.unwrap();
        assert!(counts.iter().filter(|count| count.is_complete()).count() < 5);
        assert!(cluster.status().await.reports[&NodeId(6)].missing_shards >= Some(15));
        cluster.until_complete(&older).await;
    });
}

#[test]
fn repair_rebuilds_before_its_search_for_worse_cases_has_ended() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let packs = cluster.store(&[MEDIUM; 8]).await;
        let mut searching = cluster.world.stop_at("store.surveyed_in_vain");
        cluster.lose_shards(NodeId(6));
        searching.reached().await;
        cluster.until_complete(&packs).await;
        drop(searching);
        cluster.until_healthy().await;
        assert_complete(cluster, &packs).await;
    });
}

#[test]
fn a_large_repair_rebuilds_before_its_count_has_ended() {
    on_cluster(3, "1+2", Options::default(), async |cluster| {
        let packs = cluster.store(&[1; 1100]).await;
        let mut counting = cluster.world.stop_at("store.counted_missing");
        cluster.lose_shards(NodeId(3));
        counting.reached().await;
        cluster.until_complete(&packs).await;
        assert!(cluster.status().await.reports[&NodeId(3)].missing_shards != Some(0));
        drop(counting);
        cluster.until_healthy().await;
    });
}

#[test]
fn a_drained_node_is_emptied_whether_alive_or_dead_and_while_it_is_written_to() {
    for is_dead in [false, true] {
        on_cluster(6, "4+2", Options::default(), async |cluster| {
            let (mut packs, node) = (cluster.store(&MIXED).await, NodeId(2));
            let (job, early_reader) = (cluster.job("job").await, cluster.objects());
            early_reader.read(packs[1], 0..1).await.unwrap();
            let mut written = vec![job.put(MEDIUM + 1).await.unwrap()];
            cluster.add_node().await;
            if is_dead {
                cluster.node(node).process.crash();
            }
            cluster.admin.submit(Command::Drain(node)).await.unwrap();
            written.push(job.put(MEDIUM + 2).await.unwrap());
            sleep(SECOND * 5).await;
            job.commit(&written).await;
            job.lease.close().await.unwrap();
            until("it is removed", async || {
                cluster.map().await.node(node).unwrap().state == NodeState::Removed
            })
            .await;
            packs.extend(written);
            assert_complete(cluster, &packs).await;
            // With these gone, the stale map shows too few nodes.
            cluster.node(NodeId(6)).process.crash();
            cluster.node(NodeId(5)).process.crash();
            cluster.node(node).process.crash();
            early_reader.read(packs[1], 0..packs[1].len).await.unwrap();
        });
    }
}

#[test]
fn copies_that_were_written_with_a_node_down_are_widened() {
    on_cluster(3, "1+2", Options::default(), async |cluster| {
        cluster.node(NodeId(3)).process.crash();
        let job = cluster.job("job").await;
        let packs = [job.put(10).await.unwrap(), job.put(LARGE).await.unwrap()];
        assert_eq!(cluster.holders(packs[1]).await.len(), 2);
        job.commit(&packs).await;
        job.lease.close().await.unwrap();
        cluster.restart(NodeId(3));
        cluster.until_healthy().await;
        assert_eq!(cluster.holders(packs[1]).await.len(), 3);
        assert_complete(cluster, &packs).await;
    });
}

#[test]
fn scrubbing_mends_rot_that_nobody_reads() {
    let options = Options { scrub_period: SECOND * 100, ..Options::default() };
    on_cluster(6, "4+2", options, async |cluster| {
        let packs = cluster.store(&[MEDIUM, LARGE]).await;
        let synced = cluster.world.steps()["store.shard_synced"];
        let (path, size) = &cluster.shard_files(NodeId(4))[0];
        for offset in [30_000, size - 30_000] {
            cluster.node(NodeId(4)).drive.rot(path, offset);
        }
        until("both are rewritten", async || cluster.world.steps()["store.shard_synced"] == synced + 2).await;
        assert_complete(cluster, &packs).await;
    });
}

#[test]
fn the_scrub_and_a_survey_find_rot_that_the_page_cache_hides() {
    for is_scrubbed in [false, true] {
        let scrub_period = SECOND * if is_scrubbed { 100 } else { 1_000_000 };
        on_cluster(6, "4+2", Options { scrub_period, ..Options::default() }, async |cluster| {
            let packs = cluster.store(&[MEDIUM, LARGE]).await;
            let synced = cluster.world.steps()["store.shard_synced"];
            let (path, size) = &cluster.shard_files(NodeId(4))[0];
            for offset in [30_000, size - 30_000] {
                cluster.node(NodeId(4)).drive.rot_beneath_cache(path, offset);
            }
            if !is_scrubbed {
                cluster.objects().count_shards(&packs, true).await.unwrap();
            }
            until("both are rewritten", async || cluster.world.steps()["store.shard_synced"] == synced + 2)
                .await;
        });
    }
}

#[test]
fn a_pack_is_lost_only_on_proof_and_found_when_a_disk_returns() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let packs = cluster.store(&[MEDIUM]).await;
        let lost_packs = async |cluster: &Cluster| cluster.status().await.summary.lost_packs;
        let image = cluster.node(NodeId(6)).drive.image();
        cluster.node(NodeId(6)).process.crash();
        cluster.lose_shards(NodeId(4));
        cluster.lose_shards(NodeId(5));
        sleep(SECOND * 30).await;
        assert_eq!(lost_packs(cluster).await, 0);
        assert!(cluster.status().await.reports[&NodeId(4)].missing_shards >= Some(1));

        cluster.lose_shards(NodeId(6));
        until("it is lost", async || lost_packs(cluster).await == 1).await;

        cluster.node(NodeId(6)).process.crash();
        cluster.node(NodeId(6)).drive.roll_back(&image);
        cluster.restart(NodeId(6));
        until("it is found", async || lost_packs(cluster).await == 0).await;
        cluster.until_complete(&packs).await;
        cluster.assert_readable(&packs).await;
    });
}

#[test]
fn a_rotten_only_copy_is_marked_lost_and_its_sound_blocks_are_still_served() {
    on_cluster(1, "1+0", Options::default(), async |cluster| {
        let (pack, node) = (cluster.store(&[LARGE]).await[0], NodeId(1));
        cluster.node(node).drive.rot(&cluster.shard_files(node)[0].0, 100);
        assert!(!cluster.objects().count_shards(&[pack], true).await.unwrap()[0].is_readable());
        until("it is lost", async || cluster.status().await.summary.lost_packs == 1).await;
        cluster.restart(node);
        sleep(SECOND * 30).await;
        assert_eq!(cluster.status().await.summary.lost_packs, 1);
        assert!(cluster.objects().read(pack, 0..100).await.is_err());
        cluster.objects().read(pack, 20_000..pack.len).await.unwrap();
    });
}

#[test]
fn a_node_that_stays_down_is_replaced_and_cleared_when_it_returns() {
    let options = Options { evacuate_after: SECOND * 20, ..Options::default() };
    on_cluster(7, "4+2", options, async |cluster| {
        let packs = cluster.store(&MIXED).await;
        let node = cluster.holders(packs[0]).await[0];
        cluster.node(node).process.crash();
        sleep(SECOND * 15).await;
        assert!(cluster.holders(packs[1]).await.contains(&node));
        cluster.until_complete(&packs).await;
        cluster.restart(node);
        cluster.until_healthy().await;
        assert_complete(cluster, &packs).await;
        assert!(cluster.shard_files(node).iter().all(|(_, size)| *size < 1000));
    });
}

#[test]
fn a_slot_that_is_moving_counts_for_nothing_once_its_giver_has_lost_its_disk() {
    let options = Options { repair_bytes_per_second: 100_000, ..Options::default() };
    on_cluster(6, "4+2", options, async |cluster| {
        let (packs, giver) = (cluster.store(&[MEDIUM; 40]).await, NodeId(2));
        cluster.add_node().await;
        cluster.admin.submit(Command::Drain(giver)).await.unwrap();
        let margin =
            async |cluster: &Cluster| cluster.status().await.margin().map_or(0, |margin| margin.nodes);
        until("the move has begun", async || {
            cluster.status().await.reports.values().any(|it| it.is_only_filling)
        })
        .await;
        assert_eq!(margin(cluster).await, 2);
        cluster.lose_shards(giver);
        let mut samples = 0;
        loop {
            sleep(SECOND / 2).await;
            let said = margin(cluster).await;
            let counts = cluster.objects().count_shards(&packs, false).await.unwrap();
            if counts.iter().all(|count| count.is_complete()) {
                break;
            }
            assert!(said <= 1, "after {samples} samples");
            samples += 1;
        }
        assert!(samples > 10, "the move was over too soon");
        until("the margin is back", async || margin(cluster).await == 2).await;
    });
}

#[test]
fn the_other_nodes_rebuild_what_one_has_lost() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let packs = cluster.store(&[MEDIUM; 12]).await;
        cluster.lose_shards(NodeId(6));
        cluster.until_complete(&packs).await;
        assert_eq!(cluster.world.net().calls()["store.rebuild_shard"], packs.len());
        // These leave no other way to read them.
        cluster.node(NodeId(4)).process.crash();
        cluster.node(NodeId(5)).process.crash();
        cluster.assert_readable(&packs).await;
    });
}

#[test]
fn a_long_repair_turns_to_what_a_further_failure_has_left_worse_off() {
    let options = Options { repair_bytes_per_second: 100_000, ..Options::default() };
    on_cluster(6, "4+2", options, async |cluster| {
        // Small objects are three copies, so the second failure can spare them.
        let (copied, coded) = (cluster.store(&[100; 6000]).await, cluster.store(&[MEDIUM; 12]).await);
        let holders = cluster.holders(copied[0]).await;
        let second = (1..=6).map(NodeId).find(|node| !holders.contains(node)).unwrap();
        let count = async |cluster: &Cluster, objects: &[ObjectRef], sound: usize| {
            let counts = cluster.objects().count_shards(objects, false).await.unwrap();
            counts.iter().filter(|count| count.sound >= sound).count()
        };
        cluster.lose_shards(holders[0]);
        until("the repair has begun", async || count(cluster, &copied, 3).await > 0).await;
        cluster.node(second).process.crash();
        until("those in peril are mended", async || count(cluster, &coded, 5).await == coded.len()).await;
        assert!(count(cluster, &copied, 3).await < 5000);
    });
}

#[test]
fn repair_leaves_room_for_collection() {
    on_cluster(2, "1+1", cairn_store_disk::Options::default(), async |cluster| {
        cluster.store(&Vec::from_iter(100_000..100_040)).await;
        let node = cairn_core::NodeId(2);
        cluster.node(node).drive.set_capacity(Some(3_000_000));
        cluster.lose_shards(node);
        tokio::time::sleep(crate::cluster::SECOND * 20).await;
        assert!(cluster.status().await.reports[&node].missing_shards > Some(0));
        cluster.store(&[200_000]).await;
    });
}

#[test]
fn a_node_that_repair_has_filled_still_mends_its_rotten_shards() {
    on_cluster(2, "1+1", Options::default(), async |cluster| {
        let (packs, node) = (cluster.store(&Vec::from_iter(100_000..100_040)).await, NodeId(2));
        cluster.node(node).drive.set_capacity(Some(3_000_000));
        cluster.lose_shards(node);
        sleep(SECOND * 20).await;
        let complete = async || {
            let counts = cluster.objects().count_shards(&packs, true).await.unwrap();
            counts.iter().filter(|count| count.is_complete()).count()
        };
        let before = complete().await;
        assert!(before < packs.len());
        let (path, size) = cluster.shard_files(node).into_iter().max_by_key(|(_, size)| *size).unwrap();
        // Together these shards are larger than collection's room.
        for part in 1..9 {
            cluster.node(node).drive.rot(&path, size * part / 9);
            cluster.objects().count_shards(&packs, true).await.unwrap();
            until("it is mended", async || complete().await >= before).await;
        }
        cluster.store(&[200_000]).await;
    });
}

#[test]
fn a_damaged_shard_is_mended_though_its_disk_has_no_room_for_a_second() {
    on_cluster(2, "1+1", Options::default(), async |cluster| {
        let (packs, node) = (cluster.store(&[2_200_000]).await, NodeId(2));
        let (path, size) = cluster.shard_files(node).into_iter().max_by_key(|(_, size)| *size).unwrap();
        sleep(SECOND * 5).await;
        let drive = &cluster.node(node).drive;
        drive.set_capacity(Some(drive.used_bytes() + 1_000_000));
        drive.rot(&path, size - 100_000);
        let is_complete =
            async || cluster.objects().count_shards(&packs, true).await.unwrap()[0].is_complete();
        assert!(!is_complete().await);
        sleep(SECOND * 120).await;
        assert!(is_complete().await);
    });
}

#[test]
fn a_damaged_shard_is_mended_though_the_nodes_capacity_has_no_room_for_a_second() {
    for is_cut_short in [false, true] {
        on_cluster(
            2,
            "1+1",
            Options { capacity_bytes: Some(4 << 20), ..Options::default() },
            async |cluster| {
                let (packs, node) = (cluster.store(&[2_200_000]).await, NodeId(2));
                for _ in 0..3 {
                    let (path, size) = cluster
                        .shard_files(node)
                        .into_iter()
                        .max_by_key(|(path, size)| (*size > 2_000_000, path.clone()))
                        .unwrap();
                    if is_cut_short {
                        cluster.node(node).process.crash();
                        let (folders, name) = path.rsplit_once('/').unwrap();
                        let folder = cluster.node(node).drive.mount().folder(folders).unwrap();
                        folder.open(name).unwrap().set_size(size - 100_000).unwrap();
                        cluster.restart(node);
                    } else {
                        cluster.node(node).drive.rot(&path, size - 100_000);
                    }
                    assert!(!cluster.objects().count_shards(&packs, true).await.unwrap()[0].is_complete());
                    cluster.until_complete(&packs).await;
                }
            },
        );
    }
}
