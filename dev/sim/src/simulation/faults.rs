//! The storm. Faults that destroy nothing overlap freely, on any number of nodes.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::NodeId;
use cairn_ledger::Command;
use cairn_world::{Drive, Process, Weather};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{Run, census::content, lameness};
use crate::{Machine, cluster::POLL_INTERVAL};

pub(super) const SECOND: Duration = Duration::from_secs(1);
const YEAR_MILLIS: usize = 365 * 24 * 3600 * 1000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Kill,
    Stop,
    PowerLoss,
    PowerLossInMidWrite,
    ClusterPowerLoss,
    RackOutage,
    Pause,
    Partition,
    OneWayCuts,
    BadWeather,
    ClockJump,
    SlowMachine,
    StarvedNode,
    SlowLink,
    FullDisk,
    FailedSync,
    OutOfInodes,
    OutOfDescriptors,
    HungDisk,
    ClientKill,
    ClientPause,
    ClientCutOff,
    Evictions,
    CacheDamage,
    SplitRanges,
}

const FAULTS: [(Fault, &str); 25] = [
    (Fault::Kill, "fault: node killed"),
    (Fault::PowerLoss, "fault: power loss"),
    (Fault::PowerLossInMidWrite, "fault: power loss in mid-write"),
    (Fault::ClusterPowerLoss, "fault: power loss everywhere"),
    (Fault::RackOutage, "fault: rack outage"),
    (Fault::Pause, "fault: node paused"),
    (Fault::Partition, "fault: partition"),
    (Fault::OneWayCuts, "fault: one-way cuts"),
    (Fault::BadWeather, "fault: loss, delay and duplicates"),
    (Fault::ClockJump, "fault: clock jump"),
    (Fault::SlowMachine, "fault: slow machine"),
    (Fault::StarvedNode, "fault: starved node"),
    (Fault::SlowLink, "fault: slow link"),
    (Fault::FullDisk, "fault: full disk"),
    (Fault::FailedSync, "fault: failed sync"),
    (Fault::OutOfInodes, "fault: out of inodes"),
    (Fault::OutOfDescriptors, "fault: out of descriptors"),
    (Fault::HungDisk, "fault: hung disk"),
    (Fault::ClientKill, "fault: client killed"),
    (Fault::ClientPause, "fault: client paused"),
    (Fault::ClientCutOff, "fault: client cut off"),
    (Fault::Evictions, "fault: writers evicted in mid-write"),
    (Fault::CacheDamage, "fault: cache damaged"),
    (Fault::SplitRanges, "index ranges split"),
    (Fault::Stop, "fault: node stopped"),
];

pub(super) struct Storm {
    pub run: Arc<Run>,
    /// Nodes that aren't restarted before these times.
    outages: Mutex<BTreeMap<NodeId, Instant>>,
}

/// Injects faults until the storm's time is over, and leaves none in force.
pub async fn storm(run: &Arc<Run>) {
    let Some(gap) = run.scenario.fault_gap else { return };
    let storm = Storm { run: run.clone(), outages: Mutex::default() };
    // Each run leaves out some kinds, since one fault often hides what another would expose.
    let kinds: Vec<_> = FAULTS.into_iter().filter(|_| run.dice.chance(0.6)).collect();
    let mut faults = FuturesUnordered::new();
    let mut at = Instant::now() + run.dice.up_to(gap * 2);
    while let Some((fault, name)) = run.dice.pick(kinds.iter().copied()).filter(|_| at < run.storm_ends) {
        let storm = &storm;
        faults.push(async move {
            sleep_until(at).await;
            storm.run.count(name);
            storm.inject(fault).await;
        });
        at += run.dice.up_to(gap * 2);
    }
    strike_at_steps(run);
    let injecting = async { while faults.next().await.is_some() {} };
    let all = async { tokio::join!(biased; injecting, storm.keep_destroying(), storm.heal_at_end()) };
    tokio::select! {
        biased;
        _ = all => {}
        () = storm.keep_restarting() => {}
    }
    storm.heal();
}

