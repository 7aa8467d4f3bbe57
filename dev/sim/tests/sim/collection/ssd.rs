//! The copies of segments and trees that nodes keep on their SSDs.

use std::time::Duration;

use cairn_collect::{Options, Progress};
use cairn_core::Result;
use cairn_sim::{Blueprint, Machine, TestCluster, Tree};
use tokio::time::sleep;

use super::scenario;

const MINUTE: Duration = Duration::from_secs(60);

fn with_disks() -> Blueprint {
    Blueprint { disks: 2, ..Blueprint::new(6) }
}

fn copies(machine: &Machine) -> Vec<(String, u64)> {
    machine.drive.files().into_iter().filter(|(path, _)| path.contains("copies/")).collect()
}

async fn mark(cluster: &TestCluster) -> Result<Progress> {
    cairn_collect::collect(&cluster.admin.ledger, Options { dry_run: true, ..Default::default() }, |_| {})
        .await
}

/// Also makes the nodes forget the children of trees.
async fn restart_all(cluster: &TestCluster) {
    cluster.machines().iter().for_each(|machine| cluster.restart(machine.id));
    sleep(MINUTE).await;
    cluster.until_healthy().await;
}

/// From then on, any read of a shard from a disk fails.
fn rot_every_block(cluster: &TestCluster) {
    for disk in cluster.machines().iter().flat_map(|machine| &machine.disks) {
        for (path, len) in disk.files().into_iter().filter(|(path, _)| path.contains('/')) {
            (0..len).step_by(50).for_each(|offset| disk.rot(&path, offset));
        }
    }
}

#[test]
fn marking_reads_no_disk_after_a_restart_but_a_verifying_survey_does() {
    scenario(with_disks(), async |cluster, host| {
        for files in [0..3, 0..400] {
            host.back_up(&Tree::of(files)).await?;
        }
        sleep(MINUTE).await;
        restart_all(cluster).await;
        let segment = cluster.ledger().segments().iter().next().unwrap().object;
        rot_every_block(cluster);
        assert!(mark(cluster).await?.trees_marked > 100);
        assert_eq!(cluster.admin.objects.count_shards(&[segment], true).await?[0].sound, 0);
        Ok(())
    });
}

#[test]
fn copies_that_are_lost_or_rotten_are_made_again_by_a_mark() {
    scenario(with_disks(), async |cluster, host| {
        let tree = Tree::of(0..400);
        let snapshot = host.back_up(&tree).await?;
        sleep(MINUTE).await;
        for machine in cluster.machines() {
            for (number, (path, len)) in copies(&machine).into_iter().enumerate() {
                match (number + machine.id.0 as usize) % 2 {
                    0 => machine.drive.lose_file(&path),
                    _ => (0..len).step_by(50).for_each(|offset| machine.drive.rot(&path, offset)),
                }
            }
        }
        let marked = mark(cluster).await?.trees_marked;
        host.restore(snapshot, &tree).await?;
        restart_all(cluster).await;
        mark(cluster).await?;
        restart_all(cluster).await;
        rot_every_block(cluster);
        assert_eq!(mark(cluster).await?.trees_marked, marked);
        Ok(())
    });
}

#[test]
fn copies_go_with_their_shards_and_give_way_on_a_filling_ssd() {
    scenario(with_disks(), async |cluster, host| {
        let bytes = || cluster.machines().iter().flat_map(copies).map(|(_, len)| len).sum::<u64>();
        let (tree, large) = (Tree::of(1000..1004), host.back_up(&Tree::of(0..400)).await?);
        let small = host.back_up(&tree).await?;
        sleep(MINUTE).await;
        let before = bytes();
        cluster.forget(vec![large]).await?;
        cluster.collect().await?;
        sleep(MINUTE).await;
        assert!((1..before / 2).contains(&bytes()), "{} of {before} bytes are left", bytes());

        let before = bytes();
        for machine in cluster.machines() {
            machine.drive.set_capacity(Some(machine.drive.used_bytes() + 4000));
        }
        cluster.forget(Vec::new()).await?;
        sleep(MINUTE).await;
        assert!(bytes() <= before / 2, "{} of {before} bytes are left", bytes());
        host.restore(small, &tree).await
    });
}

#[test]
fn copies_that_a_failing_ssd_kept_go_once_it_works_again() {
    scenario(with_disks(), async |cluster, host| {
        let snapshot = host.back_up(&Tree::of(0..400)).await?;
        sleep(MINUTE).await;
        let leader = cluster.leader().unwrap().id;
        let has_copies = |machine: &Machine| machine.id != leader && !copies(machine).is_empty();
        let machine = cluster.machines().into_iter().rfind(has_copies).unwrap();
        cluster.forget(vec![snapshot]).await?;
        let mut stop = cluster.world.stop_at("collect.marked_again");
        let fail_meanwhile = async {
            stop.reached().await;
            machine.drive.die();
            drop(stop);
        };
        futures::future::join(cluster.collect(), fail_meanwhile).await.0?;
        sleep(MINUTE).await;
        machine.drive.revive();
        cluster.until_healthy().await;
        cluster.collect().await?;
        sleep(MINUTE).await;
        assert_eq!(copies(&machine), []);
        Ok(())
    });
}
