//! The ledger alone: commits of small commands, and what losing the leader costs.

use std::time::{Duration, Instant};

use anyhow::Result;
use cairn_lab::harness::{ClusterSpec, LocalCluster};
use cairn_ledger::{Command, Lease, LedgerClient, Role, queries::GetMap};
use futures::future::try_join_all;

use crate::{cairn_binary, index::connect, percentile, spread};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 6)]
    nodes: usize,
    /// How many callers open and close writers at once
    #[arg(long, value_delimiter = ',', default_value = "1,16,300")]
    callers: Vec<usize>,
    /// For each number of callers
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long each writer stays open, on average, as a backup would
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    work: Duration,
    /// How often to kill the leader, and to freeze it
    #[arg(long, default_value_t = 0)]
    failovers: usize,
}

pub fn run(args: &Args) -> Result<()> {
    let mut cluster = LocalCluster::start(cairn_binary()?, ClusterSpec::nodes(args.nodes))?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let ledger = connect(&cluster.admin().config)?.ledger;
        for &callers in &args.callers {
            let (began, cpu) = (Instant::now(), cluster.cpu());
            let millis = try_join_all((0..callers).map(|_| call(&ledger, args.work, began + args.duration))).await?.concat();
            let (count, seconds) = (millis.len() as f64, began.elapsed().as_secs_f64());
            let [median, p99] = [0.5, 0.99].map(|share| percentile(millis.iter().copied(), share));
            let micros = (cluster.cpu() - cpu).as_secs_f64() * 1e6 / count;
            println!(
                "{callers} callers: {:.0} commits/s, median {median:.2} ms, p99 {p99:.2} ms, {micros:.0} us of \
                 all nodes' CPU each",
                count / seconds
            );
        }
        for is_frozen in [false, true].into_iter().filter(|_| args.failovers > 0) {
            let (mut to_commit, mut to_notice) = (Vec::new(), Vec::new());
            for _ in 0..args.failovers {
                let leader = cluster.leader()?;
                ledger.refresh_map().await?;
                let began = Instant::now();
                if is_frozen { cluster.freeze(leader) } else { cluster.kill(leader)? }
                ledger.submit(Command::Forget(Vec::new())).await?;
                to_commit.push(began.elapsed().as_secs_f64());
                while ledger.ask(GetMap).await?.members().all(|node| node.up) {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                to_notice.push(began.elapsed().as_secs_f64());
                if is_frozen { cluster.thaw(leader) } else { cluster.restart(leader)? }
                cluster.admin().wait_healthy()?;
            }
            let fault = if is_frozen { "frozen" } else { "killed" };
            println!("leader {fault}: next commit {} s, marked down {} s", spread(&to_commit), spread(&to_notice));
        }
        Ok(())
    })
}

/// Returns each commit's milliseconds.
async fn call(ledger: &LedgerClient, work: Duration, until: Instant) -> Result<Vec<f64>> {
    let mut millis = Vec::new();
    while let began = Instant::now()
        && began < until
    {
        let lease = Lease::open(ledger, Role::Maintenance).await?;
        let opening = began.elapsed();
        if !work.is_zero() {
            tokio::time::sleep(work.mul_f64(2.0 * fastrand::f64())).await;
        }
        let worked = Instant::now();
        lease.close().await?;
        millis.extend([opening, worked.elapsed()].map(|took| took.as_secs_f64() * 1e3));
    }
    Ok(millis)
}
