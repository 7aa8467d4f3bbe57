//! How fast a node with an empty disk is rebuilt.

use std::time::Instant;

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{ClusterSpec, LocalCluster},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterSpec,
    /// How much to back up first
    #[arg(long, default_value_t = 2048)]
    mebibytes: u64,
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// The node's `repair_rate` setting, in place of its default
    #[arg(long)]
    rate: Option<String>,
}

pub fn run(args: &Args) -> Result<()> {
    let mut cluster = LocalCluster::start(crate::cairn_binary()?, args.cluster.clone())?;
    let (host, content) = (cluster.host("host")?, cluster.path("content"));
    (0..args.mebibytes).try_for_each(|file| write(&content.join(file.to_string()), &noise(file, 1 << 20)))?;
    let snapshot = host.snapshot(&content)?;
    let (mut rates, mut cpu_seconds) = (Vec::new(), Vec::new());
    for node in (0..cluster.node_count()).rev().take(args.runs) {
        let megabytes = cluster.stored_bytes() as f64 / cluster.node_count() as f64 / 1e6;
        cluster.kill(node)?;
        cluster.wipe(node)?;
        cluster.admin().wait_for_status("the node is missed", |status| status["healthy"] == false)?;
        if let Some(rate) = &args.rate {
            let settings = cluster.node_dir(node).join("node.toml");
            std::fs::write(
                &settings,
                format!("repair_rate = {rate:?}\n{}", std::fs::read_to_string(&settings)?),
            )?;
        }
        let (began, cpu_before) = (Instant::now(), cluster.cpu());
        cluster.restart(node)?;
        cluster.admin().wait_healthy()?;
        rates.push(megabytes / began.elapsed().as_secs_f64());
        cpu_seconds.push((cluster.cpu() - cpu_before).as_secs_f64() * 1000.0 / megabytes);
    }
    host.expect_restores(&snapshot, &content)?;
    println!(
        "{} MB/s from start to health, {} s of all nodes' CPU for each GB",
        crate::spread(&rates),
        crate::spread(&cpu_seconds)
    );
    Ok(())
}
