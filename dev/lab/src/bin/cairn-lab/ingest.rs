//! One client's part in filling a cluster as fast as it will go.

use std::{
    fs::File,
    io::Write,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use cairn_lab::{fleet::noise, harness::Client};

#[derive(clap::Args)]
pub struct Args {
    /// The admin's credential
    #[arg(long)]
    config: PathBuf,
    /// This client's host name
    #[arg(long)]
    host: String,
    /// New bytes in each backup. They don't compress
    #[arg(long, default_value_t = 400)]
    mebibytes: usize,
    /// The Unix times at which to start a backup. Give every client the same
    #[arg(long, value_delimiter = ',', required = true)]
    start_at: Vec<u64>,
    /// Binaries that take turns at the backups [default: the one beside this program]
    #[arg(long, value_delimiter = ',')]
    cairn: Vec<PathBuf>,
}

pub fn run(args: &Args) -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let host = Client::new(&crate::cairn_binary()?, &args.config, scratch.path()).add_host(&args.host)?;
    let sources: Vec<PathBuf> =
        args.start_at.iter().map(|start| scratch.path().join(start.to_string())).collect();
    for source in &sources {
        let mut file = File::create(source)?;
        (0..args.mebibytes).try_for_each(|_| file.write_all(&noise(fastrand::u64(..), 1 << 20)))?;
    }
    let mut reports = Vec::new();
    let mut binaries = args.cairn.iter().cycle();
    for (source, &start) in sources.iter().zip(&args.start_at) {
        let start_time = SystemTime::UNIX_EPOCH + Duration::from_secs(start);
        std::thread::sleep(
            start_time.duration_since(SystemTime::now()).context("this client missed a start")?,
        );
        let binary = binaries.next().unwrap_or(&host.binary).clone();
        let mut report = Client { binary, ..host.clone() }.backup(source)?;
        (report["start"], report["seconds"]) = (start.into(), start_time.elapsed()?.as_secs_f64().into());
        reports.push(report);
    }
    // Restores wait for slower clients, or they would slow those further.
    std::thread::sleep(Duration::from_secs(5));
    for (source, report) in sources.iter().zip(reports) {
        host.expect_restores(report["snapshot"].as_str().unwrap_or_default(), source)?;
        println!("{report}");
    }
    Ok(())
}
