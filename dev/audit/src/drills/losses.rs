//! P7: takes the cluster at its word about what it can lose, and sees that it owns up to what it has lost.

use std::{fs, path::Path, thread::sleep};

use anyhow::{Context, Result, ensure};
use serde::de::IgnoredAny;

use super::scene::{Host, Scene};
use crate::{
    disk::{replace_with_copy, swap_for_copy, swap_for_empty, volumes},
    load::random_time,
    local::cluster::{Cluster, DISK_NOTICE, Health, Node, Shape},
    record::{Margin, Snapshot},
};

const RACKS: Shape = Shape { nodes: 9, racks: 3, disks: 2 };
/// Enough for their packs to lie in many different groups.
const HOSTS: usize = 6;
const LEASE: &str = "4s";

pub fn margins(cairn: &Path, dir: &Path) -> Result<()> {
    let mut scene = Scene::new(cairn, dir, RACKS, LEASE, HOSTS)?;
    scene.night()?;
    // A rack is the first three nodes, once they are sorted. The last two rounds ask while the cluster grows.
    for (away, returns, joins) in [(1, false, 0), (3, true, 0), (1, true, 0), (2, true, 1), (0, true, 2)] {
        let cluster = &mut scene.cluster;
        shuffle_by_rack(&mut cluster.nodes);
        take_down(cluster, away)?;
        scene.night()?;
        let cluster = &mut scene.cluster;
        let down = if returns { 0 } else { away };
        cluster.nodes[down..away].iter_mut().try_for_each(Node::start)?;
        (0..joins).try_for_each(|_| cluster.add_node(fastrand::usize(..RACKS.racks)))?;
        sleep(random_time(0..2000));
        // Any margin is a promise, also one that is given while shards are still being rebuilt or moved.
        let health =
            cluster.until("it bears a loss", |health| health.bears.is_some_and(|bears| bears.nodes > 0))?;
        let loss = lose_shards(&mut cluster.nodes[down..], health.bears.context("it bears a loss")?)?;
        sleep(DISK_NOTICE);
        scene.expect_all_restore().with_context(|| format!("after losing {loss} at {health:?}"))?;
        scene.cluster.nodes[..down].iter_mut().try_for_each(Node::start)?;
        scene.cluster.until_healthy()?;
    }
    scene.collect_and_verify()
}

/// Empties the disks of as many racks, nodes or single disks as the margin allows, and says which.
fn lose_shards(nodes: &mut [Node], bears: Margin) -> Result<String> {
    shuffle_by_rack(nodes);
    let (mut victims, mut disks_each) = (nodes.iter().collect::<Vec<_>>(), RACKS.disks);
    if bears.domains > 0 && fastrand::u8(..3) > 0 {
        victims.retain(|node| node.rack == nodes[0].rack);
    } else {
        fastrand::shuffle(&mut victims);
        let only_disks = fastrand::u8(..3) == 0;
        victims.truncate(if only_disks { bears.disks } else { bears.nodes });
        disks_each = if only_disks { 1 } else { disks_each };
    }
    let disks: Vec<_> = victims.iter().flat_map(|node| &node.disks[..disks_each]).collect();
    disks.iter().try_for_each(|disk| swap_for_empty(disk))?;
    Ok(format!("{disks:?}"))
}

/// Every group has all six nodes, so a node that has missed the loss of a shard leaves too few.
pub fn changed_disks(cairn: &Path, dir: &Path) -> Result<()> {
    let mut scene = Scene::new(cairn, dir, Shape { nodes: 6, racks: 3, disks: 1 }, LEASE, HOSTS)?;
    for is_swapped in [false, true] {
        fastrand::shuffle(&mut scene.cluster.nodes);
        let (disk, copy) = (scene.cluster.nodes[0].disks[0].clone(), dir.join("copy"));
        scene.night()?;
        scene.cluster.nodes[0].kill()?;
        replace_with_copy(&copy, &disk)?;
        scene.cluster.nodes[0].start()?;
        scene.cluster.until_healthy()?;
        scene.night()?;
        if is_swapped {
            swap_for_copy(&disk, &copy)?;
        } else {
            volumes(&disk)?.iter().try_for_each(fs::remove_file)?;
        }
        scene.night()?;
        sleep(DISK_NOTICE);
        scene.cluster.until_healthy()?;
        // Until it ends, the node can read what it has open.
        scene.cluster.nodes[..3].iter_mut().try_for_each(Node::kill)?;
        scene.cluster.nodes[1..3].iter().try_for_each(Node::lose_shards)?;
        scene.cluster.nodes[..3].iter_mut().try_for_each(Node::start)?;
        let mishap = if is_swapped { "an old copy of a disk" } else { "deleted volumes" };
        scene.expect_all_restore().with_context(|| format!("after {mishap}, and two losses once healthy"))?;
        scene.cluster.until_healthy()?;
    }
    scene.collect_and_verify()
}

