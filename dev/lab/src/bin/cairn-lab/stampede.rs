//! Many hosts meet the same new content at once.

use std::time::Instant;

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{ClusterSpec, LocalCluster},
    parallel::{self, cores},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterSpec,
    #[arg(long, default_value_t = 300)]
    hosts: usize,
    /// The size of the content, in files of a mebibyte
    #[arg(long, default_value_t = 64)]
    mebibytes: u64,
    #[arg(long, default_value_t = 3)]
    runs: u64,
    /// The cairn binary [default: the one beside this program]
    #[arg(long)]
    cairn: Option<std::path::PathBuf>,
    /// Options for every `cairn backup`, such as --limit-upload
    #[arg(last = true)]
    options: Vec<String>,
}

pub fn run(args: &Args) -> Result<()> {
    let cluster =
        LocalCluster::start(args.cairn.clone().map_or_else(crate::cairn_binary, Ok)?, args.cluster.clone())?;
    let numbers: Vec<usize> = (0..args.hosts).collect();
    let hosts = parallel::map(&numbers, cores(), |number| cluster.host(&format!("host{number}")))?;
    let options: Vec<&str> = args.options.iter().map(String::as_str).collect();
    let (mut ratios, mut seconds) = (Vec::new(), Vec::new());
    for run in 0..args.runs {
        let content = cluster.path(&format!("content{run}"));
        (0..args.mebibytes).try_for_each(|file| {
            write(&content.join(file.to_string()), &noise(fastrand::u64(..), 1 << 20))
        })?;
        let began = Instant::now();
        let reports = parallel::map(&hosts, hosts.len(), |host| {
            let finished = host.start_backup(&content, &options)?.wait()?.ok()?;
            // With `-- --log-level info`, this says why a host stopped waiting.
            eprint!("{}", finished.stderr);
            finished.json()
        })?;
        seconds.push(began.elapsed().as_secs_f64());
        let uploaded: u64 = reports.iter().filter_map(|report| report["bytes_new"].as_u64()).sum();
        ratios.push(uploaded as f64 / (args.mebibytes << 20) as f64);
        let made: Vec<_> = hosts.iter().zip(&reports).collect();
        parallel::map(&made, cores(), |(host, report)| {
            host.expect_restores(report["snapshot"].as_str().unwrap_or_default(), &content)
        })?;
    }
    println!("{} s, uploaded over ideal {}", crate::spread(&seconds), crate::spread(&ratios));
    Ok(())
}
