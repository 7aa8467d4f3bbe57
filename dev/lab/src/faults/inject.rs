//! Random faults for a cluster on this machine, within what Cairn says that it tolerates.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    thread::sleep,
    time::Duration,
};

use anyhow::Result;
use fastrand::Rng;

use super::Load;
use crate::harness::LocalCluster;

/// Runs the load while `faults` faults are done, one after another.
pub fn run_under_faults(cluster: &mut LocalCluster, load: &Load, faults: usize) -> Result<()> {
    let (admin, stop) = (cluster.admin().clone(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let clients = scope.spawn(|| load.run(&admin, &stop));
        let mut rng = Rng::with_seed(load.seed);
        let injected = (0..faults).try_for_each(|turn| inject(cluster, turn, &mut rng));
        stop.store(true, Ordering::Relaxed);
        injected.and(clients.join().expect("the load panicked"))
    })
}

fn inject(cluster: &mut LocalCluster, turn: usize, rng: &mut Rng) -> Result<()> {
    let count = cluster.node_count();
    let node = if rng.bool() { cluster.leader()? } else { rng.usize(..count) };
    let other = (node + rng.usize(1..count)) % count;
    let mut a_while = || sleep(Duration::from_millis(rng.u64(200..4000)));
    a_while();
    match turn % 7 {
        0 => {
            cluster.kill(node)?;
            a_while();
            cluster.restart(node)?;
        }
        1 => {
            cluster.freeze(node);
            a_while();
            cluster.thaw(node);
        }
        2 => {
            cluster.kill(node)?;
            cluster.wipe(node)?;
            cluster.restart(node)?;
        }
        3 => {
            cluster.kill_all()?;
            cluster.reopen()?;
        }
        4 => {
            cluster.kill(node)?;
            cluster.save_disk(node)?;
            cluster.restart(node)?;
            a_while();
            cluster.kill(node)?;
            cluster.roll_back(node)?;
            cluster.restart(node)?;
        }
        5 => {
            cluster.kill(node)?;
            cluster.freeze(other);
            a_while();
            cluster.restart(node)?;
            cluster.thaw(other);
        }
        _ => {
            cluster.kill(node)?;
            cluster.kill(other)?;
            a_while();
            cluster.restart(node)?;
            cluster.restart(other)?;
        }
    }
    // The leader's word on a node that has just died may be a second old.
    sleep(Duration::from_secs(2));
    cluster.admin().wait_healthy().map(drop)
}
