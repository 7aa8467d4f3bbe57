//! P8: an upgrade loses nothing, in whatever order it is done and wherever it is interrupted.

use std::{path::Path, thread::sleep, time::Duration};

use anyhow::{Result, bail};
use serde::de::IgnoredAny;

use super::scene::Scene;
use crate::{
    load::random_time,
    local::cluster::{Node, Shape},
    record::Ending,
};

/// A backup may have to wait for the upgrade's end, and is killed instead.
const BACKUP_PATIENCE: Duration = Duration::from_secs(2);

pub fn run(earlier: &Path, cairn: &Path, dir: &Path) -> Result<()> {
    let mut scene = Scene::new(earlier, dir, Shape { nodes: 8, racks: 3, disks: 0 }, "4s", 4)?;
    (0..2).try_for_each(|_| scene.night())?;
    scene.cluster.succeed::<IgnoredAny>(&["forget", &scene.complete.remove(0).snapshot])?;
    fastrand::shuffle(&mut scene.cluster.nodes);
    let Scene { cluster, hosts, complete } = &mut scene;
    for number in 0..cluster.nodes.len() {
        let mut backups = Vec::new();
        // Hosts of both releases are at work throughout.
        for (host, binary) in hosts.iter().zip([earlier, cairn].into_iter().cycle()) {
            cluster.cairn = binary.to_owned();
            host.add_files()?;
            backups.push((host, host.start_backup(cluster)?));
        }
        upgrade(&mut cluster.nodes[number], cairn)?;
        for (host, backup) in backups {
            match backup.finish_within(BACKUP_PATIENCE)? {
                (Ending::Succeeded, Some(saved)) => complete.push(host.confirm(saved)?),
                (Ending::Failed(_) | Ending::Killed, _) => {}
                (ending, _) => bail!("backup: {ending:?}"),
            }
        }
    }
    cluster.cairn = cairn.to_owned();
    // The level is about to rise.
    sleep(random_time(0..1000));
    cluster.nodes.iter_mut().try_for_each(Node::kill)?;
    cluster.nodes.iter_mut().try_for_each(Node::start)?;
    cluster.until("it is healthy at a new level", |health| health.healthy && health.level > 1)?;
    scene.expect_all_restore()?;
    // The second night follows the rise of the hosts' level.
    (0..2).try_for_each(|_| scene.night())?;
    scene.collect_and_verify()
}

fn upgrade(node: &mut Node, cairn: &Path) -> Result<()> {
    node.cairn = cairn.to_owned();
    for _ in 0..fastrand::u8(1..4) {
        sleep(random_time(0..300));
        node.kill()?;
        node.start()?;
    }
    Ok(())
}
