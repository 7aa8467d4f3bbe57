//! A recovery may be stopped at any point. Meanwhile the cluster answers in full or not at all, and in the end it has
//! just the snapshots that it had.

use std::{collections::BTreeSet, fs, path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use serde::de::IgnoredAny;

use super::{ledger_log, scene::Scene};
use crate::{
    command::POLL,
    local::cluster::{Cluster, Health, Node, Shape},
    record::{Ending, Snapshot},
};

/// A command waits for minutes while the ledger has no leader.
const ANSWER_PATIENCE: Duration = Duration::from_millis(500);
const LONGEST_ATTEMPT: Duration = Duration::from_secs(120);

pub fn interrupted(cairn: &Path, dir: &Path) -> Result<()> {
    let mut scene = Scene::new(cairn, dir, Shape { nodes: 6, racks: 3, disks: 0 }, "4s", 4)?;
    scene.cluster.restart_all()?;
    (0..3).try_for_each(|_| scene.night())?;
    // The node that is away keeps its copies of the forgotten snapshots' records.
    scene.cluster.nodes[0].kill()?;
    for backup in scene.complete.drain(..4) {
        scene.cluster.succeed::<IgnoredAny>(&["forget", &backup.snapshot])?;
    }
    scene.night()?;
    let kept = kill_all_and_find_best_log(&mut scene.cluster)?;
    let mut others = scene.cluster.nodes[1..].iter().filter(|node| node.name != kept);
    others.try_for_each(|node| fs::remove_dir_all(node.dir.join("data/ledger")))?;
    scene.cluster.nodes.iter_mut().try_for_each(Node::start)?;
    // This ends when the ledger's silence has been waited out, and by then every node has started.
    scene.cluster.await_health(Duration::ZERO)?;

    let mut limit = POLL;
    while !attempt(&scene, limit)? {
        ensure!(limit < LONGEST_ATTEMPT, "the recovery never ends");
        limit = limit.mul_f64(1.1 + fastrand::f64() / 2.0);
        if let (Ending::Succeeded, Some(rows)) =
            scene.cluster.start(&["snapshots"])?.finish_within(ANSWER_PATIENCE)?
        {
            expect_listed(&scene, rows)?;
        }
        // It may be refused, and must do no harm.
        scene.cluster.start(&["gc", "--grace", "0s"])?.finish_within::<IgnoredAny>(ANSWER_PATIENCE)?;
    }
    expect_listed(&scene, scene.cluster.succeed(&["snapshots"])?)?;
    scene.night()?;
    scene.cluster.until_healthy()?;
    scene.collect_and_verify()
}

/// Kills the nodes that still run, and names one whose log has every commit: a follower, if any has. Without such a copy a
/// recovery lists the trash again, as the limits say. Only the disks can tell, since the nodes' jobs commit until the end.
fn kill_all_and_find_best_log(cluster: &mut Cluster) -> Result<String> {
    let leader = cluster.until("a node leads", |health| health.leader.is_some())?.leader;
    cluster.nodes[1..].iter_mut().try_for_each(Node::kill)?;
    let rank = |node: &Node| {
        Ok((ledger_log::end(&node.dir)?, leader.as_ref() != Some(&node.name), node.name.clone()))
    };
    let ranks = cluster.nodes[1..].iter().map(rank).collect::<Result<Vec<_>>>()?;
    ranks.into_iter().max().and_then(|(end, _, name)| end.and(Some(name))).context("no node has a log")
}

/// Says whether the recovery is over.
fn attempt(Scene { cluster, .. }: &Scene, limit: Duration) -> Result<bool> {
    match cluster.start(&["recover", "--yes"])?.finish_within::<IgnoredAny>(limit)?.0 {
        Ending::Succeeded => Ok(true),
        Ending::Killed => Ok(false),
        // The last attempt may have been killed with all its work done, and a working ledger is refused.
        Ending::Failed(_) if !cluster.succeed::<Health>(&["status"])?.recovering => Ok(true),
        ending => bail!("recover: {ending:?}"),
    }
}

fn expect_listed(scene: &Scene, rows: Vec<Snapshot>) -> Result<()> {
    let listed: BTreeSet<_> = rows.iter().map(|row| &row.id).collect();
    let kept: BTreeSet<_> = scene.complete.iter().map(|backup| &backup.snapshot).collect();
    ensure!(listed == kept, "a listing lacks {:?}, and revives {:?}", &kept - &listed, &listed - &kept);
    Ok(())
}
