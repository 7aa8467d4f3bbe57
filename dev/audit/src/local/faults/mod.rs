//! Faults of nodes, within what the documents say is tolerated: any number may stop for a while, but a disk is
//! harmed only while the cluster calls itself healthy. Rot that nobody has read doesn't show in its health, so one
//! node rots throughout, and always counts as one of the two disks that may be harmed.

mod further;

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
    thread::sleep,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rustix::process::Signal;

use super::cluster::{Cluster, DISK_NOTICE, Node};
use crate::{
    disk::{delete_a_volume, replace_with_copy, rot_node, swap_for_copy, swap_for_empty},
    load::{each_at_once, random_time},
    outage::Outage,
    record::{Event, Recorder},
};

const ROTTING: &str = "node1";
const HEALTH_PATIENCE: Duration = Duration::from_secs(20);
const MOST_OVERTIME: Duration = Duration::from_secs(600);
/// So that credentials, which name only the first nodes, still lead to the cluster.
const MOST_NEW_NODES: usize = 4;

/// They are in three runs: those of every audit, those of a full one, and those that need machines.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, ValueEnum)]
pub enum Fault {
    Killed,
    Frozen,
    CutOff,
    EmptyDisk,
    OldDisk,
    Rot,
    RackDown,
    /// One of a node's disks for shards is replaced while the node serves.
    ShardDiskSwapped,
    /// It is replaced by an older copy of itself while the node serves.
    ShardDiskOld,
    /// One of the files that hold its shards is deleted while it serves.
    VolumeDeleted,
    /// The ledger and the index are lost, and the shards are kept.
    EmptyDataFolder,
    /// A machine is destroyed, replaced by a new one and drained.
    Destroyed,
    /// A machine is drained while it serves, and a new one joins.
    Drained,
    Joined,
    /// One leader after another is killed or frozen.
    Leaders,
    CrashLoop,
    /// For so long that commands can't just wait.
    TwoAway,
    Storm,
    WrongClocks,
    FailedSyncs,
    LedgerRot,
    DiskUnplugged,
    /// A serving node gains a disk and gives up another, which is then destroyed.
    DiskRetired,
    CodeChanged,
    DrainCancelled,
    /// Two voters are away until spare nodes have their seats, and a third then crashes.
    SeatsTaken,
    /// The leader and the other voters are stopped in order, one after another, while one more is frozen.
    VotersStopped,
    DiskHung,
    DiskFull,
    /// One or two nodes can't call the others, or be called, or both.
    Isolated,
    BrokenPaths,
    FlakyLink,
    HiddenFromHosts,
    /// The nodes fall into two halves.
    Split,
    HostsOffline,
}

impl Fault {
    /// Those of a full run.
    pub fn all(has_machines: bool) -> Vec<Self> {
        Self::value_variants()
            .iter()
            .copied()
            .filter(|&fault| has_machines || !fault.needs_machines())
            .collect()
    }

    pub fn needs_machines(self) -> bool {
        self >= Self::DiskHung
    }

    /// Whether it may cost shards or a copy of the ledger, or needs every other node.
    fn needs_health(self) -> bool {
        use Fault::*;
        !matches!(self, Killed | Frozen | CutOff | RackDown | Leaders | WrongClocks)
    }
}

pub struct Injector<'a> {
    pub cluster: &'a mut Cluster,
    pub recorder: &'a Recorder,
    /// These are dealt like a pack of cards, so that a run meets each. Without any, the common ones are drawn.
    kinds: Vec<Fault>,
    undealt: Vec<Fault>,
    /// Those that must still be met. They come before any other.
    owed: Vec<Fault>,
    new_nodes: usize,
}

impl<'a> Injector<'a> {
    pub fn new(cluster: &'a mut Cluster, recorder: &'a Recorder, kinds: Vec<Fault>) -> Self {
        Self { cluster, recorder, kinds, undealt: Vec::new(), owed: Vec::new(), new_nodes: 0 }
    }

    pub fn inject_for(&mut self, duration: Duration, first: &[Fault]) -> Result<()> {
        self.owed = first.to_vec();
        for node in &mut self.cluster.nodes {
            node.kill()?;
            keep_copy(node)?;
            node.start()?;
        }
        let started = Instant::now();
        while started.elapsed() < duration || !self.owed.is_empty() {
            ensure!(
                started.elapsed() < duration + MOST_OVERTIME,
                "the cluster was never healthy for {:?}",
                self.owed
            );
            self.inject_one()?;
        }
        Ok(())
    }

