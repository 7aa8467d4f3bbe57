//! A ledger with a large fleet's snapshots: its listings beside commits, and the restart of a node that doesn't vote.
//!
//! The ledger and the shards are put straight onto the stopped nodes' disks, since two million backups would take an hour.

pub mod plan;

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use cairn_core::Level;
use cairn_credentials::credential::Credential;
use cairn_lab::harness::{ClusterSpec, LocalCluster};
use cairn_ledger::{Role, messages::GetStatus};
use cairn_ledger_client::{Lease, LedgerClient};
use tokio::time::sleep;

use crate::{day::plant, index::connect, percentile, spread};

const PATIENCE: Duration = Duration::from_secs(240);
const POLL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Args {
    /// The program to measure [default: the one beside this]
    #[arg(long)]
    cairn: Option<PathBuf>,
    /// With more than five, the last doesn't vote, and is restarted
    #[arg(long, default_value_t = 6)]
    nodes: usize,
    #[arg(long, default_value_t = 5000)]
    hosts: u32,
    #[arg(long, default_value_t = 54_000)]
    jobs: u32,
    /// Of each job
    #[arg(long, default_value_t = 37)]
    snapshots: u32,
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// Where to put the store [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<()> {
    let binary = args.cairn.clone().map_or_else(crate::cairn_binary, Ok)?;
    let dir = args.dir.clone().unwrap_or_else(std::env::temp_dir);
    let mut cluster = LocalCluster::start_in(&dir, &binary, ClusterSpec::nodes(args.nodes))?;
    plant_all(&mut cluster, args)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let took = start(&mut cluster, 0..args.nodes).await?;
        println!("{} snapshots; all nodes serve after {took:.1} s", args.jobs * args.snapshots);
        cluster.admin().wait_healthy()?;
        let ledger = connect(&cluster.admin().config)?.ledger;
        time_listings(&cluster, &ledger, args).await?;
        println!("the leader has {} MB", cluster.resident_bytes(cluster.leader()?)? / 1_000_000);
        let status = ledger.ask(GetStatus).await?;
        let last =
            status.map.named(cluster.node_name(args.nodes - 1)).context("the last node is no member")?;
        if !status.voters.contains(&last.id) {
            time_restarts(&mut cluster, &ledger, args).await?;
        }
        Ok(())
    })
}

fn plant_all(cluster: &mut LocalCluster, args: &Args) -> Result<()> {
    let level = Level(cluster.admin().level()? as u8);
    let keys = *Credential::load(&cluster.admin().config)?.keyring()?;
    cluster.kill_all()?;
    let dirs = Vec::from_iter((0..args.nodes).map(|node| cluster.node_dir(node).to_owned()));
    let code = cairn_core::Code { data: 1, parity: u8::from(args.nodes > 1) };
    let mut ledger = plant::first_state(code, &dirs)?.founded_at(level);
    plan::fill(&mut ledger, &keys, args.hosts, args.jobs, args.snapshots)?;
    for (node, dir) in dirs.iter().enumerate() {
        cluster.wipe(node)?;
        plan::plant(&ledger, dir)?;
    }
    Ok(())
}

/// Returns the seconds until they all serve.
async fn start(cluster: &mut LocalCluster, mut nodes: std::ops::Range<usize>) -> Result<f64> {
    let serving = |cluster: &LocalCluster| cluster.log().matches("caught up and serving").count();
    let (began, wanted) = (Instant::now(), serving(cluster) + nodes.len());
    nodes.try_for_each(|node| cluster.restart(node))?;
    while serving(cluster) < wanted {
        ensure!(began.elapsed() < PATIENCE, "the nodes don't serve after {PATIENCE:?}");
        sleep(POLL).await;
    }
    Ok(began.elapsed().as_secs_f64())
}

/// Returns the milliseconds of two commits.
async fn commit_twice(ledger: &LedgerClient) -> Result<[f64; 2]> {
    let began = Instant::now();
    let lease = Lease::open(ledger, Role::Maintenance).await?;
    let opening = began.elapsed();
    lease.close().await?;
    Ok([opening, began.elapsed() - opening].map(|took| took.as_secs_f64() * 1e3))
}

async fn time_listings(cluster: &LocalCluster, ledger: &LedgerClient, args: &Args) -> Result<()> {
    println!("command: seconds; all nodes' processor seconds; the commits meanwhile, in ms");
    for (line, least_rows) in
        [("status", 0), ("host list", args.hosts), ("host usage", args.hosts), ("job list", args.jobs)]
    {
        let (mut seconds, mut cpu, mut commits) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..args.runs {
            let (admin, cpu_before) = (cluster.admin().clone(), cluster.cpu());
            let listing = tokio::task::spawn_blocking(move || admin.run(&Vec::from_iter(line.split(' '))));
            while !listing.is_finished() {
                commits.extend(commit_twice(ledger).await?);
                sleep(POLL).await;
            }
            let finished = listing.await??;
            ensure!(
                finished.stdout.lines().count() > least_rows as usize,
                "`{line}` failed: {}",
                finished.stderr
            );
            seconds.push(finished.elapsed.as_secs_f64());
            cpu.push((cluster.cpu() - cpu_before).as_secs_f64());
        }
        let [median, slowest] = [0.5, 1.0].map(|share| percentile(commits.iter().copied(), share));
        println!("{line}: {}; {}; median {median:.1}, slowest {slowest:.1}", spread(&seconds), spread(&cpu));
    }
    Ok(())
}

async fn time_restarts(cluster: &mut LocalCluster, ledger: &LedgerClient, args: &Args) -> Result<()> {
    let node = args.nodes - 1;
    for _ in 0..args.runs {
        cluster.kill(node)?;
        for _ in 0..100 {
            commit_twice(ledger).await?;
        }
        let whole_fetches = |cluster: &LocalCluster| cluster.log().matches("fetched its whole part").count();
        let before = whole_fetches(cluster);
        let took = start(cluster, node..node + 1).await?;
        println!(
            "a node that doesn't vote serves after {took:.1} s, and {:.1?} of processor, with {} MB; it fetched the whole placement {} times",
            cluster.node_cpu(node),
            cluster.resident_bytes(node)? / 1_000_000,
            whole_fetches(cluster) - before
        );
    }
    Ok(())
}
