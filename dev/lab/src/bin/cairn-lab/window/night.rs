//! One tool's window on one night.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::{Instant, SystemTime},
};

use anyhow::{Context, Result};
use cairn_lab::{
    fleet::Host,
    harness::{LocalCluster, Signal, signal},
    parallel,
};

use super::{Contender, report::Figures, source};
use crate::tools::Backup;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    KillLeader,
    KillFollower,
    FreezeLeader,
    FreezeFollower,
}

impl Fault {
    fn signal(self) -> Signal {
        if matches!(self, Self::KillLeader | Self::KillFollower) { Signal::KILL } else { Signal::STOP }
    }

    fn victim(self, cluster: &LocalCluster) -> Result<usize> {
        let step = if matches!(self, Self::KillLeader | Self::FreezeLeader) {
            0
        } else {
            fastrand::usize(1..cluster.node_count())
        };
        Ok((cluster.leader()? + step) % cluster.node_count())
    }

    fn undo(self, cluster: &mut LocalCluster, victim: usize) -> Result<()> {
        if self.signal() == Signal::KILL {
            cluster.restart(victim)?;
        } else {
            cluster.thaw(victim);
        }
        cluster.admin().wait_healthy().map(drop)
    }
}

pub(super) fn run(
    contender: &mut Contender,
    hosts: &[Host],
    night: u64,
    expired: Option<(u64, Vec<String>)>,
    fault: Option<Fault>,
) -> Result<(Figures, Vec<Backup>)> {
    let aim = |fault: Fault| {
        let cluster = contender.tool.local_cluster().context("faults need a local Cairn cluster")?;
        fault.victim(cluster).map(|victim| (fault, victim, cluster.node_pid(victim)))
    };
    let target = fault.map(aim).transpose()?;
    let tool = &*contender.tool;
    let expire = || {
        let began = Instant::now();
        expired
            .as_ref()
            .map(|(night, snapshots)| tool.expire(*night, snapshots).map(|()| began.elapsed()))
            .transpose()
    };
    let started = AtomicUsize::new(0);
    let backup = |host: &Host| {
        if started.fetch_add(1, Ordering::Relaxed) == hosts.len() / 3
            && let Some((fault, _, pid)) = target
        {
            signal(pid, fault.signal());
        }
        tool.backup(source(host), night)
    };

    let (server_cpu, start, began) = (tool.server_cpu(), SystemTime::now(), Instant::now());
    let (backups, window, expiry) = std::thread::scope(|scope| {
        let meanwhile = tool.expires_during_backups().then(|| scope.spawn(expire));
        let backups = parallel::map(hosts, contender.at_once, backup);
        let window = began.elapsed();
        (backups, window, meanwhile.map_or_else(expire, |thread| thread.join().expect("expiry panicked")))
    });
    let backups = backups?;
    let figures = Figures {
        tool: contender.label.clone(),
        night,
        fault,
        start_unix_seconds: start.duration_since(SystemTime::UNIX_EPOCH)?.as_secs_f64(),
        expiry_seconds: expiry?.map(|expiry| expiry.as_secs_f64()),
        server_cpu_seconds: tool.server_cpu().saturating_sub(server_cpu).as_secs_f64(),
        stored_bytes: tool.stored_bytes(),
        ..Figures::of(window, hosts, &backups)
    };
    if let Some(((fault, victim, _), cluster)) = target.zip(contender.tool.local_cluster()) {
        fault.undo(cluster, victim)?;
    }
    Ok((figures, backups))
}