    fn draw(&mut self) -> Fault {
        use Fault::*;
        if let Some(&fault) = self.owed.last() {
            return fault;
        }
        if self.undealt.is_empty() {
            self.undealt = self.kinds.clone();
            fastrand::shuffle(&mut self.undealt);
        }
        let common = [
            Killed,
            Killed,
            Frozen,
            CutOff,
            EmptyDisk,
            OldDisk,
            Rot,
            RackDown,
            ShardDiskSwapped,
            ShardDiskOld,
            VolumeDeleted,
        ];
        // The members change only a few times, so the ways take turns and a run meets each.
        let change = [Destroyed, Joined, Drained][self.new_nodes % 3];
        let rare = [EmptyDataFolder, change, change, change];
        let kinds = if fastrand::u8(..5) == 0 { &rare[..] } else { &common };
        self.undealt.pop().unwrap_or_else(|| kinds[fastrand::usize(..kinds.len())])
    }

    pub fn inject_one(&mut self) -> Result<()> {
        use Fault::*;
        sleep(random_time(200..2000));
        let (fault, Self { cluster, recorder, new_nodes, kinds, undealt, owed }) = (self.draw(), self);
        let (nodes, needs_health) = (cluster.nodes.len(), fault.needs_health());
        let adds_node = matches!(fault, Destroyed | Drained | Joined | DrainCancelled);
        let health = cluster.await_health(if needs_health { HEALTH_PATIENCE } else { Duration::ZERO })?;
        if needs_health && !health.healthy {
            undealt.extend((owed.is_empty() && kinds.contains(&fault)).then_some(fault));
            // Those that need no health come next, so that a long move leaves no load without faults.
            owed.sort_by_key(|fault| !fault.needs_health());
            return Ok(());
        }
        let is_owed = owed.pop().is_some();
        if adds_node && *new_nodes >= MOST_NEW_NODES && !is_owed {
            return Ok(());
        }
        // The guide lets a drained machine be switched off once it is no longer listed.
        cluster.leaving.retain(|node| !health.healthy || health.state_of(&node.name).is_some());
        let mut count = match (fault, fastrand::u8(..6)) {
            (Killed, 0) => nodes,
            (Killed | Frozen | CutOff | EmptyDisk, 1 | 2) => 2,
            _ => 1,
        };
        fastrand::shuffle(&mut cluster.nodes);
        if fastrand::bool() {
            cluster.nodes.sort_by_key(|node| Some(&node.name) != health.leader.as_ref());
        }
        if matches!((fault, count), (Rot, _) | (EmptyDisk, 2)) {
            cluster.nodes.sort_by_key(|node| node.name != ROTTING);
        }
        if matches!(fault, RackDown) {
            let rack = cluster.nodes[0].rack;
            cluster.nodes.sort_by_key(|node| node.rack != rack);
            count = cluster.nodes.iter().filter(|node| node.rack == rack).count();
        }
        *new_nodes += usize::from(adds_node);
        log(cluster, fault)?;
        if fault >= Leaders {
            recorder.note(Event::Fault(format!("{fault:?}")))?;
            return further::play(fault, cluster).with_context(|| format!("in the fault {fault:?}"));
        }
        recorder.note(Event::Fault(format!("{fault:?}, {count} of the nodes")))?;
        if adds_node {
            return change_members(fault, cluster);
        }
        let victims = &mut cluster.nodes[..count];
        let (began, length) = (Instant::now(), random_time(100..5000));
        // A power cut takes the audit seconds on a busy machine. One after another, many would keep the ledger down for too long.
        let outage = (count > 2).then(Outage::begin);
        let each_victim = |act: fn(Fault, &mut Node) -> Result<()>, victims: &mut [Node]| match outage {
            Some(_) => each_at_once(victims, |node| act(fault, node)).map(drop),
            None => victims.iter_mut().try_for_each(|node| act(fault, node)),
        };
        each_victim(begin, victims)?;
        for _ in
            victims.iter().filter(|node| matches!(fault, Killed | RackDown) && node.has_journalled_shards())
        {
            recorder.note(Event::Fault("a node lost power with shards in its journal".into()))?;
        }
        sleep(if outage.is_some() { length.saturating_sub(began.elapsed()) } else { length });
        each_victim(end, victims)
    }
}

/// Records have no times, so this is what lines a fault up with the nodes' logs.
fn log(cluster: &Cluster, fault: Fault) -> Result<()> {
    let mut log = fs::File::options().create(true).append(true).open(cluster.dir.join("faults.log"))?;
    let (time, [first, second]) =
        (humantime::format_rfc3339_micros(SystemTime::now()), [0, 1].map(|at| &cluster.nodes[at].name));
    Ok(writeln!(log, "{time} {fault:?}, whose first victims would be {first} and {second}")?)
}

