//! The one process that starts each window, has the cluster expire and collect beside it, and adds up the parts' figures.

use std::{path::PathBuf, thread::sleep, time::SystemTime};

use anyhow::Result;
use cairn_lab::harness::Client;

use super::{Afterwards, Occasion, Schedule, meeting::Parts};
use crate::hours::{
    report::{Restores, Run},
    store::seconds_until_healthy,
    table,
};

#[derive(clap::Args)]
pub struct Args {
    /// The admin's credential
    #[arg(long)]
    config: PathBuf,
    /// The fleet's parts and the nodes together
    #[arg(long)]
    parts: usize,
    #[command(flatten)]
    schedule: Schedule,
    /// How many snapshots each planted job has. Each window leaves every job one fewer, down to two
    #[arg(long, default_value_t = 0)]
    snapshots: u64,
    /// How long before its start a window with a fault is announced
    #[arg(long, default_value = "0s")]
    notice: humantime::Duration,
}

pub fn run(args: &Args) -> Result<()> {
    let (scratch, program) = (tempfile::tempdir()?, args.schedule.program(0)?);
    let admin = Client::new(&program, &args.config, scratch.path());
    let mut parts = Parts::accept(&args.schedule.meet_at, args.parts)?;
    for (hour, occasion) in args.schedule.hours() {
        parts.gather::<()>()?;
        seconds_until_healthy(&admin)?;
        // The cluster then expires and collects all the time, where a real one would once a day.
        let kept = format!("--keep-last={}", args.snapshots.saturating_sub(hour.number).max(2));
        admin.json(&["policy", "set", &kept, "--daily-floor=0", "--collect-every=9s", "--grace=0s"])?;
        parts.release()?;
        parts.gather::<()>()?;
        let notice = if occasion == Occasion::Fault { *args.notice } else { Default::default() };
        let start = (SystemTime::UNIX_EPOCH.elapsed()? + notice).as_secs_f64();
        let program = args.schedule.program(hour.number)?;
        println!("\n## Hour {} ({occasion:?}, {}) begins at {start:.1}\n", hour.number, program.display());
        sleep(notice);
        parts.release()?;
        let runs = Vec::from_iter(parts.gather::<Vec<Run>>()?.into_iter().flatten());
        parts.release()?;
        let figures = parts.gather::<Afterwards>()?;
        parts.release()?;
        let disks_rate = Some(figures.iter().map(|it| it.disks_rate).sum()).filter(|&rate| rate > 0.0);
        table::print(&runs, disks_rate, &Vec::from_iter(figures.iter().map(|it| it.work.clone())));
        println!();
        for (kind, what) in ["accounts", "guests", "half of the fleet"].into_iter().enumerate() {
            Restores::sum(figures.iter().map(|it| &it.restores[kind])).print(what);
        }
        parts.gather::<()>()?;
        parts.release()?;
        println!("all backups of hour {} restored equal", hour.number);
    }
    Ok(())
}
