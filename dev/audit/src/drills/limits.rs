//! The cluster is taken beyond its limits, and back. Commands may fail meanwhile, but must not lie.

use std::{collections::BTreeSet, fs, path::Path, time::Duration};

use anyhow::{Result, bail, ensure};
use serde::de::IgnoredAny;

use super::scene::Scene;
use crate::{
    disk::replace_with_copy,
    load::files,
    local::cluster::{Node, Shape},
    record::{Ending, Saved},
};

/// A backup that may not be confirmed waits, and is killed after this long.
const BACKUP_PATIENCE: Duration = Duration::from_secs(10);

pub fn minority(cairn: &Path, dir: &Path) -> Result<()> {
    let mut scene = Scene::new(cairn, dir, Shape { nodes: 7, racks: 3, disks: 0 }, "4s", 3)?;
    scene.night()?;
    let health = scene.cluster.until_healthy()?;
    let nodes = &mut scene.cluster.nodes;
    nodes.sort_by_key(|node| (Some(&node.name) != health.leader.as_ref(), !health.is_voter(&node.name)));
    // To either side, a cut looks like the death of the other.
    nodes[3..].iter_mut().try_for_each(Node::kill)?;
    // Nothing has changed, so only its commit can hold it back.
    let (ending, _) =
        scene.hosts[0].start_backup(&scene.cluster)?.finish_within::<IgnoredAny>(BACKUP_PATIENCE)?;
    ensure!(
        matches!(ending, Ending::Failed(_) | Ending::Killed),
        "three of seven nodes took a backup: {ending:?}"
    );
    scene.cluster.nodes[..3].iter_mut().try_for_each(Node::kill)?;
    scene.cluster.nodes[3..].iter_mut().try_for_each(Node::start)?;
    // This ends when the ledger's silence has been waited out, and by then every node has started.
    scene.cluster.await_health(Duration::ZERO)?;
    // A bare majority must name a node as gone. Its check fails, since the old snapshots need the absent nodes.
    scene
        .cluster
        .start(&["recover", "--yes", "--gone", &scene.cluster.nodes[0].name])?
        .finish::<IgnoredAny>()?;
    scene.night()?;

    scene.cluster.nodes[..3].iter_mut().try_for_each(Node::start)?;
    scene.cluster.await_health(BACKUP_PATIENCE)?;
    scene.cluster.succeed::<IgnoredAny>(&["recover", "--yes", "--anew"])?;
    let confirmed = BTreeSet::from_iter(scene.complete.iter().map(|backup| backup.snapshot.clone()));
    let lacking = &confirmed - &scene.listed(&[])?;
    ensure!(lacking.is_empty(), "the merged ledger lacks {lacking:?}");
    scene.night()?;
    scene.cluster.until_healthy()?;
    scene.collect_and_verify()
}

pub fn disk_returns(cairn: &Path, dir: &Path) -> Result<()> {
    let mut scene = Scene::new(cairn, dir, Shape { nodes: 6, racks: 3, disks: 1 }, "4s", 4)?;
    (0..2).try_for_each(|_| scene.night())?;
    let (nodes, copy) = (&mut scene.cluster.nodes, dir.join("copy"));
    fastrand::shuffle(nodes);
    nodes[..3].iter_mut().try_for_each(Node::kill)?;
    replace_with_copy(&copy, &nodes[0].dir)?;
    nodes[..3].iter().try_for_each(Node::lose_shards)?;
    nodes[..3].iter_mut().try_for_each(Node::start)?;
    scene.cluster.until("packs are lost", |health| health.lost_packs > 0)?;
    let meanwhile = scene.hosts[0].back_up(&scene.cluster)?;
    meanwhile.expect_exact(&scene.cluster)?;
    scene.complete.push(meanwhile);
    // It may be refused, and must free nothing that the lost packs' snapshots need.
    scene.cluster.start(&["gc", "--grace=0s"])?.finish::<IgnoredAny>()?;

    let node = &mut scene.cluster.nodes[0];
    node.kill()?;
    replace_with_copy(&node.dir, &copy)?;
    node.start()?;
    scene.cluster.until_healthy()?;
    scene.collect_and_verify()
}

pub fn full_store(cairn: &Path, dir: &Path) -> Result<()> {
    let mut scene = Scene::new(cairn, dir, Shape { nodes: 6, racks: 3, disks: 0 }, "4s", 2)?;
    scene.cluster.nodes.iter().try_for_each(|node| node.set("capacity", "100MB"))?;
    scene.cluster.restart_all()?;
    scene.night()?;
    let (credential, file, mut ballast) = (scene.cluster.enrol("ballast")?, dir.join("ballast"), Vec::new());
    for bytes in [24_000_000, 3_000_000] {
        loop {
            ensure!(ballast.len() < 40, "the nodes take more than their capacity");
            fs::write(&file, files::noise(bytes))?;
            let backup = ["backup", "--allow-empty", &file.to_string_lossy()];
            match scene
                .cluster
                .start_as(&credential, &dir.join("ballast-cache"), &backup)?
                .finish::<Saved>()?
            {
                (Ending::Succeeded, Some(saved)) => ballast.push(saved.snapshot),
                (Ending::Failed(_), _) if !ballast.is_empty() => break,
                (ending, _) => bail!("backup: {ending:?}"),
            }
        }
    }
    scene.cluster.nodes.iter_mut().try_for_each(Node::kill)?;
    scene.cluster.nodes.iter_mut().try_for_each(Node::start)?;
    scene.expect_all_restore()?;
    scene.cluster.succeed::<IgnoredAny>(&["check", "--read-data"])?;
    ballast.iter().try_for_each(|id| scene.cluster.succeed::<IgnoredAny>(&["forget", id]).map(drop))?;
    scene.cluster.succeed::<IgnoredAny>(&["gc", "--grace=0s"])?;
    scene.cluster.until_healthy()?;
    scene.night()?;
    scene.collect_and_verify()
}