/// Kills or freezes processes just after durable steps. Each run picks some kinds of step, and frequent kinds
/// don't crowd out the rare.
fn strike_at_steps(run: &Arc<Run>) {
    let (share, world, run) = ([0.0, 0.1, 0.3][run.dice.below(3)], &run.cluster.world, run.clone());
    let picked = Mutex::new(BTreeMap::new());
    world.on_step(move |process, step| {
        let is_picked = *picked.lock().entry(step).or_insert_with(|| run.dice.chance(share));
        let chance = || 0.3 / (run.cluster.world.steps()[step] as f64).powf(0.6);
        if !(run.is_stormy() && is_picked && run.dice.chance(chance())) {
            return;
        }
        run.count("fault: struck at a step");
        tracing::info!("fault: struck at {step}");
        run.excuses.note_outage(Instant::now());
        match run.dice.below(3) {
            0 => process.crash(),
            1 => process.lose_power(),
            _ => {
                process.pause();
                let (process, until) = (process.clone(), run.fault_end());
                run.excuses.note_outage(until);
                tokio::spawn(async move {
                    sleep_until(until).await;
                    process.resume();
                });
            }
        }
    });
}

impl Run {
    /// Inverts a few bytes of a file, or many. Half of them lie near its start, since a log ends in padding.
    pub(super) fn rot(&self, drive: &Drive, path: &str, size: u64) {
        for number in 0..[1, 4, 100][self.dice.below(3)] {
            let within = if number % 2 == 0 { size.min(20_000) } else { size };
            drive.rot(path, self.dice.below(within as usize) as u64);
        }
        if path.ends_with(".table") {
            self.rotten_tables.lock().extend(content(drive, path).map(|bytes| (path.into(), bytes)));
        }
    }

    /// Some faults are blips, and some outlast a lease.
    pub(super) fn fault_end(&self) -> Instant {
        let longest = [SECOND / 2, SECOND * 4, SECOND * 15][self.dice.below(3)];
        (Instant::now() + self.dice.up_to(longest)).min(self.storm_ends)
    }
}

impl Storm {
    pub fn machines(&self) -> Vec<Machine> {
        self.run.machines()
    }

    /// Faults of a node in mid-move, and of the leader, which runs the cluster's jobs, are the likeliest to expose something.
    pub fn victim(&self) -> Machine {
        if let Some(mover) = self.run.dice.pick(self.run.movers()).filter(|_| self.run.dice.chance(0.5)) {
            return self.run.cluster.machine(mover);
        }
        let leader = self.run.cluster.leader().filter(|_| self.run.dice.chance(0.3));
        leader.or_else(|| self.run.dice.pick(self.machines())).expect("a node is left")
    }

    fn processes(&self) -> Vec<Process> {
        self.machines()
            .into_iter()
            .map(|machine| machine.process)
            .chain(self.run.clients.lock().clone())
            .collect()
    }

