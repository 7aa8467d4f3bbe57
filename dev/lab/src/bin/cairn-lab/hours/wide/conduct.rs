//! The one process that starts each window, has the cluster expire and collect beside it, and adds up the parts' figures.

use std::{path::PathBuf, thread::sleep, time::SystemTime};

use anyhow::Result;
use cairn_lab::harness::Client;

use super::{Occasion, Schedule, meeting::Parts};
use crate::hours::report::{Backup, Backups, Restores};

#[derive(clap::Args)]
pub struct Args {
    /// The admin's credential
    #[arg(long)]
    config: PathBuf,
    /// The program to measure [default: the one beside this]
    #[arg(long)]
    cairn: Option<PathBuf>,
    #[arg(long)]
    parts: usize,
    #[command(flatten)]
    schedule: Schedule,
    /// How many snapshots each planted job has. Each window leaves it one fewer
    #[arg(long, default_value_t = 30)]
    snapshots: u64,
    /// How long before its start a window with a fault is announced
    #[arg(long, default_value = "30s")]
    notice: humantime::Duration,
}

pub fn run(args: &Args) -> Result<()> {
    let hours = args.schedule.windows.len() as u64;
    anyhow::ensure!(
        args.snapshots > 2 * hours,
        "expiry would reach the fleet's own snapshots; give fewer --windows"
    );
    let (scratch, program) = (tempfile::tempdir()?, args.cairn.clone().map_or_else(crate::cairn_binary, Ok)?);
    let admin = Client::new(&program, &args.config, scratch.path());
    let mut parts = Parts::accept(&args.schedule.meet_at, args.parts)?;
    for (hour, occasion) in args.schedule.hours() {
        parts.gather::<()>()?;
        if hour.is_measured {
            // The cluster then expires and collects all the time, where a real one would once a day.
            let kept = format!("--keep-last={}", args.snapshots - hour.number);
            admin.json(&["policy", "set", &kept, "--daily-floor=0", "--collect-every=9s", "--grace=0s"])?;
        }
        let notice = if occasion == Occasion::Fault { *args.notice } else { Default::default() };
        let start = (SystemTime::UNIX_EPOCH.elapsed()? + notice).as_secs_f64();
        println!("hour {} ({occasion:?}) begins at {start:.1}", hour.number);
        sleep(notice);
        parts.release()?;
        let backups = Vec::from_iter(parts.gather::<Vec<Backup>>()?.into_iter().flatten());
        parts.release()?;
        println!("{}", serde_json::to_string(&Backups::of(&backups))?);
        let restores = parts.gather::<[Restores; 3]>()?;
        parts.release()?;
        for (kind, what) in ["accounts", "guests", "half of the fleet"].into_iter().enumerate() {
            Restores::sum(restores.iter().map(|it| &it[kind])).print(what);
        }
        println!("all {} backups of hour {} restored equal", backups.len(), hour.number);
    }
    Ok(())
}
