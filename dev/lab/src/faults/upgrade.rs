//! Upgrades a cluster from the release before, node by node, while a load runs.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;

use super::Load;
use crate::harness::{Client, ClusterSpec, LocalCluster, wait_for};

/// What a node does between its first start and its first entry at the new level.
const STEPS: [&str; 4] = ["raft.saved", "ledger.elected", "raft.restoring", "raft.snapshot_saved"];
/// Long enough for the load to confirm some backups, and to start a collection.
const SPELL: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Order {
    /// The leader, the other voters, then the rest
    LeaderFirst,
    /// The nodes that don't vote, the voters, then the leader
    LeaderLast,
    Random,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Upgrade {
    /// The binary of the release before
    #[arg(long)]
    released: PathBuf,
    #[arg(long, default_value_t = 8)]
    nodes: usize,
    #[arg(long, value_enum, default_value = "random")]
    order: Order,
    /// How long to wait after each node. After two minutes the old nodes give an upgraded voter's seat away
    #[arg(long, value_parser = humantime::parse_duration, default_value = "3s")]
    pause: Duration,
    /// Upgrade the hosts before the nodes
    #[arg(long)]
    hosts_first: bool,
    /// Kill each node as it starts, and all of them as the level rises. A binary with step hooks is also killed at those
    #[arg(long)]
    kills: bool,
    /// First upgrade with the level held, take backups, and go back to the earlier release
    #[arg(long)]
    go_back: bool,
}

struct Operator<'a> {
    plan: &'a Upgrade,
    new: &'a Path,
    cluster: LocalCluster,
    /// The link through which hosts and the admin run Cairn.
    installed: PathBuf,
    rng: Rng,
    /// The level at which the earlier release writes.
    old_level: u64,
}

impl Upgrade {
    /// Returns once the load has asked for everything back. Its record is then ready to be checked.
    pub fn run(&self, new: &Path, load: &Load) -> Result<()> {
        let cluster = LocalCluster::start(&self.released, ClusterSpec::nodes(self.nodes).lease("5s"))?;
        let installed = cluster.path("cairn");
        let admin = Client { binary: installed.clone(), ..cluster.admin().clone() };
        let old_level =
            cluster.admin().wait_healthy()?["level"].as_u64().context("its status names no level")?;
        let mut operator =
            Operator { plan: self, new, cluster, installed, old_level, rng: Rng::with_seed(load.seed) };
        operator.install_on_hosts(&self.released)?;
        let stop = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let clients = scope.spawn(|| load.run(&admin, &stop));
            let upgraded = operator.work().map_err(|error| error.context(operator.cluster.log()));
            stop.store(true, Ordering::Relaxed);
            upgraded.and(clients.join().expect("the load panicked"))
        })
    }
}

impl Operator<'_> {
    fn work(&mut self) -> Result<()> {
        let (old, new) = (&*self.plan.released, self.new);
        sleep(SPELL);
        if self.plan.go_back {
            self.roll(old, new)?;
            self.admin(new).wait_healthy()?;
            sleep(SPELL);
            ensure!(self.admin(new).level()? == self.old_level, "the level rose in spite of the hold");
            self.roll(new, old)?;
            self.admin(old).wait_healthy()?;
            sleep(SPELL);
        }
        self.roll(old, new)?;
        self.admin(new).wait_healthy()?;
        self.admin(new).run(&["level", "release"])?.ok()?;
        if self.plan.kills {
            sleep(Duration::from_millis(self.rng.u64(..400)));
            let nodes = 0..self.cluster.node_count();
            nodes.clone().try_for_each(|node| self.cluster.kill(node))?;
            nodes.into_iter().try_for_each(|node| self.cluster.restart_with(node, new))?;
        }
        self.admin(new).wait_upgraded()?;
        sleep(SPELL);
        Ok(())
    }

    /// Moves every node and host from one build to the other.
    fn roll(&mut self, from: &Path, to: &Path) -> Result<()> {
        let order = self.order(from)?;
        if self.plan.hosts_first {
            self.install_on_hosts(to)?;
        }
        for (done, &node) in order.iter().enumerate() {
            eprintln!("{} gets {}", self.cluster.node_name(node), to.display());
            self.replace(node, to)?;
            if self.plan.kills && to == self.new {
                self.interrupt(node, STEPS[done % STEPS.len()])?;
            }
            sleep(self.plan.pause);
            let holds = self.plan.go_back || self.plan.kills;
            if done + 2 == order.len() && to == self.new && holds {
                let hold = || Ok((self.admin(to).run(&["level", "hold"])?.code == Some(0)).then_some(()));
                wait_for("the level to be held", hold)?;
            }
        }
        self.install_on_hosts(to)
    }

    fn order(&mut self, running: &Path) -> Result<Vec<usize>> {
        let status = self.admin(running).wait_healthy()?;
        let rank = |node: &usize| {
            ["leader", "voter", "follower"].iter().position(|role| status["nodes"][node]["role"] == *role)
        };
        let mut order: Vec<_> = (0..self.cluster.node_count()).collect();
        order.sort_by_key(rank);
        match self.plan.order {
            Order::LeaderFirst => {}
            Order::LeaderLast => order.reverse(),
            Order::Random => self.rng.shuffle(&mut order),
        }
        Ok(order)
    }

    fn replace(&mut self, node: usize, binary: &Path) -> Result<()> {
        self.cluster.kill(node)?;
        self.cluster.restart_with(node, binary)
    }

    /// Kills a node that has just been upgraded, and then whichever upgraded node is next to reach the step.
    fn interrupt(&mut self, node: usize, step: &str) -> Result<()> {
        sleep(Duration::from_millis(self.rng.u64(..100)));
        self.cluster.hooks().arm(step)?;
        self.replace(node, self.new)?;
        sleep(self.plan.pause);
        if let Some(pid) = self.cluster.hooks().disarm(step)? {
            eprintln!("killing a node at {step}");
            self.replace(self.cluster.node_with_pid(pid)?, self.new)?;
            self.cluster.hooks().release(step)?;
        }
        Ok(())
    }

    fn install_on_hosts(&self, binary: &Path) -> Result<()> {
        let draft = self.installed.with_extension("new");
        symlink(binary.canonicalize()?, &draft)?;
        Ok(fs::rename(draft, &self.installed)?)
    }

    fn admin(&self, binary: &Path) -> Client {
        Client { binary: binary.into(), ..self.cluster.admin().clone() }
    }
}
