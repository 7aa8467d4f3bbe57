//! Faults that destroy data: an old, empty, rotten or dying disk, or a node gone for good. They come one at a time, each
//! after the cluster has mended the last. That is what rule 20, and a code narrowed to two copies, promise to bear.

use std::time::Duration;

use cairn_core::NodeId;
use cairn_ledger::Replica;
use cairn_world::{Drive, Image};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{
    audit::is_sound,
    disaster,
    faults::{SECOND, Storm, drives},
    good_news::NOTICE,
};
use crate::{Machine, cluster::POLL_INTERVAL};

impl Storm {
    pub async fn keep_destroying(&self) {
        let (run, dice, cluster) = (&self.run, &self.run.dice, &self.run.cluster);
        if run.scenario.has_disaster {
            sleep(dice.up_to(run.scenario.storm_time - SECOND)).await;
            return disaster::strike(run).await;
        }
        if !run.scenario.bears_a_lost_disk() || dice.chance(0.25) {
            return;
        }
        if dice.chance(0.2) {
            return self.besiege().await;
        }
        let gap = if dice.chance(0.3) { SECOND / 2 } else { SECOND * 15 };
        loop {
            let images = |machine: &Machine| drives(machine).iter().map(Drive::image).collect();
            let images: Vec<Vec<Image>> = cluster.machines().iter().map(images).collect();
            sleep(dice.up_to(gap)).await;
            if !run.is_stormy() {
                return;
            }
            let machine = self.victim();
            // A node that has joined meanwhile has no image yet.
            let Some(images) = images.get(machine.id.0 as usize - 1) else { continue };
            run.excuses.note_outage(run.storm_ends);
            let is_hidden = self.destroy(&machine, images).await;
            if timeout_at(run.storm_ends, self.until_mended(machine.id, is_hidden)).await.is_err() {
                return;
            }
        }
    }

    /// Empties every disk in turn, while a backup holds a pack that is acknowledged and not committed.
    async fn besiege(&self) {
        let (run, cluster) = (&self.run, &self.run.cluster);
        let siege = async {
            let mut stop = cluster.world.stop_at("backup.pack_stored");
            stop.reached().await;
            run.excuses.note_outage(run.storm_ends);
            for id in self.machines().iter().map(|machine| machine.id) {
                tracing::info!(node = %id, "fault: empty disk");
                run.judge.note_harm();
                run.count("fault: empty disk");
                run.count_if_moving(id, "in mid-move: disk emptied");
                cluster.machine(id).process.crash();
                drives(&cluster.machine(id)).iter().for_each(Drive::wipe);
                self.until_mended(id, false).await;
            }
        };
        let _ = timeout_at(run.storm_ends, siege).await;
    }

