//! More disks go back in time than the promises allow for. `docs/reference/ledger.md` says what must follow: the cluster
//! catches up or halts, and no backup is called complete unless it restores.

use std::{path::Path, thread::sleep, time::Duration};

use anyhow::{Result, ensure};
use serde::de::IgnoredAny;

use super::scene::{Complete, Scene};
use crate::{
    disk::replace_with_copy,
    local::cluster::{Cluster, Health, Node, Shape},
    record::Ending,
};

const NODES: usize = 6;
/// Five times the longest gap between two writes of a node's milestone.
const MILESTONE_PATIENCE: Duration = Duration::from_secs(1);

pub fn two_disks(cairn: &Path, dir: &Path) -> Result<()> {
    let (mut scene, later) = copy_and_go_on(cairn, dir)?;
    restart(&mut scene.cluster, 2, old_disk)?;
    scene.complete.push(later);
    finish(scene)
}

pub fn every_disk(cairn: &Path, dir: &Path) -> Result<()> {
    let (mut scene, _) = copy_and_go_on(cairn, dir)?;
    restart(&mut scene.cluster, NODES, old_disk)?;
    expect_halt(&scene)?;
    let (recovery, _) = scene.cluster.start(&["recover", "--yes"])?.finish::<IgnoredAny>()?;
    ensure!(recovery == Ending::Flawed, "the recovery didn't warn of the lost backup: {recovery:?}");
    finish(scene)
}

pub fn every_machine(cairn: &Path, dir: &Path, is_noticed: bool) -> Result<()> {
    let (mut scene, _) = copy_and_go_on(cairn, dir)?;
    restart(&mut scene.cluster, NODES, |node| replace_with_copy(node, &node.with_extension("old")))?;
    // Unlike `recover`, it waits for the nodes to start.
    scene.cluster.succeed::<Health>(&["status"])?;
    if !is_noticed {
        // The second host knows of nothing later, and takes the number of the writer that was lost.
        scene.complete.push(scene.hosts[1].back_up(&scene.cluster)?);
        let (backup, _) = scene.hosts[0].start_backup(&scene.cluster)?.finish::<IgnoredAny>()?;
        ensure!(
            matches!(&backup, Ending::Failed(why) if why.contains("--anew")),
            "the host whose last snapshot is gone wasn't refused: {backup:?}"
        );
    }
    scene.cluster.succeed::<IgnoredAny>(&["recover", "--anew", "--yes"])?;
    finish(scene)
}

/// Copies every node between two backups of the first host, puts the leader first, and returns the later backup.
fn copy_and_go_on(cairn: &Path, dir: &Path) -> Result<(Scene, Complete)> {
    let mut scene = Scene::new(cairn, dir, Shape { nodes: NODES, racks: NODES, disks: 0 }, "60s", 2)?;
    let Scene { cluster, hosts, complete } = &mut scene;
    complete.push(hosts[0].back_up(cluster)?);
    restart(cluster, NODES, |node| replace_with_copy(&node.with_extension("old"), node))?;
    hosts[0].add_files()?;
    let later = hosts[0].back_up(cluster)?;
    let leader = cluster.succeed::<Health>(&["status"])?.leader;
    cluster.nodes.sort_by_key(|node| Some(&node.name) != leader.as_ref());
    sleep(MILESTONE_PATIENCE);
    Ok((scene, later))
}

fn finish(mut scene: Scene) -> Result<()> {
    // The second host goes first, to take the number of the writer that was lost.
    for host in scene.hosts.iter().rev() {
        scene.complete.push(host.back_up(&scene.cluster)?);
    }
    scene.collect_and_verify()
}

fn old_disk(node: &Path) -> Result<()> {
    replace_with_copy(&node.join("data"), &node.with_extension("old").join("data"))
}

/// Stops all nodes, and changes the folders of the first `count` meanwhile.
fn restart(cluster: &mut Cluster, count: usize, change: impl Fn(&Path) -> Result<()>) -> Result<()> {
    cluster.nodes.iter_mut().try_for_each(Node::kill)?;
    cluster.nodes[..count].iter().try_for_each(|node| change(&node.dir))?;
    cluster.nodes.iter_mut().try_for_each(Node::start)
}

/// The backup comes at once, so that it would find any moment before the halt.
fn expect_halt(Scene { cluster, hosts, .. }: &Scene) -> Result<()> {
    let (backup, _) = hosts[1].start_backup(cluster)?.finish::<IgnoredAny>()?;
    ensure!(matches!(backup, Ending::Failed(_)), "a backup wasn't refused: {backup:?}");
    let (listing, _) = cluster.start(&["snapshots"])?.finish::<IgnoredAny>()?;
    ensure!(matches!(listing, Ending::Failed(_)), "a listing wasn't refused: {listing:?}");
    ensure!(
        cluster.succeed::<Health>(&["status"])?.halted,
        "the status doesn't say that the ledger is halted"
    );
    Ok(())
}
