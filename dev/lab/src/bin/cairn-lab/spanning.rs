//! What a collection costs the backups that it interrupts.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use cairn_lab::{
    fleet::Fleet,
    harness::{ClusterSpec, LocalCluster, Process},
    parallel::{self, cores},
};
use serde_json::{Value, json};

use crate::{cairn_binary, percentile};

const NIGHTS: u64 = 6;
/// New hosts limit their upload to this much for each file, so that all take about as long.
const LIMIT_BYTES_PER_FILE: usize = 1500;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterSpec,
    /// Half have a history, most of which expires. The others make their first backups during the collection
    #[arg(long, default_value_t = 40)]
    hosts: usize,
    /// The mean number of files on a host; each brings about 14 KB
    #[arg(long, default_value_t = 600)]
    files: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Another build of cairn to measure
    #[arg(long)]
    binary: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let cluster = LocalCluster::start(args.binary.map_or_else(cairn_binary, Ok)?, args.cluster)?;
    let hosts =
        Fleet { root: cluster.path("fleet"), seed: args.seed, hosts: args.hosts, mean_files: args.files }
            .hosts();
    let (old, new) = hosts.split_at(hosts.len() / 2);
    let mut snapshots = Vec::new();
    for night in 0..NIGHTS {
        parallel::map(&hosts, cores(), |host| host.advance(night))?;
        snapshots.extend(parallel::map(old, cores(), |host| cluster.host(&host.name)?.snapshot(&host.path))?);
    }
    Process::run(cluster.admin().command(&["forget"]).args(&snapshots[..snapshots.len() - old.len()]))?
        .ok()?;

    let (backups, gc) = std::thread::scope(|scope| {
        let gc = scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(2));
            cluster.admin().run(&["gc", "--json"])?.ok()
        });
        let backups = parallel::map(new, new.len(), |host| {
            let limit = (host.files * LIMIT_BYTES_PER_FILE).to_string();
            cluster.host(&host.name)?.start_backup(&host.path, &["--limit-upload", &limit])?.wait()?.ok()
        });
        (backups, gc.join().expect("the collection panicked"))
    });
    let (backups, gc) = (backups?, gc?);
    let reports = backups.iter().map(|backup| backup.json()).collect::<Result<Vec<Value>>>()?;
    for (host, report) in new.iter().zip(&reports) {
        cluster
            .host(&host.name)?
            .expect_restores(report["snapshot"].as_str().unwrap_or_default(), &host.path)?;
    }
    let total = |name: &str| reports.iter().filter_map(|report| report[name].as_f64()).sum::<f64>();
    let figures = json!({
        "backups": backups.len(),
        "backups_retried": reports.iter().filter(|report| report["retries"] != 0).count(),
        "source_read_times": total("bytes_read") / total("bytes_total"),
        "bytes_sent": total("bytes_sent"),
        "client_cpu_seconds": backups.iter().map(|backup| backup.cpu.as_secs_f64()).sum::<f64>(),
        "median_backup_seconds": percentile(backups.iter().map(|backup| backup.elapsed.as_secs_f64()), 0.5),
        "gc_seconds": gc.elapsed.as_secs_f64(),
        "gc": gc.json()?,
    });
    println!("{figures}");
    Ok(())
}
