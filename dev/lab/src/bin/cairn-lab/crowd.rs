//! Many hosts of three sizes back up or restore at once, in a cluster that is running.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result};
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, Process},
    parallel::{self, cores},
};
use serde::Serialize;

use crate::percentile;

/// For the smaller half of the hosts, the next 45% and the largest 5%: their new bytes, as a share of the mean.
const SIZES: [f64; 3] = [0.25, 1.2, 6.7];
const FILE_BYTES: usize = 4 << 20;

#[derive(Clone, clap::Args)]
pub struct Shape {
    #[arg(long, default_value_t = 120)]
    pub hosts: usize,
    /// How many run at once
    #[arg(long, default_value_t = 40)]
    pub at_once: usize,
    /// The mean host's new content, which doesn't compress
    #[arg(long, default_value_t = 6.0)]
    pub mebibytes: f64,
    /// Content that each host has too, and that is stored already
    #[arg(long, default_value_t = 4)]
    pub shared_mebibytes: usize,
    /// Other content that was stored with that, so that lookups read many blocks of the index
    #[arg(long, default_value_t = 256)]
    pub stored_mebibytes: usize,
}

#[derive(clap::Args)]
pub struct Args {
    /// The admin's credential
    #[arg(long)]
    config: PathBuf,
    /// What the hosts' names begin with. Give each machine and each run another
    #[arg(long)]
    name: String,
    #[command(flatten)]
    shape: Shape,
    /// The Unix time at which to start. Give every machine the same
    #[arg(long)]
    start_at: u64,
    /// Back up beforehand, and time the restores
    #[arg(long)]
    restore: bool,
    /// How long after the start the backups are checked. Every machine should be done by then, or the checks slow it
    #[arg(long, default_value = "1m")]
    check_after: humantime::Duration,
    /// The cairn binary [default: the one beside this program]
    #[arg(long)]
    cairn: Option<PathBuf>,
}

/// Prints each host's run as a line of JSON, and then the summary.
pub fn run(args: &Args) -> Result<()> {
    let (scratch, binary) = (tempfile::tempdir()?, args.cairn.clone().map_or_else(crate::cairn_binary, Ok)?);
    let admin = Client::new(&binary, &args.config, scratch.path());
    let crowd = Crowd::gather(&admin, &args.name, &args.shape)?;
    if args.restore {
        crowd.back_up()?;
    }
    let start = SystemTime::UNIX_EPOCH + Duration::from_secs(args.start_at);
    std::thread::sleep(start.duration_since(SystemTime::now()).context("this machine missed the start")?);
    let runs = if args.restore { crowd.restore()? } else { crowd.back_up()? };
    runs.iter().try_for_each(|run| serde_json::to_string(run).map(|line| println!("{line}")))?;
    println!("{}", summary(&runs));
    if !args.restore {
        std::thread::sleep((start + *args.check_after).duration_since(SystemTime::now()).unwrap_or_default());
        crowd.restore()?;
    }
    Ok(())
}

pub struct Crowd {
    hosts: Vec<Host>,
    shared: PathBuf,
    at_once: usize,
}

struct Host {
    client: Client,
    size: usize,
    source: PathBuf,
    bytes: usize,
}

/// One backup or restore. Its times are seconds from the start of the first.
#[derive(Serialize)]
pub struct Run {
    size: usize,
    bytes: usize,
    began: f64,
    ended: f64,
    cpu: f64,
    retries: u64,
}

impl Crowd {
    /// Enrols the hosts, makes their files, and stores what they share.
    pub fn gather(admin: &Client, name: &str, shape: &Shape) -> Result<Self> {
        let first = admin.scratch.join("first");
        let (shared, other) = (first.join("shared"), first.join("other"));
        fill(&other, 1 << 31, shape.stored_mebibytes << 20)?;
        fill(&shared, 0, shape.shared_mebibytes << 20)?;
        admin.add_host(&format!("{name}-first"))?.backup(&first)?;
        std::fs::remove_dir_all(other)?;
        let hosts = parallel::map(&Vec::from_iter(0..shape.hosts), cores(), |&number| {
            let (name, size) = (format!("{name}-{number}"), if number % 20 == 1 { 2 } else { number % 2 });
            let source = admin.scratch.join("sources").join(&name);
            let bytes = (shape.mebibytes * SIZES[size] * f64::from(1 << 20)) as usize;
            fill(&source, fastrand::u64(1 << 32..1 << 63), bytes)?;
            Ok(Host { client: admin.add_host(&name)?, size, source, bytes })
        })?;
        Ok(Self { hosts, shared, at_once: shape.at_once })
    }

    pub fn back_up(&self) -> Result<Vec<Run>> {
        self.time(|host| {
            let mut backup = host.client.command(&["backup", "--json"]);
            let finished = Process::run(backup.args([&self.shared, &host.source]))?.ok()?;
            Ok((finished.cpu, finished.json()?["retries"].as_u64().unwrap_or(0)))
        })
    }

    /// Fails unless every host gets its own files back, from an empty cache.
    pub fn restore(&self) -> Result<Vec<Run>> {
        self.time(|host| {
            let folder = tempfile::tempdir_in(&host.client.scratch)?;
            let (restored, finished) = host.client.restore("latest", &host.source, folder.path())?;
            let shared = folder.path().join("target").join(self.shared.strip_prefix("/")?);
            for (expected, actual) in [(&host.source, restored), (&self.shared, shared)] {
                Process::run(std::process::Command::new("diff").arg("-rq").args([expected, &actual]))?
                    .ok()?;
            }
            Ok((finished.cpu, 0))
        })
    }

    fn time(&self, job: impl Fn(&Host) -> Result<(Duration, u64)> + Sync) -> Result<Vec<Run>> {
        let start = Instant::now();
        parallel::map(&self.hosts, self.at_once, |host| {
            let began = start.elapsed().as_secs_f64();
            let (cpu, retries) = job(host)?;
            let (ended, cpu) = (start.elapsed().as_secs_f64(), cpu.as_secs_f64());
            Ok(Run { size: host.size, bytes: host.bytes, began, ended, cpu, retries })
        })
    }
}

fn fill(folder: &Path, seed: u64, bytes: usize) -> Result<()> {
    std::fs::create_dir_all(folder)?;
    (0..bytes).step_by(FILE_BYTES).try_for_each(|start| {
        write(&folder.join(start.to_string()), &noise(seed + start as u64, FILE_BYTES.min(bytes - start)))
    })
}

pub fn summary(runs: &[Run]) -> String {
    let window = percentile(runs.iter().map(|run| run.ended), 1.0);
    let megabytes = runs.iter().map(|run| run.bytes as f64 / 1e6).sum::<f64>();
    let p99 = [0, 1, 2].map(|size| {
        percentile(runs.iter().filter(|run| run.size == size).map(|run| run.ended - run.began), 0.99)
    });
    let retries: u64 = runs.iter().map(|run| run.retries).sum();
    format!("{window:.1} s, {:.0} MB/s, p99 by size {p99:.1?} s, {retries} sent again", megabytes / window)
}