fn change_members(fault: Fault, cluster: &mut Cluster) -> Result<()> {
    cluster.nodes.sort_by_key(|node| node.name == ROTTING);
    let rack = cluster.nodes[0].rack;
    if matches!(fault, Fault::Joined) {
        return cluster.add_node(rack);
    }
    let mut old = cluster.nodes.remove(0);
    if matches!(fault, Fault::Destroyed) {
        old.kill()?;
    }
    cluster.add_node(rack)?;
    cluster.drain(&old.name)?;
    cluster.leaving.push(old);
    Ok(())
}

/// The last fault, since it leaves nothing to spare.
pub fn rot_two(cluster: &mut Cluster, recorder: &Recorder) -> Result<()> {
    if cluster.await_health(HEALTH_PATIENCE)?.healthy {
        cluster.nodes.sort_by_key(|node| node.name != ROTTING);
        recorder.note(Event::Fault("Rot, 2 of the nodes".into()))?;
        cluster.nodes[..2].iter_mut().try_for_each(|node| begin(Fault::Rot, node))?;
    }
    Ok(())
}

fn begin(fault: Fault, node: &mut Node) -> Result<()> {
    match fault {
        Fault::Frozen => node.signal(Signal::STOP)?,
        Fault::CutOff => node.relay.set_cut(true),
        Fault::Rot => _ = rot_node(&node.dir)?,
        Fault::ShardDiskSwapped => {
            if let Some(disk) = fastrand::choice(&node.disks) {
                swap_for_empty(disk)?;
                sleep(DISK_NOTICE);
            }
        }
        Fault::ShardDiskOld => {
            if let Some(disk) = fastrand::choice(&node.disks).filter(|disk| old_copy(disk).exists()) {
                swap_for_copy(disk, &old_copy(disk))?;
                sleep(DISK_NOTICE);
            }
        }
        Fault::VolumeDeleted => {
            delete_a_volume(&node.disks)?;
            sleep(DISK_NOTICE);
        }
        Fault::Killed | Fault::RackDown => {
            node.kill()?;
            if fastrand::bool() {
                keep_copy(node)?;
            }
        }
        Fault::EmptyDisk | Fault::EmptyDataFolder => {
            node.kill()?;
            fs::remove_dir_all(node.dir.join("data"))?;
            if matches!(fault, Fault::EmptyDisk) {
                node.lose_shards()?;
            }
        }
        Fault::OldDisk => {
            node.kill()?;
            // Each of a node's disks may go back by itself, and a node that has just joined has no past.
            let all = fastrand::bool();
            for disk in all_disks(node).filter(|disk| old_copy(disk).exists() && (all || fastrand::bool())) {
                replace_with_copy(&disk, &old_copy(&disk))?;
            }
        }
        _ => unreachable!("{fault:?} is no fault of a single node"),
    }
    node.sync()
}

fn end(fault: Fault, node: &mut Node) -> Result<()> {
    match fault {
        Fault::Frozen => node.signal(Signal::CONT)?,
        Fault::CutOff => node.relay.set_cut(false),
        Fault::Rot | Fault::ShardDiskSwapped | Fault::ShardDiskOld | Fault::VolumeDeleted => {}
        _ => node.start()?,
    }
    Ok(())
}

/// Takes the shards of all nodes but three, which is one fewer than the code needs.
pub fn plant_loss(cluster: &mut Cluster) -> Result<()> {
    cluster.nodes.iter_mut().try_for_each(Node::kill)?;
    cluster.nodes[3..].iter().try_for_each(Node::lose_shards)?;
    cluster.nodes.iter_mut().try_for_each(Node::start)
}

fn all_disks(node: &Node) -> impl Iterator<Item = PathBuf> {
    node.disks.iter().cloned().chain([node.dir.join("data")])
}

/// It lies outside `disks`, where it would rot.
fn old_copy(disk: &Path) -> PathBuf {
    let (folder, name) =
        (disk.parent().expect("a disk is in a folder"), disk.file_name().expect("and has a name"));
    folder.with_extension("copies").join(name)
}

fn keep_copy(node: &Node) -> Result<()> {
    for disk in all_disks(node) {
        // A node that is killed right after losing its disk may not have made the folder yet.
        fs::create_dir_all(&disk)?;
        fs::create_dir_all(old_copy(&disk))?;
        replace_with_copy(&old_copy(&disk), &disk)?;
    }
    Ok(())
}
