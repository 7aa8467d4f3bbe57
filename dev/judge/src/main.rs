//! Judges and measures the sources of changes on a volume that the caller has made, on the running kernel.

mod backups;
mod costs;

use std::{path::PathBuf, process::ExitCode, time::Duration};

use cairn_changes::{Source, Sources};
use cairn_judge::{Job, Tree, Watcher, judge};
use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Change files in every way, and print what the source has missed
    Ways(Ways),
    /// Run `cairn` through hours of changes and faults, and compare its snapshots with full readings
    Backups(backups::Args),
    /// Time scans of a volume, each after dropping its device's cached pages
    Scan(costs::Scan),
    /// Measure what the journal adds to a mail load and a database load
    Load(costs::Load),
}

#[derive(clap::Args)]
struct Ways {
    /// An empty folder on a scratch volume of ext4, XFS or Btrfs
    folder: PathBuf,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How often each way is tried
    #[arg(long, default_value_t = 1)]
    times: usize,
    /// Judge the journal, with a service of its own, in place of the scan
    #[arg(long)]
    journal: bool,
    /// Judge the journal of the service that listens here
    #[arg(long, conflicts_with = "journal")]
    socket: Option<PathBuf>,
}

fn main() -> ExitCode {
    let command = Command::parse();
    cairn_rig::keep_mounts_private().expect("it runs as root");
    match command {
        Command::Ways(args) => return ways(args),
        Command::Backups(args) if backups::run(&args) => {}
        Command::Backups(_) => return ExitCode::FAILURE,
        Command::Scan(args) => costs::scan(args),
        Command::Load(args) => costs::load(args),
    }
    ExitCode::SUCCESS
}

fn ways(args: Ways) -> ExitCode {
    let (mut tree, state) =
        (Tree::plant_beneath_overlay(&args.folder, args.seed), tempfile::tempdir().unwrap());
    let watcher = args.journal.then(|| Watcher::start(&[&args.folder]).expect("the kernel has tracefs"));
    let socket = args.socket.or(watcher.as_ref().map(|watcher| watcher.socket.clone()));
    let sources = Sources::new(state.path(), Duration::ZERO).asking(&socket.clone().unwrap_or_default());
    let mut job = Job::new(&sources, &tree.top);
    println!("first: {}", job.back_up());
    let verdict = judge(&mut tree, args.times, || {
        let changes = job.back_up();
        let (said, found) = (changes.to_string(), changes.found);
        found.filter(|(source, _)| (*source == Source::Journal) == socket.is_some()).expect(&said).1
    });
    // A scan checks the journal against all that the rounds have done.
    job.sources = sources.checking_every(Duration::ZERO);
    let miss = job.begin().0.check();
    println!("{} inodes changed, and {} were named", verdict.changed_inodes, verdict.named_inodes);
    println!(
        "without effect: {:?}\nmissed: {:?}\nmissed by a scan's check: {miss:?}",
        verdict.idle(),
        verdict.missed
    );
    if verdict.missed.is_empty() && miss.is_none() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
