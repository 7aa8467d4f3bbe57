//! How much slower a restore gets after many nights of change, expiry and collection.

use std::{collections::VecDeque, path::PathBuf};

use anyhow::{Context, Result};
use cairn_lab::{
    fleet::Fleet,
    harness::{ClusterSpec, LocalCluster, Process},
    manifest::Manifest,
    parallel::{self, cores},
};

use crate::{cairn_binary, spread};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterSpec,
    #[arg(long, default_value_t = 8)]
    hosts: usize,
    /// The mean number of files on a host; each brings about 14 KB
    #[arg(long, default_value_t = 5000)]
    files: usize,
    #[arg(long, default_value_t = 30)]
    nights: u64,
    /// How many snapshots each host keeps
    #[arg(long, default_value_t = 28)]
    keep: usize,
    #[arg(long, default_value_t = 5)]
    repeats: usize,
    /// Where to put the stores [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

/// A second cluster stays as it was on night 0, so that the two restores can take turns.
pub fn run(args: &Args) -> Result<()> {
    let folder = tempfile::tempdir_in(args.dir.clone().unwrap_or_else(std::env::temp_dir))?;
    let start = || LocalCluster::start_in(folder.path(), &cairn_binary()?, args.cluster.clone());
    let (young, aged) = (start()?, start()?);
    let root = folder.path().canonicalize()?.join("fleet");
    let hosts = Fleet { root, seed: fastrand::u64(..), hosts: args.hosts, mean_files: args.files }.hosts();
    let largest = (0..hosts.len()).max_by_key(|&host| hosts[host].files).context("there must be a host")?;
    let source = &hosts[largest];

    let (mut kept, mut subjects) = (VecDeque::new(), Vec::new());
    let (mut sent_bytes, mut collections) = (0, Vec::new());
    for night in 0..=args.nights {
        parallel::map(&hosts, cores(), |host| host.advance(night))?;
        let back_up = |cluster: &LocalCluster| {
            parallel::map(&hosts, cores(), |host| cluster.host(&host.name)?.backup(&host.path))
        };
        if night == 0 {
            subjects.push((&young, back_up(&young)?.swap_remove(largest), Manifest::of(&source.path)?));
        }
        let reports = back_up(&aged)?;
        if night == args.nights {
            subjects.push((&aged, reports[largest].clone(), Manifest::of(&source.path)?));
        }
        sent_bytes += reports.iter().filter_map(|report| report["bytes_sent"].as_u64()).sum::<u64>();
        kept.push_back(reports);
        if let Some(expired) = (kept.len() > args.keep).then(|| kept.pop_front()).flatten() {
            let ids = expired.iter().filter_map(|report| report["snapshot"].as_str());
            Process::run(aged.admin().command(&["forget"]).args(ids))?.ok()?;
        }
        collections.push(aged.admin().json(&["gc", "--grace", "0s"])?);
    }
    let figures = |name| collections.iter().filter_map(move |report| report[name].as_u64());
    println!(
        "backups sent {sent_bytes} bytes and the nodes hold {}; before parity, {} are live and collection copied {}",
        aged.stored_bytes(),
        figures("bytes_live").next_back().unwrap_or(0),
        figures("bytes_copied").sum::<u64>(),
    );
    aged.kill((aged.leader()? + 1) % aged.node_count())?;

    let (mut speeds, mut costs) = ([vec![], vec![]], [vec![], vec![]]);
    for _ in 0..args.repeats {
        for (age, (cluster, report, manifest)) in subjects.iter().enumerate() {
            let (snapshot, bytes) =
                report["snapshot"].as_str().zip(report["bytes_total"].as_f64()).context("no snapshot")?;
            // Kept to the end, since ext4 is slow to create files just after many were removed.
            let (target, cpu) = (tempfile::tempdir_in(folder.path())?.keep(), cluster.cpu());
            let (restored, process) = cluster.host(&source.name)?.restore(snapshot, &source.path, &target)?;
            speeds[age].push(bytes / 1e6 / process.elapsed.as_secs_f64());
            costs[age].push((cluster.cpu() - cpu).as_secs_f64() / (bytes / 1e9));
            manifest.expect_same(&Manifest::of(&restored)?)?;
        }
    }
    for (age, label) in ["night 0".into(), format!("night {}, a node down", args.nights)].iter().enumerate() {
        println!(
            "{label}: {} MB/s, {} processor seconds a GB on the nodes",
            spread(&speeds[age]),
            spread(&costs[age])
        );
    }
    Ok(())
}