    async fn inject(&self, fault: Fault) {
        let (run, dice, net) = (&self.run, &self.run.dice, self.run.cluster.world.net());
        let machine = self.victim();
        let drive = dice.pick(drives(&machine)).expect("a machine has a drive");
        let Machine { id, process: node, .. } = machine;
        let client = dice.pick(run.clients.lock().clone());
        let end = run.fault_end();
        tracing::info!(node = %node.name(), client = ?client.as_ref().map(Process::name), time = ?end - Instant::now(), "fault: {fault:?}");
        let names: Vec<_> = self.processes().iter().map(|process| process.name().clone()).collect();
        match fault {
            Fault::Kill | Fault::PowerLoss => run.count_if_moving(id, "in mid-move: node killed"),
            Fault::Pause => run.count_if_moving(id, "in mid-move: node paused"),
            _ => {}
        }
        match fault {
            Fault::FullDisk | Fault::FailedSync => run.excuses.note_lack_of_space(end),
            Fault::OutOfInodes => run.excuses.note_lack_of_space(run.storm_ends),
            Fault::Evictions => run.excuses.note_evictions(end),
            _ => {}
        }
        match fault {
            Fault::CacheDamage | Fault::SplitRanges | Fault::ClientKill => {}
            // These may leave a disk out of service until the storm ends.
            Fault::HungDisk | Fault::FailedSync | Fault::OutOfInodes => {
                run.excuses.note_outage(run.storm_ends)
            }
            _ => run.excuses.note_outage(end),
        }
        let mut cuts = Vec::new();
        match (fault, client) {
            (Fault::Kill, _) => node.crash(),
            (Fault::Stop, _) => {
                let _ = timeout_at(run.storm_ends, run.cluster.stop(id)).await;
                node.crash();
            }
            (Fault::PowerLoss, _) => node.lose_power(),
            (Fault::PowerLossInMidWrite, _) => {
                let cluster = run.cluster.clone();
                drive.after_changes(dice.below(12), move || cluster.machine(id).process.lose_power());
            }
            (Fault::ClusterPowerLoss, _) => {
                self.machines().iter().for_each(|machine| machine.process.lose_power())
            }
            (Fault::RackOutage, _) => {
                let rack = |node: NodeId| run.scenario.rack(node);
                for machine in self.machines().iter().filter(|machine| rack(machine.id) == rack(id)) {
                    machine.process.lose_power();
                    self.outages.lock().insert(machine.id, end);
                }
            }
            (Fault::Pause, _) => pause(&node, end).await,
            (Fault::Partition, _) => {
                let (side, others): (Vec<_>, Vec<_>) = names.iter().partition(|_| dice.chance(0.5));
                cuts.extend(
                    side.iter()
                        .flat_map(|&one| others.iter().flat_map(move |&other| [(one, other), (other, one)])),
                );
            }
            (Fault::OneWayCuts, _) => {
                let is_deaf = dice.chance(0.5);
                let peers = names.iter().filter(|_| dice.chance(0.6));
                cuts.extend(
                    peers.map(|peer| if is_deaf { (peer, node.name()) } else { (node.name(), peer) }),
                );
                return self.cut(&cuts, end).await;
            }
            (Fault::BadWeather, _) => {
                let jitter = dice.up_to(if dice.chance(0.3) { SECOND / 2 } else { SECOND / 20 });
                let (loss, duplication) = ([0.0, 0.02, 0.2][dice.below(3)], [0.0, 0.05, 0.5][dice.below(3)]);
                net.set_weather(Weather { jitter, loss, duplication, ..Weather::default() });
                sleep_until(end).await;
                net.set_weather(Weather::default());
            }
            (Fault::ClockJump, client) => {
                let process = client.filter(|_| dice.chance(0.3)).unwrap_or(node);
                run.has_wrong_clock.store(true, std::sync::atomic::Ordering::Relaxed);
                process.jump_clock(dice.below(2 * YEAR_MILLIS) as i64 - YEAR_MILLIS as i64);
            }
            (Fault::SlowMachine, _) => {
                node.set_work_delay(dice.up_to(SECOND * 2));
                sleep_until(end).await;
                node.set_work_delay(Process::USUAL_WORK_DELAY);
            }
            (Fault::StarvedNode, _) => drop(timeout_at(end, lameness::starve(&node)).await),
            (Fault::SlowLink, _) => drop(timeout_at(end, lameness::throttle(run, &node)).await),
            (Fault::FullDisk, _) => {
                drive.fill();
                sleep_until(end).await;
                drive.set_capacity(None);
            }
            (Fault::FailedSync, _) if dice.chance(0.2) => drive.fail_folder_syncs(1 + dice.below(4)),
            (Fault::FailedSync, _) if dice.chance(0.3) => drive.fail_syncs_for_space(1 + dice.below(4)),
            (Fault::FailedSync, _) => drive.fail_syncs(1 + dice.below(4)),
            // It lasts until the storm ends, since mending the drive would also revive it if it is dead.
            (Fault::OutOfInodes, _) if end + SECOND * 10 > run.storm_ends => drive.run_out_of_inodes(),
            (Fault::OutOfInodes, _) => {}
            (Fault::OutOfDescriptors, _) => {
                drive.set_out_of_descriptors(true);
                sleep_until(end).await;
                drive.set_out_of_descriptors(false);
            }
            // Only the rest of a long storm is enough for the node to take the disk out of service.
            (Fault::HungDisk, _) => drive.hang_until(if dice.chance(0.2) { run.storm_ends } else { end }),
            (Fault::ClientKill, Some(client)) => client.lose_power(),
            (Fault::ClientPause, Some(client)) => pause(&client, end).await,
            (Fault::ClientCutOff, Some(client)) => {
                let leader = run.cluster.leader().filter(|_| dice.chance(0.6));
                if leader.is_some() && dice.chance(0.7) {
                    // It still stores packs, which it can't commit.
                    net.set_without_ledger(client.name(), true);
                    sleep_until(end).await;
                    return net.set_without_ledger(client.name(), false);
                }
                let peers = names
                    .iter()
                    .filter(|&name| leader.as_ref().is_none_or(|leader| leader.process.name() == name));
                return self.cut(&peers.map(|peer| (client.name(), peer)).collect::<Vec<_>>(), end).await;
            }
            (Fault::Evictions, _) => self.keep_evicting(end).await,
            (Fault::CacheDamage, _) => {
                let drive = &run.hosts[dice.below(run.hosts.len())].drive;
                if let Some((path, size)) = dice.pick(drive.files()) {
                    run.rot(drive, &path, size);
                }
            }
            (Fault::SplitRanges, _) => {
                let split =
                    run.cluster.admin.ledger.submit(Command::SplitRanges { bits: 1 + dice.below(2) as u8 });
                let _ = timeout_at(end, split).await;
            }
            (Fault::ClientKill | Fault::ClientPause | Fault::ClientCutOff, None) => {}
        }
        self.cut(&cuts, end).await;
    }