pub fn recoded(cairn: &Path, dir: &Path) -> Result<()> {
    let mut scene = Scene::new(cairn, dir, RACKS, LEASE, HOSTS)?;
    (0..2).try_for_each(|_| scene.night())?;
    for (code, parity) in [("6+3", 3), ("2+2", 2)] {
        scene.cluster.succeed::<IgnoredAny>(&["code", "set", code])?;
        sleep(random_time(0..1000));
        scene.cluster.nodes.iter_mut().try_for_each(Node::kill)?;
        scene.cluster.nodes.iter_mut().try_for_each(Node::start)?;
        scene.night()?;
        // Old packs may still await their rewrite, and `healthy` promises the new parity for those too.
        scene.cluster.until_healthy()?;
        let loss =
            lose_shards(&mut scene.cluster.nodes, Margin { disks: parity, nodes: parity, domains: 0 })?;
        sleep(DISK_NOTICE);
        scene.expect_all_restore().with_context(|| format!("after losing {loss} at {code}"))?;
        scene.cluster.until_healthy()?;
    }
    scene.collect_and_verify()
}

pub fn rack(cairn: &Path, dir: &Path) -> Result<()> {
    let mut scene = Scene::new(cairn, dir, Shape { disks: 0, ..RACKS }, LEASE, HOSTS)?;
    scene.night()?;
    shuffle_by_rack(&mut scene.cluster.nodes);
    take_down(&mut scene.cluster, 3)?;
    scene.night()?;
    scene.cluster.nodes[..3].iter_mut().try_for_each(Node::start)?;
    scene.cluster.until_healthy()?;
    scene.cluster.nodes.reverse();
    take_down(&mut scene.cluster, 3)?;
    scene.expect_all_restore().context("after the loss of a rack")?;
    scene.night()?;
    replace(&mut scene.cluster, 3)?;
    scene.cluster.until_healthy()?;
    scene.collect_and_verify()
}

pub fn machines(cairn: &Path, dir: &Path) -> Result<()> {
    let mut scene = Scene::new(cairn, dir, Shape { nodes: 9, racks: 9, disks: 0 }, LEASE, 2 * HOSTS)?;
    (0..3).try_for_each(|_| scene.night())?;
    // The four that don't vote can all die, and the ledger goes on.
    let health: Health = scene.cluster.succeed(&["status"])?;
    scene.cluster.nodes.sort_by_key(|node| health.is_voter(&node.name));
    take_down(&mut scene.cluster, 4)?;
    let Scene { cluster, hosts, complete } = &mut scene;
    ensure!(cluster.succeed::<Health>(&["status"])?.bears.is_none(), "it claims that all data can be read");

    // Half the hosts are tempted to trust their last snapshot whole, and half to patch bases that are lost.
    complete.clear();
    hosts.iter().step_by(2).try_for_each(Host::add_files)?;
    let (early, late) = hosts.split_at(HOSTS);
    // A failure here is reported last, so that the drill also shows whether the data was lost for good.
    let mut restored_while_down = Ok(());
    for host in early {
        let backup = host.back_up(cluster)?;
        restored_while_down = restored_while_down.and_then(|()| backup.expect_exact(cluster));
        complete.push(backup);
    }
    replace(cluster, 4)?;
    cluster.until("packs are lost", |health| health.lost_packs > 0)?;
    for host in late {
        let backup = host.back_up(cluster)?;
        backup.expect_exact(cluster).context("of a backup made after the drains")?;
        complete.push(backup);
    }
    let mut older: Vec<Snapshot> = cluster.succeed(&["snapshots"])?;
    older.retain(|row| complete.iter().all(|backup| backup.snapshot != row.id));
    let forget: Vec<_> = ["forget"].into_iter().chain(older.iter().map(|row| row.id.as_str())).collect();
    cluster.succeed::<IgnoredAny>(&forget)?;
    scene.collect_and_verify()?;
    scene.cluster.until_healthy()?;
    restored_while_down.context("only while the machines were down, of a backup made then")
}

/// Puts the racks in a random order, each with its nodes together.
fn shuffle_by_rack(nodes: &mut [Node]) {
    let turn = fastrand::usize(..RACKS.racks);
    fastrand::shuffle(nodes);
    nodes.sort_by_key(|node| (node.rack + turn) % RACKS.racks);
}

/// Kills the first `count` nodes, and waits until the cluster knows.
fn take_down(cluster: &mut Cluster, count: usize) -> Result<()> {
    cluster.nodes[..count].iter_mut().try_for_each(Node::kill)?;
    let dead = &cluster.nodes[..count];
    let is_known = |health: &Health| dead.iter().all(|node| health.state_of(&node.name) == Some("down"));
    cluster.until("the dead nodes are shown as down", is_known).map(drop)
}

/// Adds a machine for each of the first `count`, which are dead, and then drains those.
fn replace(cluster: &mut Cluster, count: usize) -> Result<()> {
    let dead: Vec<_> = cluster.nodes.drain(..count).collect();
    dead.iter().try_for_each(|node| cluster.add_node(node.rack))?;
    let has_joined = |health: &Health| health.nodes.iter().all(|member| member.state != "invited");
    cluster.until("the new nodes have joined", has_joined)?;
    dead.iter().try_for_each(|node| cluster.drain(&node.name))
}