    /// Goes by the cluster's own word, as an operator would, whatever writers are open. Only rot is hidden from
    /// the cluster, until the objects that it hit are committed and read.
    async fn until_mended(&self, node: NodeId, is_hidden: bool) {
        let cluster = &self.run.cluster;
        let last = cluster.ledger().last_writer();
        while is_hidden
            && (cluster.ledger().writers().any(|writer| writer.id <= last) || !is_sound(cluster).await)
        {
            sleep(SECOND).await;
        }
        if is_hidden {
            self.run.judge.set_harm_hidden(false);
        }
        // The leader may still have a report from the node's last life.
        let has_looked = || {
            let machine = cluster.machine(node);
            let is_whole = |replica: &Replica| {
                replica.report(|report| report.caught_up && report.missing_shards == Some(0))
            };
            self.run.destroyed.lock().contains(&node)
                || !machine.process.is_crashed() && machine.replica().is_some_and(is_whole)
        };
        while !(has_looked() && cluster.is_healthy().await) {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Cuts `leader` off from the nodes that aren't `spared`. Around a roll-back, that hides the only other copy of the
    /// last commits, so that a voter with too few witnesses goes on without them (rule 20).
    async fn strand(&self, leader: &Machine, spared: &[NodeId], time: Duration) {
        let mut others = self.machines();
        others.retain(|machine| !spared.contains(&machine.id));
        let (leader, others) = (leader.process.name(), others.iter().map(|machine| machine.process.name()));
        let links: Vec<_> = others.flat_map(|other| [(leader, other), (other, leader)]).collect();
        self.cut(&links, (Instant::now() + time).min(self.run.storm_ends)).await;
    }

    /// Gives a node the time that it may take to see what has happened to its disk.
    async fn until_noticed(&self, node: NodeId) {
        let mut running = Duration::ZERO;
        while running < NOTICE {
            sleep(POLL_INTERVAL).await;
            let machine = self.run.cluster.machine(node);
            let can_look = !machine.process.is_paused() && !drives(&machine).iter().any(Drive::is_held_up);
            running += POLL_INTERVAL * u32::from(can_look);
        }
        self.run.judge.set_harm_hidden(false);
    }

    /// The disk fails under a running node. Later it returns as it was, or is replaced. The storm's end revives it.
    async fn kill_disk(&self, node: NodeId, drive: &Drive, is_for_shards: bool) {
        let (run, dice) = (&self.run, &self.run.dice);
        run.judge.set_harm_hidden(true);
        if is_for_shards && dice.chance(0.3) {
            drive.set_mounted(false)
        } else if is_for_shards && dice.chance(0.4) {
            run.note("fault: read-only disk");
            drive.set_read_only(true)
        } else {
            drive.die()
        }
        self.until_noticed(node).await;
        sleep(dice.up_to(SECOND * 5)).await;
        if dice.chance(0.4) {
            drive.revive();
            drive.set_read_only(false);
            return drive.set_mounted(true);
        }
        run.note("fault: dead disk replaced");
        if !is_for_shards {
            run.cluster.machine(node).process.crash();
        }
        run.judge.note_harm();
        drive.swap_for(&Image::default());
    }

    /// Returns whether only reading may find the damage.
    async fn destroy(&self, machine: &Machine, images: &[Image]) -> bool {
        let (run, dice, cluster) = (&self.run, &self.run.dice, &self.run.cluster);
        let note = |name| {
            tracing::info!(node = %machine.id, "{name}");
            run.count(name);
        };
        let Machine { id, process, .. } = machine;
        let (kind, number) = (dice.below(10), dice.below(images.len()));
        let (drive, old) = (&drives(machine)[number], &images[number]);
        let volumes =
            drive.files().into_iter().map(|(path, _)| path).filter(|path| path.ends_with(".volume"));
        match kind {
            0 => {
                note("fault: old disk");
                let leader = cluster.leader().filter(|leader| leader.id != *id && dice.chance(0.5));
                if let Some(leader) = &leader {
                    self.strand(leader, &[leader.id, *id], SECOND).await;
                }
                cluster.machine(*id).process.crash();
                run.judge.note_harm();
                drive.roll_back(old);
                if let Some(leader) = &leader {
                    note("fault: old disk, with the leader cut off");
                    self.strand(leader, &[leader.id], SECOND * 5).await;
                }
            }
            1 => {
                note("fault: empty disk");
                run.count_if_moving(*id, "in mid-move: disk emptied");
                process.crash();
                run.judge.note_harm();
                drive.wipe();
            }
            2 => {
                note("fault: rotten disk");
                run.judge.set_harm_hidden(true);
                for (path, size) in drive.files().into_iter().filter(|_| dice.chance(0.3)) {
                    run.rot(drive, &path, size);
                }
                // Rot in the ledger's files is found only at a start, and would otherwise lie in wait.
                process.crash();
            }
            5 | 6 => {
                note("fault: dying disk");
                let _ = timeout_at(run.storm_ends, self.kill_disk(*id, drive, number > 0)).await;
            }
            7 => {
                note("fault: volumes deleted under a running node");
                run.judge.set_harm_hidden(true);
                volumes.filter(|_| dice.chance(0.7)).for_each(|path| drive.lose_file(&path));
                let _ = timeout_at(run.storm_ends, self.until_noticed(*id)).await;
            }
            // A node that is down meanwhile may find this only by reading, like rot.
            8 => {
                note("fault: stale volumes under a running node");
                run.judge.set_harm_hidden(true);
                if number > 0 && dice.chance(0.5) {
                    drive.swap_for(old);
                } else {
                    volumes.for_each(|path| _ = drive.put_back(&path, old));
                }
            }
            9 => {
                note("fault: passing read errors");
                drive.set_unreadable(&[".volume", ".table"]);
                if dice.chance(0.7) {
                    process.crash();
                }
                sleep_until(run.fault_end()).await;
                drive.set_unreadable(&[]);
            }
            _ => {
                // Three voters can't restart after losing one (rule 20), so there a node is only ever drained.
                if kind == 3 && run.scenario.nodes >= 5 {
                    note("fault: node destroyed and replaced");
                    run.destroy_node(*id);
                } else {
                    note("node drained and replaced");
                }
                cluster.until("a node is added", async || cluster.add_node().await.is_ok()).await;
                run.begin_drain(*id).await;
                run.until_removed(*id).await;
                run.destroy_node(*id);
            }
        }
        matches!(kind, 2 | 8)
    }
}
