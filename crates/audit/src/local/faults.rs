//! Faults of nodes, within what the documents say is tolerated: any number may stop for a while, but a disk is
//! harmed only while the cluster calls itself healthy.

use std::{
    fs,
    path::Path,
    process::Command,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rustix::process::Signal;
use serde::Deserialize;

use super::cluster::{Cluster, NODES, Node};
use crate::{
    load::random_time,
    record::{Event, Recorder},
};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Killed,
    Frozen,
    CutOff,
    EmptyDisk,
    OldDisk,
}

#[derive(Default, Deserialize)]
struct Health {
    healthy: bool,
    leader: String,
}

pub fn inject(cluster: &mut Cluster, recorder: &Recorder, duration: Duration) -> Result<()> {
    use Fault::*;
    for node in &mut cluster.nodes {
        node.kill()?;
        keep_copy(&node.dir)?;
        node.start()?;
    }
    let started = Instant::now();
    while started.elapsed() < duration {
        // A fault makes a collection start over, so few would end without the lulls.
        sleep(random_time(if fastrand::u8(..5) == 0 { 8000..20_000 } else { 200..2000 }));
        let health: Health = cluster.ask(&["status"])?.1.unwrap_or_default();
        let fault = [Killed, Frozen, CutOff, EmptyDisk, OldDisk]
            [fastrand::usize(..if health.healthy { 5 } else { 3 })];
        let count = match (fault, fastrand::u8(..6)) {
            (Killed, 0) => NODES,
            (Killed | Frozen | CutOff | EmptyDisk, 1 | 2) => 2,
            _ => 1,
        };
        fastrand::shuffle(&mut cluster.nodes);
        if fastrand::bool() {
            cluster.nodes.sort_by_key(|node| node.name != health.leader);
        }
        recorder.note(Event::Fault(format!("{fault:?}, {count} of {NODES} nodes")))?;
        let victims = &mut cluster.nodes[..count];
        victims.iter_mut().try_for_each(|node| begin(fault, node))?;
        sleep(random_time(100..5000));
        victims.iter_mut().try_for_each(|node| end(fault, node))?;
    }
    Ok(())
}

fn begin(fault: Fault, node: &mut Node) -> Result<()> {
    let data = node.dir.join("data");
    match fault {
        Fault::Frozen => node.signal(Signal::STOP)?,
        Fault::CutOff => node.relay.set_cut(true),
        Fault::Killed => {
            node.kill()?;
            if fastrand::bool() {
                keep_copy(&node.dir)?;
            }
        }
        Fault::EmptyDisk => {
            node.kill()?;
            fs::remove_dir_all(data)?;
        }
        Fault::OldDisk => {
            node.kill()?;
            replace_with_copy(&data, &node.dir.join("old-data"))?;
        }
    }
    Ok(())
}

fn end(fault: Fault, node: &mut Node) -> Result<()> {
    match fault {
        Fault::Frozen => node.signal(Signal::CONT)?,
        Fault::CutOff => node.relay.set_cut(false),
        Fault::Killed | Fault::EmptyDisk | Fault::OldDisk => node.start()?,
    }
    Ok(())
}

/// Takes the shards of half the nodes, which is one more than the code bears.
pub fn plant_loss(cluster: &mut Cluster) -> Result<()> {
    cluster.nodes.iter_mut().try_for_each(Node::kill)?;
    cluster.nodes[..NODES / 2].iter().try_for_each(|node| fs::remove_dir_all(node.dir.join("data/store")))?;
    cluster.nodes.iter_mut().try_for_each(Node::start)
}

fn keep_copy(node: &Path) -> Result<()> {
    // A node that is killed right after losing its disk may not have made the folder yet.
    fs::create_dir_all(node.join("data"))?;
    replace_with_copy(&node.join("old-data"), &node.join("data"))
}

fn replace_with_copy(target: &Path, source: &Path) -> Result<()> {
    if target.exists() {
        fs::remove_dir_all(target)?;
    }
    ensure!(Command::new("cp").arg("-a").args([source, target]).status()?.success(), "can't copy {source:?}");
    Ok(())
}
