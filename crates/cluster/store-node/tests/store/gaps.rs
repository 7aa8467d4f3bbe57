//! What a node knows that it lacks shows in the cluster's margin, and stays known.

use cairn_core::{NodeId, ObjectRef};
use cairn_ledger::{Command, NodeState};
use cairn_ledger_policy::Assess;
use cairn_store_disk::{DiskFolder, Options};
use tokio::{sync::watch, time::sleep};

use crate::cluster::{Cluster, MEDIUM, SECOND, on_cluster, until};

/// Repair takes most of a second for each shard.
fn slow() -> Options {
    Options { repair_bytes_per_second: 100_000, ..Options::default() }
}

/// Damages one block in about every shard of a node that holds only those of [`MEDIUM`] packs under 4+2.
fn rot(cluster: &Cluster, node: NodeId, block: u64) {
    let (path, size) = &cluster.shard_files(node)[0];
    let record = 45 + MEDIUM as u64 / 4 + 5 * 4;
    for start in (0..size / record).map(|number| number * record) {
        cluster.node(node).drive.rot(path, start + block * 16_388 + 8000);
    }
}

/// Compares the margin with the shards until these objects are complete.
async fn assert_margin_is_true(cluster: &Cluster, packs: &[ObjectRef]) {
    // The leader hears of it with the next report.
    sleep(SECOND).await;
    for samples in 0.. {
        let said = cluster.status().await.margin().map_or(0, |margin| margin.nodes);
        let counts = cluster.objects().count_shards(packs, true).await.unwrap();
        let spares = counts.iter().map(|count| count.spares()).min().unwrap();
        assert!(said <= spares, "it bears {spares} nodes and not {said}, after {samples} samples");
        if spares == 2 {
            return assert!(samples > 5, "it was mended too soon");
        }
        assert!(samples < 1000, "it is never mended");
        sleep(SECOND / 2).await;
    }
}

async fn begin_drain(cluster: &mut Cluster, giver: NodeId) {
    cluster.add_node().await;
    cluster.admin.submit(Command::Drain(giver)).await.unwrap();
    sleep(SECOND * 2).await;
}

#[test]
fn known_rot_outlasts_a_restart() {
    on_cluster(6, "4+2", slow(), async |cluster| {
        let (packs, node) = (cluster.store(&[MEDIUM; 30]).await, NodeId(6));
        // This puts the shards in a table, so that the next start reads none.
        cluster.restart(node);
        cluster.until_healthy().await;
        rot(cluster, node, 1);
        cluster.objects().count_shards(&packs, true).await.unwrap();
        cluster.node(node).process.lose_power();
        cluster.restart(node);
        cluster.until_healthy().await;
        let counts = cluster.objects().count_shards(&packs, true).await.unwrap();
        assert!(counts.iter().all(|count| count.is_complete()));
    });
}

#[test]
fn known_rot_outlasts_the_stores_own_folder_and_a_volume_that_is_unreadable_for_a_while() {
    for is_folder_new in [true, false] {
        on_cluster(6, "4+2", slow(), async |cluster| {
            let (packs, node) = (cluster.store(&[MEDIUM; 30]).await, NodeId(6));
            cluster.restart(node);
            cluster.until_healthy().await;
            rot(cluster, node, 1);
            cluster.objects().count_shards(&packs, true).await.unwrap();
            cluster.node(node).process.lose_power();
            let drive = cluster.node(node).drive.clone();
            if is_folder_new {
                let (note, _) =
                    drive.files().into_iter().find(|(path, _)| path.starts_with("store/rot-")).unwrap();
                drive.lose_file(&note);
            } else {
                drive.set_unreadable(&[".volume", ".table"]);
                cluster.restart(node);
                sleep(SECOND).await;
                cluster.node(node).process.crash();
                drive.mend();
            }
            cluster.restart(node);
            cluster.until_healthy().await;
            let counts = cluster.objects().count_shards(&packs, true).await.unwrap();
            assert!(counts.iter().all(|count| count.is_complete()));
        });
    }
}

