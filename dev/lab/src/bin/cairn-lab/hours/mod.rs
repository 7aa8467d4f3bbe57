//! The whole hourly window: servers and guests back up into an aged store, beside expiry, collection, a disk's rebuild
//! and customers' restores. In the last hour, half of the fleet is restored. `docs/testing.md` explains the figures.

mod calendar;
mod digest;
mod fleet;
mod floor;
mod hypervisor;
mod ideal;
mod machine;
mod report;
mod restore;
mod running;
mod server;
mod shape;
mod states;
mod store;
mod table;
mod volume;
pub mod wide;
mod window;

use std::{
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use cairn_lab::harness::ClusterSpec;

pub use self::calendar::{DAY, GUESTS_EVERY, is_kept};
use self::{
    calendar::Calendar,
    fleet::Fleet,
    ideal::Ideal,
    shape::Shape,
    store::{Fault, Store},
};

const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

#[derive(clap::Args)]
pub struct Args {
    /// The program to measure [default: the one beside this]
    #[arg(long)]
    cairn: Option<PathBuf>,
    #[command(flatten)]
    shape: Shape,
    /// The simulated days before the measured windows
    #[arg(long, default_value_t = 2)]
    days: u64,
    /// The least number of measured windows. The jobs of the second are spread over the hour, and the fourth has the update
    #[arg(long, default_value_t = 4)]
    windows: u64,
    /// Each adds four windows, of which the last has another update, and this loss at its peak
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// How many accounts, and how many guests, customers restore in each measured window
    #[arg(long, default_value_t = 1)]
    restores: usize,
    #[command(flatten)]
    cluster: ClusterSpec,
    /// Modelled spinning disks for each node. They need root, and only they count syncs and the heads' time
    #[arg(long, default_value_t = 0)]
    disks: usize,
    #[arg(long, default_value_t = 4)]
    disk_gibibytes: u64,
    /// How many times as long as real ones they take
    #[arg(long, default_value_t = 1)]
    slowdown: u32,
    /// Where to put the store [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Where to put the hosts' files, caches and restores. It must be open to all, and not on a tmpfs [default: --dir]
    #[arg(long)]
    fleet_dir: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<()> {
    ensure!(args.shape.machines() >= 2, "a fleet needs two machines or more");
    let dir = args.dir.clone().unwrap_or_else(std::env::temp_dir).canonicalize().context("--dir")?;
    let files = fleet_folder(args.fleet_dir.as_ref().unwrap_or(&dir))?;
    let calendar = Calendar::new(args.days, args.windows, &args.faults);
    let mut store = Store::start(args, &dir)?;
    let mut fleet = Fleet::new(&args.shape, store.admin(), files.path(), (0, 1))?;
    let (ideal, mut windows, mut usual_seconds) = (Ideal::default(), Vec::new(), 0.0);
    for hour in calendar.hours() {
        let context = || format!("in hour {}", hour.number);
        fleet.advance(&hour, &ideal).with_context(context)?;
        if hour.is_measured {
            let figures = window::measure(&mut store, &mut fleet, &hour, args.restores, usual_seconds);
            let figures = figures.with_context(context)?;
            println!("\n## Hour {} {}\n", hour.number, figures.occasion());
            table::print(&figures.runs, store.disks_rate(), &[]);
            usual_seconds = crate::percentile(figures.runs.iter().map(|it| it.seconds), 0.5);
            windows.push(figures);
            continue;
        }
        fleet.back_up(&hour).with_context(context)?;
        if hour.number.is_multiple_of(DAY) {
            let seconds = store.expire(&fleet.take_expired(hour.number)).with_context(context)?.seconds;
            eprintln!("day {}: collection took {seconds:.2} s", hour.number / DAY);
        }
    }
    report::summarise(&windows, store.bytes_before_parity()?, ideal.bytes());
    Ok(())
}

/// Makes a folder in which the hosts' files are treated as a real server's would be.
fn fleet_folder(parent: &Path) -> Result<tempfile::TempDir> {
    let files = tempfile::tempdir_in(parent.canonicalize()?)?;
    ensure!(
        rustix::fs::statfs(files.path())?.f_type != TMPFS_MAGIC,
        "every backup of a tmpfs reads all its files; give a --fleet-dir on ext4, XFS or Btrfs"
    );
    for folder in files.path().ancestors() {
        ensure!(
            folder.metadata()?.mode() & 0o005 == 0o005,
            "hosts don't share small files below {}, which is closed; give a --fleet-dir that all may read",
            folder.display()
        );
    }
    Ok(files)
}
