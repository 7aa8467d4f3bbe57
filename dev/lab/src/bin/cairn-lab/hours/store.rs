//! The cluster and its disks: their upkeep, and the losses that they bear.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use cairn_lab::{
    harness::{Client, Clock, LocalCluster, Process, wait_for},
    manifest::disk_usage,
    parallel::{self, cores},
    spindle::{FileSystem, Spindle, Work},
};
use serde_json::Value;

use super::{Args, running::persist};

/// So many fit on a command line.
const IDS_AT_ONCE: usize = 10_000;
/// The nodes are taken to have freed what they will once their size has held still for this long.
const SETTLING: Duration = Duration::from_secs(5);
const LONGEST_REBUILD: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Fault {
    /// Freeze the ledger's leader
    Leader,
    /// Freeze as many other nodes as the code has parity shards, among them the one that is being rebuilt
    Rack,
}

pub struct Upkeep {
    pub seconds: f64,
    pub failures: u64,
    pub bytes_copied: u64,
}

pub struct Rebuild {
    pub seconds: f64,
    /// What the new disk holds in the end.
    pub bytes: u64,
}

pub struct Store {
    /// It ends before its disks do.
    cluster: LocalCluster,
    /// They are dealt to the nodes in turn.
    disks: Arc<[Spindle]>,
    /// It brings the spot checks round.
    pub clock: Clock,
    data_shards: usize,
    parity_shards: usize,
}

/// A large disk's rebuild takes longer than [`Client::wait_healthy`] waits.
pub fn seconds_until_healthy(admin: &Client) -> Result<f64> {
    let began = Instant::now();
    while let status = admin.run(&["status", "--json"])?.json().unwrap_or_default()
        && status["healthy"] != true
    {
        ensure!(began.elapsed() < LONGEST_REBUILD, "the cluster doesn't get healthy: {status}");
        sleep(Duration::from_millis(200));
    }
    Ok(began.elapsed().as_secs_f64())
}

pub fn empty(disk: &Path) -> Result<()> {
    fs::read_dir(disk)?.try_for_each(|entry| {
        let path = entry?.path();
        Ok(if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?)
    })
}

impl Store {
    pub fn start(args: &Args, dir: &Path) -> Result<Self> {
        let program = args.cairn.clone().map_or_else(crate::cairn_binary, Ok)?;
        let sizes = vec![args.disk_gibibytes << 30; args.disks * args.cluster.nodes];
        let mut disks = parallel::map(&sizes, cores(), |&bytes| Spindle::new(dir, bytes, FileSystem::Ext4))?;
        disks.iter_mut().for_each(|disk| disk.slowdown = args.slowdown);
        let (mut spec, clock) = (args.cluster.clone(), Clock::new(true)?);
        spec.variables = clock.variables();
        spec.options.extend(disks.iter().map(|disk| format!("--disks={}", disk.folder.display())));
        let cluster = LocalCluster::start_in(dir, &program, spec)?;
        let status = cluster.admin().wait_healthy()?;
        let (data, parity) =
            status["code"].as_str().and_then(|it| it.split_once('+')).context("the status has no code")?;
        let (data_shards, parity_shards) = (data.parse()?, parity.parse()?);
        ensure!(parity_shards >= 2, "a loss beside a rebuild needs two parity shards; give more --nodes");
        Ok(Self { cluster, disks: disks.into(), clock, data_shards, parity_shards })
    }

    pub fn admin(&self) -> &Client {
        self.cluster.admin()
    }

    /// The bytes a second of all modelled disks together.
    pub fn disks_rate(&self) -> Option<f64> {
        let rate = |disk: &Spindle| crate::disks::SEQUENTIAL_BYTES_A_SECOND / f64::from(disk.slowdown);
        self.disks.iter().map(rate).reduce(|a, b| a + b)
    }

    pub fn cpu_by_node(&self) -> Vec<Duration> {
        (0..self.cluster.node_count()).map(|node| self.cluster.node_cpu(node)).collect()
    }

    /// Forgets the snapshots, and collects.
    pub fn expire(&self, snapshots: &[String]) -> Result<Upkeep> {
        let (began, mut failures) = (Instant::now(), 0);
        for ids in snapshots.chunks(IDS_AT_ONCE) {
            failures += persist(|| Process::run(self.admin().command(&["forget"]).args(ids)))?.1;
        }
        let (collection, failed_collections) = persist(|| self.admin().run(&["gc", "--grace=0s", "--json"]))?;
        Ok(Upkeep {
            seconds: began.elapsed().as_secs_f64(),
            failures: failures + failed_collections,
            bytes_copied: collection.json()?["bytes_copied"].as_u64().unwrap_or_default(),
        })
    }

