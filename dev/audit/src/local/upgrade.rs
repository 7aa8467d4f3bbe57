//! P8: a rolling upgrade as the guide has it, with a fault after each node. No command may fail meanwhile.

use std::{fs, os::unix::fs::symlink, path::Path, thread::sleep, time::Duration};

use anyhow::Result;
use serde::de::IgnoredAny;

use super::faults::Injector;
use crate::{check::Claim, load::random_time, record::Event};

/// Long enough for the hosts to save some snapshots.
const SPELL: Duration = Duration::from_secs(15);
const NODES_THAT_GO_BACK: usize = 2;

/// The hosts run whatever the link `installed` leads to.
pub fn roll(faults: &mut Injector, earlier: &Path, later: &Path, installed: &Path) -> Result<()> {
    sleep(SPELL);
    let old_level = faults.cluster.until_healthy()?.level;
    faults.cluster.cairn = later.into();
    faults.cluster.succeed::<IgnoredAny>(&["level", "hold"])?;
    // A fault may add a node, or take one away.
    while replace_one(faults, earlier, later)? {
        faults.inject_one()?;
    }
    for (from, to) in [(later, earlier), (earlier, later)] {
        (0..NODES_THAT_GO_BACK).try_for_each(|_| replace_one(faults, from, to).map(drop))?;
    }
    let Injector { cluster, recorder, .. } = faults;
    let held_level = cluster.until_healthy()?.level;
    cluster.succeed::<IgnoredAny>(&["level", "release"])?;
    sleep(random_time(0..400));
    cluster.restart_all()?;
    cluster.until("the level rises", |health| health.level > old_level)?;
    sleep(SPELL);
    let hosts_level = cluster.until_healthy()?.client_level;
    install(later, installed)?;
    cluster.until("the hosts' level rises", |health| health.client_level == health.level)?;
    let what = "the level under a hold, and the hosts' level beside old hosts";
    recorder.probe(Claim::LevelsWait, what, [old_level; 2], [held_level, hosts_level])
}

/// Says whether any node still ran `from`.
fn replace_one(Injector { cluster, recorder, .. }: &mut Injector, from: &Path, to: &Path) -> Result<bool> {
    cluster.until_healthy()?;
    fastrand::shuffle(&mut cluster.nodes);
    let Some(node) = cluster.nodes.iter_mut().find(|node| node.cairn == from) else { return Ok(false) };
    recorder.note(Event::Fault("a node changes its release".into()))?;
    node.cairn = to.into();
    node.kill()?;
    node.start()?;
    cluster.until_healthy().map(|_| true)
}

pub fn install(binary: &Path, link: &Path) -> Result<()> {
    let draft = link.with_extension("new");
    symlink(binary.canonicalize()?, &draft)?;
    Ok(fs::rename(draft, link)?)
}