#[test]
fn a_shard_counts_as_rotten_whatever_its_read_fails_with_but_for_a_shortage() {
    // EREMOTEIO, ETIMEDOUT, ENOLINK and ENOMEM.
    for (errno, rotten) in [(121, 1), (110, 1), (67, 1), (12, 0)] {
        on_cluster(6, "4+2", slow(), async |cluster| {
            let (packs, drive) = (cluster.store(&[MEDIUM]).await, &cluster.node(NodeId(6)).drive);
            drive.set_read_errno(errno);
            drive.set_unreadable(&[".volume"]);
            let counts = cluster.objects().count_shards(&packs, true).await.unwrap();
            assert_eq!(counts[0].rotten, rotten, "errno {errno}");
        });
    }
}

#[test]
fn a_disk_that_is_retired_hands_over_the_packs_of_an_open_backup_that_no_other_node_has() {
    for commits_at_once in [false, true] {
        let listed = watch::Sender::new(Vec::new());
        on_cluster(1, "1+0", Options { disks: listed.subscribe(), ..slow() }, async |cluster| {
            let list = async |path: &str| {
                let folder = cluster.node(NodeId(1)).process.mount(&cluster.world.drive());
                listed.send_replace(vec![DiskFolder { path: path.into(), folder }]);
                sleep(SECOND * 2).await;
            };
            list("old").await;
            let (host, mut packs) = (cluster.host("web").await, Vec::new());
            for len in MEDIUM..MEDIUM + 5 {
                packs.push(host.put(len).await.unwrap());
            }
            list("new").await;
            let counts = cluster.objects().count_shards(&packs, false).await.unwrap();
            assert!(!counts.iter().any(|count| count.may_be_gone()), "{counts:?}");
            if commits_at_once {
                host.commit(&packs).await;
            }
            let has_left = async || {
                cluster.status().await.reports[&NodeId(1)].disks.iter().all(|disk| disk.path != "old")
            };
            until("the disk has left", has_left).await;
            cluster.assert_readable(&packs).await;
            listed.send_replace(Vec::new());
        });
    }
}

#[test]
fn a_disk_that_stays_for_a_lost_pack_after_it_was_taken_out_holds_up_no_sweep() {
    let listed = watch::Sender::new(Vec::new());
    on_cluster(1, "1+0", Options { disks: listed.subscribe(), ..slow() }, async |cluster| {
        let list = async |path: &str, drive| {
            let folder = cluster.node(NodeId(1)).process.mount(drive);
            listed.send_replace(vec![DiskFolder { path: path.into(), folder }]);
            sleep(SECOND * 2).await;
        };
        let (old, new) = (cluster.world.drive(), cluster.world.drive());
        list("old", &old).await;
        cluster.store(&[MEDIUM]).await;
        old.set_unreadable(&[".volume"]);
        list("new", &new).await;
        until("it is lost", async || cluster.status().await.summary.lost_packs == 1).await;
        let status = cluster.status().await;
        assert!(status.reports[&NodeId(1)].disks.iter().any(|disk| disk.path == "old"));
        let sweep = cairn_store_client::messages::AwaitSweep(status.summary.position);
        cluster.admin.env().call(&status.map.node(NodeId(1)).unwrap().endpoint(), &sweep).await.unwrap();
        listed.send_replace(Vec::new());
    });
}

#[test]
fn rot_at_either_end_of_a_move_lowers_the_margin() {
    for rotten in [2, 7].map(NodeId) {
        on_cluster(6, "4+2", slow(), async |cluster| {
            let packs = cluster.store(&[MEDIUM; 40]).await;
            begin_drain(cluster, NodeId(2)).await;
            sleep(SECOND * 5).await;
            rot(cluster, rotten, 1);
            cluster.objects().count_shards(&packs, true).await.unwrap();
            if rotten == NodeId(2) {
                return assert_margin_is_true(cluster, &packs).await;
            }
            sleep(SECOND).await;
            assert!(cluster.status().await.reports[&rotten].has_gaps());
        });
    }
}

#[test]
fn a_giver_that_has_lost_the_shards_of_an_open_backup_lowers_the_margin() {
    on_cluster(6, "4+2", slow(), async |cluster| {
        let (host, mut packs) = (cluster.host("web").await, Vec::new());
        for _ in 0..30 {
            packs.push(host.put(MEDIUM).await.unwrap());
        }
        begin_drain(cluster, NodeId(2)).await;
        cluster.lose_shards(NodeId(2));
        sleep(SECOND * 2).await;
        assert_margin_is_true(cluster, &packs).await;
    });
}

