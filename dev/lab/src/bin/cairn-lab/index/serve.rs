//! One index server, through its RPC.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cairn_client::Cluster;
use cairn_core::ChunkId;
use cairn_lab::harness::{ClusterSpec, LocalCluster};

use super::{connect, fill, id_of, load};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 50_000_000)]
    entries: u64,
    /// Fill through consolidation, which leaves each id in the range of several segments, not one
    #[arg(long)]
    unsorted: bool,
    #[command(flatten)]
    shape: load::Shape,
    #[arg(long, default_value_t = 3)]
    runs: usize,
}

pub async fn run(args: &Args) -> Result<()> {
    let mut local = LocalCluster::start(crate::cairn_binary()?, ClusterSpec::nodes(1))?;
    let config = local.admin().config.clone();
    let (cluster, empty_bytes) = (&connect(&config)?, resident_bytes(local.node_pid(0))?);
    fill::run(&fill::Args {
        config,
        entries: args.entries,
        part: (0, 1),
        unsorted: args.unsorted,
        segment_bits: 0,
    })
    .await?;
    let per_chunk = |pid| Ok::<_, anyhow::Error>((resident_bytes(pid)? - empty_bytes) / args.entries as f64);
    // A node returns freed memory every few seconds.
    tokio::time::sleep(Duration::from_secs(6)).await;
    println!("RAM after filling: {:.2} bytes a chunk", per_chunk(local.node_pid(0))?);
    for _ in 0..args.runs {
        let start_seconds = time_restart(&mut local, cluster, &[0]).await?;
        let (bytes, cpu) = (per_chunk(local.node_pid(0))?, local.cpu());
        let figures = load::for_duration(cluster, args.shape, args.entries, Duration::from_secs(5)).await?;
        let per_core = figures.lookups as f64 / (local.cpu() - cpu).as_secs_f64();
        println!(
            "started in {start_seconds:.2} s with {bytes:.2} bytes of RAM a chunk; {per_core:.0} lookups a second of \
             the node's processor time; {figures}"
        );
        ensure!(figures.missed == 0, "the server lacks some of its entries");
    }
    Ok(())
}

/// Kills and starts nodes, and returns the seconds until a chunk in every range is present again.
pub async fn time_restart(local: &mut LocalCluster, cluster: &Cluster, nodes: &[usize]) -> Result<f64> {
    nodes.iter().try_for_each(|&node| local.kill(node))?;
    let began = Instant::now();
    nodes.iter().try_for_each(|&node| local.restart(node))?;
    let ids: Vec<ChunkId> = (0..4096).map(id_of).collect();
    loop {
        let answers = cluster.index.lookup(Default::default(), Default::default(), &ids, false).await.answers;
        if answers.iter().all(|answer| matches!(answer, cairn_index::Answer::Present(_))) {
            return Ok(began.elapsed().as_secs_f64());
        }
        ensure!(began.elapsed() < Duration::from_secs(120), "the index didn't come back");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

fn resident_bytes(pid: u32) -> Result<f64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let line =
        status.lines().find_map(|line| line.strip_prefix("RssAnon:")).context("no RssAnon in /proc")?;
    Ok(line.trim().trim_end_matches(" kB").parse::<f64>()? * 1024.0)
}