    /// The node that is to lose a disk or be down, which isn't the leader, and those that `fault` is to silence.
    pub fn choose_victims(&self, fault: Option<Fault>) -> Result<(usize, Vec<usize>)> {
        let leader = self.cluster.leader()?;
        let after_leader = |steps| (leader + steps) % self.cluster.node_count();
        let silent = match fault {
            None => Vec::new(),
            Some(Fault::Leader) => vec![leader],
            Some(Fault::Rack) => self.rack((1..self.cluster.node_count()).map(after_leader))?,
        };
        Ok((silent.iter().copied().find(|&node| node != leader).unwrap_or(after_leader(1)), silent))
    }

    /// The first of `nodes` that could share a rack. `cairn dev` has no racks, so its voters aren't spread over any.
    fn rack(&self, nodes: impl Iterator<Item = usize>) -> Result<Vec<usize>> {
        let status = self.admin().json(&["status"])?;
        let (voters, others): (Vec<_>, Vec<_>) =
            nodes.partition(|&node| self.row(&status, node)["role"] == "voter");
        // With the leader, which isn't among them, the other half is a majority.
        Ok(voters[..voters.len() / 2].iter().chain(&others).copied().take(self.parity_shards).collect())
    }

    fn row<'a>(&self, status: &'a Value, node: usize) -> &'a Value {
        let mut rows = status["nodes"].as_array().into_iter().flatten();
        rows.find(|row| row["name"] == self.cluster.node_name(node)).unwrap_or(&Value::Null)
    }

    /// A machine without power refuses no connection, and neither does a frozen node.
    pub fn silence(&self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.cluster.freeze(node));
    }

    /// Kills a node, and waits until the cluster has missed it.
    pub fn take_down(&self, node: usize) -> Result<()> {
        self.cluster.kill(node)?;
        self.wait_until_down(node, true)
    }

    /// Empties the first disk of a node that is down, and starts the node.
    pub fn replace_disk(&mut self, node: usize) -> Result<()> {
        empty(&self.first_disk(node))?;
        self.cluster.restart(node)?;
        self.wait_until_down(node, false)
    }

    fn first_disk(&self, node: usize) -> PathBuf {
        self.disks
            .get(node)
            .map_or(self.cluster.node_dir(node).join("data/store"), |disk| disk.folder.clone())
    }

    pub fn time_rebuild(&self, node: usize) -> Result<Rebuild> {
        Ok(Rebuild {
            seconds: seconds_until_healthy(self.admin())?,
            bytes: disk_usage(&self.first_disk(node)),
        })
    }

    fn wait_until_down(&self, node: usize, is_down: bool) -> Result<()> {
        let is_shown = |status: &Value| {
            self.row(status, node)["state"].as_str().is_some_and(|state| (state == "down") == is_down)
        };
        self.admin().wait_for_status("a node to go or come", is_shown).map(drop)
    }

    pub fn bring_back(&mut self, nodes: &[usize]) -> Result<()> {
        nodes
            .iter()
            .try_for_each(|&node| self.cluster.kill(node).and_then(|()| self.cluster.restart(node)))?;
        seconds_until_healthy(self.admin()).map(drop)
    }

    /// Runs `job` on cold disks that take a spinning one's time, if there are any, and adds up their work.
    pub fn modelled<T>(&mut self, mut job: impl FnMut(&mut Self) -> Result<T>) -> Result<(T, Option<Work>)> {
        if self.disks.is_empty() {
            return Ok((job(self)?, None));
        }
        // It fails if a node removes a file meanwhile.
        parallel::map(&self.disks, cores(), |disk| wait_for("a cold disk", || Ok(disk.evict_files().ok())))?;
        crate::disks::modelled(&self.disks.clone(), &mut || job(self))
            .map(|(outcome, work)| (outcome, Some(work)))
    }

    /// What the nodes hold after one more collection.
    pub fn bytes_before_parity(&self) -> Result<u64> {
        self.admin().wait_settled()?;
        self.expire(&[])?;
        let used = || self.admin().wait_healthy()?["used_bytes"].as_u64().context("the status has no size");
        let bytes = wait_for("the store's size to settle", || {
            let before = used()?;
            sleep(SETTLING);
            Ok((used()? == before).then_some(before))
        })?;
        Ok(bytes * self.data_shards as u64 / (self.data_shards + self.parity_shards) as u64)
    }
}