#[test]
fn packs_that_are_found_count_as_short_of_shards_at_once() {
    on_cluster(6, "4+2", slow(), async |cluster| {
        let packs = cluster.store(&[MEDIUM; 60]).await;
        let image = cluster.node(NodeId(6)).drive.image();
        (4..=6).for_each(|node| cluster.lose_shards(NodeId(node)));
        until("they are lost", async || cluster.status().await.summary.lost_packs == 60).await;
        cluster.node(NodeId(6)).process.crash();
        cluster.node(NodeId(6)).drive.roll_back(&image);
        cluster.restart(NodeId(6));
        // Those that repair hasn't come to yet are still marked lost, and it is in the middle of a pass.
        sleep(SECOND * 12).await;
        cluster.admin.submit(Command::MarkFound(packs.iter().map(|pack| pack.id).collect())).await.unwrap();
        assert_margin_is_true(cluster, &packs).await;
    });
}

#[test]
fn a_node_that_was_given_up_is_not_removed_while_it_has_shards_that_lost_packs_need() {
    on_cluster(9, "4+2", slow(), async |cluster| {
        let packs = cluster.store(&[MEDIUM; 20]).await;
        let (voters, mut away) = (cluster.status().await.voters, cluster.holders(packs[0]).await);
        away.sort_by_key(|node| (voters.contains(node), node.0 <= 3));
        let packs = Vec::from_iter(packs.iter().copied().filter(|pack| pack.group == packs[0].group));
        let (giver, emptied) = (away[0], [away[1], away[2], away[3]]);
        let image = cluster.node(emptied[0]).drive.image();
        // This puts the shards in a table, so that the next start reads none.
        cluster.restart(giver);
        cluster.until_healthy().await;
        cluster.node(giver).process.crash();
        emptied.iter().for_each(|&node| cluster.lose_shards(node));
        until("it is down", async || !cluster.map().await.is_up(giver)).await;
        for command in [Command::Drain(giver), Command::GiveUp(giver)] {
            cluster.admin.submit(command).await.unwrap();
        }
        until("the move has ended", async || !cluster.map().await.has_moves()).await;

        // It returns, but gives nothing before it reboots.
        cluster.node(giver).drive.set_unreadable(&[".volume"]);
        cluster.restart(giver);
        until("it is back", async || !cluster.map().await.is_gone(giver)).await;
        sleep(SECOND * 2).await;
        cluster.node(giver).process.crash();
        sleep(SECOND * 40).await;
        assert_ne!(cluster.map().await.node(giver).unwrap().state, NodeState::Removed);
        cluster.node(giver).drive.mend();
        cluster.restart(giver);
        until("it is removed", async || cluster.map().await.node(giver).unwrap().state == NodeState::Removed)
            .await;
        cluster.node(emptied[0]).process.crash();
        cluster.node(emptied[0]).drive.roll_back(&image);
        cluster.restart(emptied[0]);
        until("they are found", async || cluster.status().await.summary.lost_packs == 0).await;
        cluster.assert_readable(&packs).await;
    });
}

#[test]
fn rot_in_different_blocks_is_read_around_beside_a_node_that_is_down() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let packs = cluster.store(&[MEDIUM]).await;
        let holders = Vec::from_iter(cluster.holders(packs[0]).await.into_iter().take(3));
        cluster.node(holders[0]).process.crash();
        rot(cluster, holders[1], 1);
        rot(cluster, holders[2], 3);
        cluster.assert_readable(&packs).await;
    });
}

#[test]
fn a_start_keeps_the_sound_blocks_of_shards_that_no_table_lists() {
    on_cluster(6, "4+2", Options::default(), async |cluster| {
        let packs = cluster.store(&[MEDIUM]).await;
        for node in (1..=3).map(NodeId) {
            cluster.node(node).process.crash();
            rot(cluster, node, node.0.into());
        }
        (1..=3).for_each(|node| cluster.restart(NodeId(node)));
        cluster.until_complete(&packs).await;
        cluster.assert_readable(&packs).await;
    });
}
