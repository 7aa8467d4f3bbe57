//! An independent check of Cairn's promises. It shares no code with the product: it runs the `cairn` binary's
//! documented commands (`load`), writes down what went in and came back (`record`), and judges that afterwards
//! (`check`). `local` does all three on one machine, under faults. `team` has the further actors of a full run.
//! `drills` stages what is too harsh for that load.

mod check;
mod command;
mod disk;
mod drills;
mod load;
mod local;
mod manifest;
mod outage;
mod record;
mod release;
mod s3;
mod team;

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::Result;
use clap::Parser;

#[derive(Parser)]
#[command(about)]
enum Job {
    /// Runs a cluster, the load, faults and the check on this machine
    Local(local::Options),
    /// Stages disasters and upgrades on this machine, each on a cluster of its own, and follows the guide
    #[command(alias = "rollback")]
    Drills(drills::Options),
    /// Runs every form of `local`, the drills and a planted loss. Needs root
    Release(release::Options),
    /// Acts as some hosts of the fleet. Run it on any number of machines, and again after a crash
    Hosts {
        #[command(flatten)]
        places: load::Places,
        #[arg(long, value_parser = humantime::parse_duration)]
        duration: Duration,
        /// How many of them also back up 50 to 100 MB of new content now and then
        #[arg(long, default_value_t = 1)]
        large: usize,
        /// A credential for each host
        #[arg(required = true)]
        credentials: Vec<PathBuf>,
    },
    /// Acts as a host that puts long files behind ever more tiny ones, and restores each snapshot many times
    Stairs(OneHost),
    /// Acts as a virtual machine that goes back to a snapshot of its memory in mid-backup. Needs x86-64 and ptrace
    Rewinds(OneHost),
    /// Acts as a host whose large database is backed up in several tries, and then patched for many nights
    Seeding(OneHost),
    /// Acts as a hypervisor that backs up a guest's disk by its dirty bitmaps. Needs QEMU's tools
    Guest(OneHost),
    /// Acts as hosts whose large files change in small places, and whose files and folders are renamed
    Nights {
        #[command(flatten)]
        places: load::Places,
        #[arg(long, value_parser = humantime::parse_duration)]
        duration: Duration,
        /// A credential for each host, none of which has another part
        #[arg(required = true)]
        credentials: Vec<PathBuf>,
    },
    /// Restores, expires, collects and crashes backups. Run exactly one, on a cluster that has no policy
    Keeper {
        #[command(flatten)]
        keeper: load::KeeperOptions,
        #[arg(long, value_parser = humantime::parse_duration)]
        duration: Duration,
    },
    /// Once load and faults have ended: restores every snapshot, then FORGETS THEM ALL and collects
    Close(load::KeeperOptions),
    /// DAMAGES all but the ledger in a node's `data` and `disks` folders, and prints how many bytes it changed
    Rot { node: PathBuf },
    /// DESTROYS what is in one of a node's folders for shards, as if the disk were swapped for an empty one
    Swap { disk: PathBuf },
    /// Judges the records in these folders, and exits with 1 if a promise was broken or never tested
    Check {
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
struct OneHost {
    #[command(flatten)]
    places: load::Places,
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The credential of a host that has no other part
    credential: PathBuf,
}

impl OneHost {
    fn act(&self, part: load::Part) -> Result<bool> {
        part(&self.places, &self.credential, self.duration).map(|()| true)
    }
}

fn run(job: Job) -> Result<bool> {
    match job {
        Job::Local(options) => local::run(&options),
        Job::Drills(options) => drills::run(&options),
        Job::Release(options) => release::run(&options),
        Job::Hosts { places, duration, large, credentials } => {
            load::hosts(&places, &credentials, large, duration).map(|()| true)
        }
        Job::Stairs(host) => host.act(load::stairs::run),
        Job::Rewinds(host) => host.act(load::rewinds::run),
        Job::Seeding(host) => host.act(load::seeding::run),
        Job::Guest(host) => host.act(load::guest::run),
        Job::Nights { places, duration, credentials } => {
            load::nights::run(&places, &credentials, duration).map(|()| true)
        }
        Job::Keeper { keeper, duration } => load::Keeper::new(&keeper)?.run(duration).map(|()| true),
        Job::Close(keeper) => load::Keeper::new(&keeper)?.close().map(|()| true),
        Job::Rot { node } => {
            println!("{}", disk::rot_node(&node)?);
            Ok(true)
        }
        Job::Swap { disk } => disk::swap_for_empty(&disk).map(|()| true),
        Job::Check { records } => check::run(&records, check::Demands::default()),
    }
}

fn main() -> ExitCode {
    match run(Job::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
