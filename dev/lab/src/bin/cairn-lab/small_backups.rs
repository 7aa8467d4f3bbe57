//! What one small backup costs a cluster whose index is spread over all its nodes.
//!
//! Connections are counted for the whole network namespace, so run it in one of its own.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, LocalCluster, scrape},
    parallel::{self, cores},
};
use cairn_ledger::Command;

/// The share of 60 billion chunks on 1,000 nodes. The index is split for that many, but stays empty.
const CHUNKS_PER_NODE: u64 = 60_000_000;
/// Long enough for the last deltas to be gathered, and the result fetched.
const AFTERMATH: Duration = Duration::from_secs(4);
const PROCESSOR: &str = "processor ms";
const CONNECTIONS: &str = "connections";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterSpec,
    /// New files of 20 kB in each backup
    #[arg(long, default_value_t = 10)]
    files: usize,
    /// Hosts that back up at the same time
    #[arg(long, default_value_t = 1)]
    hosts: usize,
    /// Backups that each host makes in a run, one after another
    #[arg(long, default_value_t = 20)]
    backups: usize,
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// The cairn binary [default: the one beside this program]
    #[arg(long)]
    cairn: Option<PathBuf>,
}

/// The nodes' processor time, the connections opened, and the requests of each method.
type Costs = BTreeMap<String, f64>;

struct Meter<'a> {
    cluster: &'a LocalCluster,
    metrics: Vec<String>,
}

impl Meter<'_> {
    fn requests(&self) -> Result<Costs> {
        let mut costs = Costs::new();
        for page in parallel::map(&self.metrics, cores(), |address| scrape(address))? {
            let counts =
                page.lines().filter_map(|line| line.strip_prefix("cairn_request_seconds_count{method=\""));
            for (method, count) in counts.filter_map(|rest| rest.split_once("\"} ")) {
                *costs.entry(method.into()).or_default() += count.parse::<f64>()?;
            }
        }
        Ok(costs)
    }

    fn usage(&self) -> Result<Costs> {
        let statistics = fs::read_to_string("/proc/self/net/snmp")?;
        let mut tcp = statistics.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
        let (names, values) = tcp.next().zip(tcp.next()).context("the kernel has no statistics of TCP")?;
        let opened = names.zip(values).find(|(name, _)| *name == "PassiveOpens");
        let opened = opened.context("the kernel doesn't count connections")?.1.parse()?;
        Ok([(PROCESSOR.into(), self.cluster.cpu().as_secs_f64() * 1e3), (CONNECTIONS.into(), opened)].into())
    }

    /// The costs during `work`, and its seconds. Reading the metrics isn't among them.
    fn measure(&self, work: impl FnOnce() -> Result<()>) -> Result<(Costs, f64)> {
        let mut before = self.requests()?;
        before.extend(self.usage()?);
        let began = Instant::now();
        work()?;
        sleep(AFTERMATH);
        let (mut costs, seconds) = (self.usage()?, began.elapsed().as_secs_f64());
        costs.extend(self.requests()?);
        costs.iter_mut().for_each(|(name, cost)| *cost -= before.get(name).unwrap_or(&0.0));
        Ok((costs, seconds))
    }
}

pub fn run(args: &Args) -> Result<()> {
    let binary = args.cairn.clone().map_or_else(crate::cairn_binary, Ok)?;
    let mut cluster = LocalCluster::start(binary, args.cluster.clone())?;
    let nodes = cluster.node_count();
    tokio::runtime::Runtime::new()?.block_on(async {
        let bits = cairn_index::range_bits(CHUNKS_PER_NODE * nodes as u64, nodes);
        let ledger = crate::index::connect(&cluster.admin().config)?.ledger;
        anyhow::Ok(ledger.submit(Command::SplitRanges { bits }).await?)
    })?;
    cluster.kill_all()?;
    let metrics = (0..nodes).map(|node| cluster.configure_metrics(node)).collect::<Result<_>>()?;
    cluster.reopen()?;
    cluster.admin().wait_healthy()?;

    let host = |number| Ok((cluster.host(&format!("host{number}"))?, cluster.path(&format!("tree{number}"))));
    let hosts: Vec<(Client, PathBuf)> = (0..args.hosts).map(host).collect::<Result<_>>()?;
    let back_up = |(host, tree): &(Client, PathBuf)| {
        for _ in 0..args.backups {
            for file in 0..args.files {
                write(&tree.join(file.to_string()), &noise(fastrand::u64(..), 20_000))?;
            }
            host.backup(tree)?;
        }
        Ok(())
    };
    let window = || parallel::map(&hosts, hosts.len(), back_up).map(drop);
    // The first backups open the connections among the nodes.
    let (meter, mut runs) = (Meter { cluster: &cluster, metrics }, BTreeMap::<String, Vec<f64>>::new());
    meter.measure(window)?;
    for _ in 0..args.runs {
        let ((busy, busy_seconds), (idle, idle_seconds)) =
            (meter.measure(window)?, meter.measure(|| Ok(()))?);
        for (name, cost) in busy {
            let extra = cost - idle[&name] * busy_seconds / idle_seconds;
            runs.entry(name).or_default().push(extra / (args.hosts * args.backups) as f64);
        }
    }
    hosts.iter().try_for_each(|(host, tree)| host.expect_restores("latest", tree))?;

    println!("One backup of {} files on {nodes} nodes, less an idle cluster's costs:", args.files);
    for (name, costs) in runs.iter().filter(|(_, costs)| costs.iter().any(|cost| cost.abs() >= 0.1)) {
        println!("{name:>24}  {}", crate::spread(costs));
    }
    Ok(())
}