    pub async fn cut(&self, links: &[(&Arc<str>, &Arc<str>)], end: Instant) {
        let net = self.run.cluster.world.net();
        links.iter().for_each(|(from, to)| net.cut(from, to));
        sleep_until(end).await;
        links.iter().for_each(|(from, to)| net.mend(from, to));
    }

    /// Any writer may be evicted at any time. Slow disks everywhere make that land among its writes.
    async fn keep_evicting(&self, end: Instant) {
        let (dice, cluster, machines) = (&self.run.dice, &self.run.cluster, self.machines());
        machines.iter().for_each(|machine| machine.process.set_work_delay(SECOND / 5));
        let evicting = async {
            loop {
                sleep(dice.up_to(SECOND / 2)).await;
                if let Some(writer) = dice.pick(cluster.ledger().writers().map(|writer| writer.id)) {
                    let _ = cluster.admin.ledger.submit(Command::Close(writer)).await;
                }
            }
        };
        let _ = timeout_at(end, evicting).await;
        machines.iter().for_each(|machine| machine.process.set_work_delay(Process::USUAL_WORK_DELAY));
    }

    async fn keep_restarting(&self) {
        loop {
            sleep(POLL_INTERVAL).await;
            let chance = if self.run.is_stormy() { 0.15 } else { 1.0 };
            let has_power = |node| self.outages.lock().get(&node).is_none_or(|&end| end <= Instant::now());
            let due = |machine: &Machine| {
                machine.process.is_crashed() && has_power(machine.id) && self.run.dice.chance(chance)
            };
            for machine in self.machines().into_iter().filter(due) {
                tracing::info!("restarting node {}", machine.id);
                self.run.excuses.note_outage(Instant::now());
                self.run.cluster.restart(machine.id);
            }
        }
    }

    async fn heal_at_end(&self) {
        sleep_until(self.run.storm_ends).await;
        self.heal();
    }

    fn heal(&self) {
        for machine in self.machines() {
            drives(&machine).iter().for_each(Drive::mend);
            if machine.process.is_crashed() {
                self.run.cluster.restart(machine.id);
            }
        }
    }
}

/// The first is the one with the ledger.
pub(super) fn drives(machine: &Machine) -> Vec<Drive> {
    std::iter::once(&machine.drive).chain(&machine.disks).cloned().collect()
}

async fn pause(process: &Process, end: Instant) {
    process.pause();
    sleep_until(end).await;
    process.resume();
}
