//! Whatever is killed during a push, each snapshot that a mirror lists restores from it, with no node running.

use std::{fs, path::Path, thread::sleep};

use anyhow::{Context, Result, ensure};
use serde::de::IgnoredAny;

use super::scene::{Complete, Scene};
use crate::{
    load::{each_at_once, random_time},
    local::cluster::{Node, Shape},
};

const NIGHTS: usize = 12;

pub fn killed(cairn: &Path, dir: &Path) -> Result<()> {
    let mut scene = Scene::new(cairn, dir, Shape { nodes: 6, racks: 3, disks: 0 }, "4s", 3)?;
    fs::create_dir(dir.join("mirror"))?;
    let url = format!("file://{}", std::path::absolute(dir.join("mirror"))?.display());
    // With no delay, every push deletes too.
    let push = ["mirror", "push", &url, "--delay=0s", "--yes"];
    let mut forgotten = Vec::new();
    for night in 0..NIGHTS {
        scene.night()?;
        scene.complete.push(scene.hosts[0].back_up_afresh(&scene.cluster)?);
        if night % 3 == 0 {
            scene.cluster.succeed::<IgnoredAny>(&push)?;
            let listed = scene.listed(&["--mirror", &url])?;
            let lacking = scene.complete.iter().find(|backup| !listed.contains(&backup.snapshot));
            ensure!(lacking.is_none(), "a push succeeded, and left a snapshot out");
        }
        fastrand::shuffle(&mut scene.complete);
        for backup in scene.complete.drain(..3) {
            scene.cluster.succeed::<IgnoredAny>(&["forget", &backup.snapshot])?;
            forgotten.push(backup);
        }
        let mut commands = vec![scene.cluster.start(&["gc", "--grace=0s"])?];
        sleep(random_time(0..300));
        commands.push(scene.cluster.start(&[&push[..], &["--purge"][..night % 2]].concat())?);
        // A push takes about 200 ms.
        sleep(random_time(20..250));
        // With every node dead, the mirror stays as the kill left it.
        scene.cluster.nodes.iter_mut().try_for_each(Node::kill)?;
        drop(commands);
        expect_whole(&scene, &forgotten, &url).with_context(|| format!("after kill {night}"))?;
        scene.cluster.nodes.iter_mut().try_for_each(Node::start)?;
        scene.cluster.until_healthy()?;
    }
    scene.cluster.succeed::<IgnoredAny>(&push)?;
    scene.collect_and_verify()?;
    scene.cluster.nodes.iter_mut().try_for_each(Node::kill)?;
    let kept = scene.complete.iter().map(|backup| backup.snapshot.clone()).collect();
    ensure!(scene.listed(&["--mirror", &url])? == kept, "the mirror lists other snapshots than the cluster");
    expect_whole(&scene, &forgotten, &url)
}

fn expect_whole(scene: &Scene, forgotten: &[Complete], url: &str) -> Result<()> {
    let mirror = ["--mirror", url];
    each_at_once(scene.listed(&mirror)?, |id| {
        let backup = scene.complete.iter().chain(forgotten).find(|backup| backup.snapshot == id);
        backup
            .context("the mirror lists a snapshot that nobody made")?
            .expect_exact_with(&scene.cluster, &mirror)
    })?;
    scene.cluster.succeed::<IgnoredAny>(&["check", "--read-data", "--mirror", url]).map(drop)
}
