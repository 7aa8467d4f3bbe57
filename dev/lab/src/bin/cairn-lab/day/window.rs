//! One machine's share of a night's window: real backups of a real fleet, which must then restore.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use cairn_lab::{
    fleet::{Fleet, Host},
    harness::{Client, Finished},
    parallel,
};
use serde_json::{Value, json};

/// One host in this many also backs up a stream, which can't be read twice.
const HOSTS_A_DUMP: usize = 10;
const DUMP: &str = "var/lib/data.db";

#[derive(clap::Args)]
pub struct Hosts {
    /// In all parts together
    #[arg(long, default_value_t = 2000)]
    pub hosts: usize,
    /// The mean number of files on a host. Each brings about 14 KB
    #[arg(long, default_value_t = 100)]
    pub files: usize,
    /// Backups at the same time, in each part
    #[arg(long, default_value_t = 6)]
    pub at_once: usize,
}

#[derive(clap::Args)]
pub struct Args {
    /// The admin's credential of each store. The stores take turns at the same night
    #[arg(long, required = true, value_delimiter = ',')]
    config: Vec<PathBuf>,
    /// Holds the hosts' files and caches from night to night
    #[arg(long)]
    dir: PathBuf,
    /// Nights must follow in order, from 0
    #[arg(long)]
    night: u64,
    /// The Unix time at which each store's window begins. Give every part the same
    #[arg(long, value_delimiter = ',')]
    start_at: Vec<u64>,
    #[arg(long, value_parser = crate::index::parse_part, default_value = "0/1", value_name = "I/OF")]
    part: (u64, u64),
    #[command(flatten)]
    hosts: Hosts,
}

pub fn run(args: &Args) -> Result<()> {
    let hosts = args.hosts.advance(&args.dir, args.part, args.night)?;
    let mut windows = Vec::new();
    for (turn, config) in args.config.iter().enumerate() {
        let scratch = args.dir.join(config.file_stem().context("a credential is a file")?);
        let window = Window::prepare(&Client::new(&crate::cairn_binary()?, config, &scratch), &hosts)?;
        if let Some(&start) = args.start_at.get(turn) {
            let start = SystemTime::UNIX_EPOCH + Duration::from_secs(start);
            std::thread::sleep(
                start.duration_since(SystemTime::now()).context("this part missed its start")?,
            );
        }
        windows.push((config, window.play(args.hosts.at_once)?));
    }
    // Restores wait for slower parts, or they would slow those further.
    std::thread::sleep(Duration::from_secs(if args.start_at.is_empty() { 0 } else { 3 }));
    for (config, played) in windows {
        let mut figures = played.verify(args.hosts.at_once)?;
        (figures["store"], figures["night"]) = (json!(config), json!(args.night));
        println!("{figures}");
    }
    Ok(())
}

impl Hosts {
    /// Makes the night's changes on this part's hosts.
    pub fn advance(&self, dir: &Path, (part, of): (u64, u64), night: u64) -> Result<Vec<Host>> {
        let fleet = Fleet { root: dir.join("fleet"), seed: 1, hosts: self.hosts, mean_files: self.files };
        let hosts = Vec::from_iter(fleet.hosts().into_iter().skip(part as usize).step_by(of as usize));
        parallel::map(&hosts, parallel::cores(), |host| host.advance(night))?;
        Ok(hosts)
    }
}

struct Job {
    client: Client,
    path: PathBuf,
    is_dump: bool,
}

pub struct Window(Vec<Job>);

pub struct Played {
    elapsed: Duration,
    backups: Vec<(Job, Finished)>,
}

impl Window {
    pub fn prepare(admin: &Client, hosts: &[Host]) -> Result<Self> {
        let clients = parallel::map(hosts, parallel::cores(), |host| admin.add_host(&host.name))?;
        let mut jobs = Vec::new();
        for (number, (host, client)) in hosts.iter().zip(clients).enumerate() {
            if number % HOSTS_A_DUMP == 0 {
                jobs.push(Job { client: client.clone(), path: host.path.join(DUMP), is_dump: true });
            }
            jobs.push(Job { client, path: host.path.clone(), is_dump: false });
        }
        Ok(Self(jobs))
    }

    pub fn play(self, at_once: usize) -> Result<Played> {
        let began = Instant::now();
        let finished = parallel::map(&self.0, at_once, |Job { client, path, is_dump }| {
            let path = &path.to_string_lossy();
            let source = if *is_dump {
                &["--job=dump", "--stdin-from-command", "--", "cat", path][..]
            } else {
                &[&**path]
            };
            client.run(&[&["backup", "--json"], source].concat())?.ok()
        })?;
        Ok(Played { elapsed: began.elapsed(), backups: self.0.into_iter().zip(finished).collect() })
    }
}

impl Played {
    /// Restores every backup from an empty cache, and then gives the window's figures.
    pub fn verify(self, at_once: usize) -> Result<Value> {
        let reports = parallel::map(&self.backups, at_once, |(job, finished)| {
            let report = finished.json()?;
            let snapshot = report["snapshot"].as_str().context("the backup named no snapshot")?;
            if job.is_dump {
                let dumped = job.client.command(&["dump", snapshot, "/stdin"]).output()?;
                ensure!(dumped.stdout == std::fs::read(&job.path)?, "the dump in {snapshot} is wrong");
            } else {
                job.client.expect_restores(snapshot, &job.path)?;
            }
            Ok(report)
        })?;
        let total = |field: &str| reports.iter().filter_map(|report| report[field].as_u64()).sum::<u64>();
        let seconds =
            |of: fn(&Finished) -> Duration| self.backups.iter().map(move |it| of(&it.1).as_secs_f64());
        Ok(json!({
            "seconds": self.elapsed.as_secs_f64(),
            "backups": reports.len(),
            "backup_seconds": seconds(|it| it.elapsed).sum::<f64>(),
            "longest_seconds": seconds(|it| it.elapsed).fold(0.0, f64::max),
            "cpu_seconds": seconds(|it| it.cpu).sum::<f64>(),
            "bytes_read": total("bytes_read"),
            "bytes_sent": total("bytes_sent"),
        }))
    }
}
