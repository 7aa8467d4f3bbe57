//! Disasters and upgrades, each staged on a cluster of its own. A drill does what the guides tell an operator to do,
//! and fails at the first thing that goes otherwise than they say.

mod erasure;
mod guards;
mod ledger_log;
mod limits;
mod losses;
mod mirror;
mod recovery;
mod rollback;
mod scene;
mod upgrade;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::ValueEnum;
use parking_lot::Mutex;

use crate::load::each_at_once;

#[derive(clap::Args)]
pub struct Options {
    /// The binary under test
    #[arg(long, default_value = "target/release/cairn")]
    cairn: PathBuf,
    /// The binary of an earlier release, which the upgrade starts from
    #[arg(long)]
    earlier: Option<PathBuf>,
    /// How many drills run at once
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    at_once: u8,
    /// By default all, and the upgrade only with --earlier
    drills: Vec<Drill>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Drill {
    /// The disks of the leader and another node go back in time. The others remember, so nothing may be lost
    TwoOldDisks,
    /// Every disk goes back. The milestones beside them prove it, so the ledger must halt
    EveryDiskOld,
    /// Every machine goes back. Nothing proves it, and the admin recovers as the guide says
    EveryMachineOld,
    /// The admin does so only once a host is refused, whose cache names packs with numbers that were given out again
    EveryMachineOldUnnoticed,
    /// As many disks, nodes or racks lose their shards as `status` has just said can be borne
    Margins,
    /// A serving node loses its volumes, or gets an old copy of its disk. Once healthy, two others lose their shards
    ChangedDisks,
    /// The code is changed twice. Each time all nodes are killed, and later as many lose shards as it bears
    Recoded,
    /// Backups run while one rack is down, and another rack is destroyed once the cluster is healthy again
    RackLost,
    /// More machines die than the code bears, and are drained
    MachinesGone,
    /// Three of seven nodes, with most voters, must confirm nothing. The other four are recovered, and then all merge
    Minority,
    /// One node more than the code bears loses its shards, a collection runs, and then one of those disks turns up
    DiskReturns,
    /// The store is filled until backups are refused, all nodes are killed, and collection must find a way out
    FullStore,
    /// Most voters lose their ledger, and `recover` is killed again and again, each time a little later
    InterruptedRecovery,
    /// Forgotten snapshots come back after collections and kills, and `undelete` races with collection
    Undelete,
    /// Under a lock, the admin collects, purges, shortens the lock and recovers, and every snapshot comes back
    Lock,
    /// Held snapshots outlast `forget`, the policy, purges, kills and a recovery
    Holds,
    /// Each role keeps to its limits, and a revoked operator is refused, also after kills and a recovery
    Operators,
    /// All nodes are killed during pushes that copy and delete, and the mirror is read while they are down
    Mirror,
    /// Customers are erased beside backups and collection, under kills. Their chunks go, and the others' files stay
    Erasure,
    /// The nodes are upgraded in a random order and killed as they start, while hosts back up
    Upgrade,
}

pub fn run(options: &Options) -> Result<bool> {
    let mut drills = options.drills.clone();
    if drills.is_empty() {
        drills.extend(Drill::value_variants());
        drills.retain(|&drill| drill != Drill::Upgrade || options.earlier.is_some());
    }
    let queue = Mutex::new(drills.into_iter());
    let next = || queue.lock().next();
    let play = |_| {
        let mut passed = true;
        while let Some(drill) = next() {
            let dir = tempfile::tempdir()?;
            match stage(drill, options, dir.path()) {
                Ok(()) => println!("{drill:?}: as documented"),
                Err(error) => {
                    println!("{drill:?}: {error:#}; see {:?}", dir.keep());
                    passed = false;
                }
            }
        }
        Ok(passed)
    };
    let passed = each_at_once(0..options.at_once, play)?.into_iter().all(|passed| passed);
    println!("{}", if passed { "PASSED" } else { "FAILED" });
    Ok(passed)
}

fn stage(drill: Drill, Options { cairn, earlier, .. }: &Options, dir: &Path) -> Result<()> {
    match drill {
        Drill::TwoOldDisks => rollback::two_disks(cairn, dir),
        Drill::EveryDiskOld => rollback::every_disk(cairn, dir),
        Drill::EveryMachineOld => rollback::every_machine(cairn, dir, true),
        Drill::EveryMachineOldUnnoticed => rollback::every_machine(cairn, dir, false),
        Drill::Margins => losses::margins(cairn, dir),
        Drill::ChangedDisks => losses::changed_disks(cairn, dir),
        Drill::Recoded => losses::recoded(cairn, dir),
        Drill::RackLost => losses::rack(cairn, dir),
        Drill::MachinesGone => losses::machines(cairn, dir),
        Drill::Minority => limits::minority(cairn, dir),
        Drill::DiskReturns => limits::disk_returns(cairn, dir),
        Drill::FullStore => limits::full_store(cairn, dir),
        Drill::InterruptedRecovery => recovery::interrupted(cairn, dir),
        Drill::Undelete => guards::undelete(cairn, dir),
        Drill::Lock => guards::lock(cairn, dir),
        Drill::Holds => guards::holds(cairn, dir),
        Drill::Operators => guards::operators(cairn, dir),
        Drill::Mirror => mirror::killed(cairn, dir),
        Drill::Erasure => erasure::killed(cairn, dir),
        Drill::Upgrade => upgrade::run(earlier.as_ref().context("name a binary with --earlier")?, cairn, dir),
    }
}
