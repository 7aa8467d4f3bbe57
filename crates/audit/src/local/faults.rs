//! Faults of nodes, within what the documents say is tolerated: any number may stop for a while, but a disk is
//! harmed only while the cluster calls itself healthy. Rot that nobody has read doesn't show in its health, so one
//! node rots throughout, and always counts as one of the two disks that may be harmed.

use std::{
    fs,
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use rustix::process::Signal;
use serde::Deserialize;

use super::cluster::{Cluster, Node};
use crate::{
    disk::{replace_with_copy, rot_node},
    load::random_time,
    record::{Event, Recorder},
};

const ROTTING: &str = "node1";
const HEALTH_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Killed,
    Frozen,
    CutOff,
    EmptyDisk,
    OldDisk,
    Rot,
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
    let (started, nodes) = (Instant::now(), cluster.nodes.len());
    while started.elapsed() < duration {
        sleep(random_time(200..2000));
        let fault = [Killed, Killed, Frozen, CutOff, EmptyDisk, OldDisk, Rot][fastrand::usize(..7)];
        let harms_disk = matches!(fault, EmptyDisk | OldDisk | Rot);
        let health = await_health(cluster, if harms_disk { HEALTH_PATIENCE } else { Duration::ZERO })?;
        if harms_disk && !health.healthy {
            continue;
        }
        let count = match (fault, fastrand::u8(..6)) {
            (Killed, 0) => nodes,
            (Killed | Frozen | CutOff | EmptyDisk, 1 | 2) => 2,
            _ => 1,
        };
        fastrand::shuffle(&mut cluster.nodes);
        if fastrand::bool() {
            cluster.nodes.sort_by_key(|node| node.name != health.leader);
        }
        if matches!((fault, count), (Rot, _) | (EmptyDisk, 2)) {
            cluster.nodes.sort_by_key(|node| node.name != ROTTING);
        }
        recorder.note(Event::Fault(format!("{fault:?}, {count} of {nodes} nodes")))?;
        let victims = &mut cluster.nodes[..count];
        victims.iter_mut().try_for_each(|node| begin(fault, node))?;
        sleep(random_time(100..5000));
        victims.iter_mut().try_for_each(|node| end(fault, node))?;
    }
    Ok(())
}

/// The last fault, since it leaves nothing to spare.
pub fn rot_two(cluster: &mut Cluster, recorder: &Recorder) -> Result<()> {
    if await_health(cluster, HEALTH_PATIENCE)?.healthy {
        cluster.nodes.sort_by_key(|node| node.name != ROTTING);
        recorder.note(Event::Fault(format!("Rot, 2 of {} nodes", cluster.nodes.len())))?;
        cluster.nodes[..2].iter_mut().try_for_each(|node| begin(Fault::Rot, node))?;
    }
    Ok(())
}

fn await_health(cluster: &Cluster, patience: Duration) -> Result<Health> {
    let started = Instant::now();
    loop {
        let health: Health = cluster.ask(&["status"])?.1.unwrap_or_default();
        if health.healthy || started.elapsed() >= patience {
            return Ok(health);
        }
        sleep(Duration::from_millis(100));
    }
}

fn begin(fault: Fault, node: &mut Node) -> Result<()> {
    let data = node.dir.join("data");
    match fault {
        Fault::Frozen => node.signal(Signal::STOP)?,
        Fault::CutOff => node.relay.set_cut(true),
        Fault::Rot => _ = rot_node(&node.dir)?,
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
        Fault::Rot => {}
        Fault::Killed | Fault::EmptyDisk | Fault::OldDisk => node.start()?,
    }
    Ok(())
}

/// Takes the shards of all nodes but three, which is one fewer than the code needs.
pub fn plant_loss(cluster: &mut Cluster) -> Result<()> {
    cluster.nodes.iter_mut().try_for_each(Node::kill)?;
    cluster.nodes[3..].iter().try_for_each(|node| fs::remove_dir_all(node.dir.join("data/store")))?;
    cluster.nodes.iter_mut().try_for_each(Node::start)
}

fn keep_copy(node: &Path) -> Result<()> {
    // A node that is killed right after losing its disk may not have made the folder yet.
    fs::create_dir_all(node.join("data"))?;
    replace_with_copy(&node.join("old-data"), &node.join("data"))
}
