//! The whole check on one machine.

pub mod cluster;
mod faults;
mod relay;

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result};

use self::cluster::{Cluster, Shape};
use crate::{
    check,
    load::{self, Keeper, KeeperOptions, Places, both, each_at_once},
    record::Recorder,
};

#[derive(clap::Args)]
pub struct Options {
    /// The binary under test
    #[arg(long, default_value = "target/release/cairn")]
    cairn: PathBuf,
    /// A new folder for the cluster, its logs and the records. By default a temporary one
    #[arg(long)]
    dir: Option<PathBuf>,
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// With six, a fault narrows the code. With more, large backups are spread over several groups
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(6..))]
    nodes: u8,
    /// The nodes are dealt to this many failure domains
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..))]
    racks: u8,
    /// Each node's folders for shards. With none, shards lie beside the ledger
    #[arg(long, default_value_t = 3)]
    disks: usize,
    #[arg(long, default_value_t = 12)]
    hosts: usize,
    /// With a short one, frozen backups are evicted. With a long one, they outlast several faults
    #[arg(long, default_value = "4s")]
    lease: String,
    /// Passes though some claims that take a rare draw were never tested. A broken claim still fails the run
    #[arg(long)]
    short: bool,
    /// Ends by removing more shards than the code bears, so the check must fail
    #[arg(long)]
    plant_loss: bool,
    /// Repeats a run's draws. Its timing differs, so the two runs soon drift apart
    #[arg(long)]
    seed: Option<u64>,
}

pub fn run(options: &Options) -> Result<bool> {
    let seed = options.seed.unwrap_or_else(|| fastrand::u64(..));
    fastrand::seed(seed);
    let outcome = play(options);
    if !matches!(outcome, Ok(true)) {
        println!("the run had --seed {seed}");
    }
    outcome
}

fn play(options: &Options) -> Result<bool> {
    let temporary = tempfile::tempdir()?;
    let dir = options.dir.clone().unwrap_or_else(|| temporary.path().join("audit"));
    fs::create_dir(&dir).with_context(|| format!("can't make {dir:?}; name a new folder"))?;
    let shape = Shape { nodes: options.nodes.into(), racks: options.racks.into(), disks: options.disks };
    let mut cluster = Cluster::create(&options.cairn, &dir.join("cluster"), shape, &options.lease)?;
    let places = Places {
        cairn: options.cairn.clone(),
        records: dir.join("records"),
        work: dir.join("work"),
        caches: dir.join("caches"),
    };
    let hosts =
        (0..options.hosts).map(|host| cluster.enrol(&format!("host{host}"))).collect::<Result<Vec<_>>>()?;
    let keeper =
        KeeperOptions { places: places.clone(), admin: cluster.admin(), host: cluster.enrol("keeper")? };
    let (keeper, recorder) = (Keeper::new(&keeper)?, Recorder::open(&places.records, "faults")?);
    let loners: [(_, load::Part); 4] = [
        (cluster.enrol("stairs")?, load::stairs::run),
        (cluster.enrol("rewinds")?, load::rewinds::run),
        (cluster.enrol("seeding")?, load::seeding::run),
        (cluster.enrol("guest")?, load::guest::run),
    ];
    let databases = [cluster.enrol("nights0")?, cluster.enrol("nights1")?];
    let others = || {
        both(
            || {
                each_at_once(&loners, |(credential, part)| part(&places, credential, options.duration))
                    .map(drop)
            },
            || load::nights::run(&places, &databases, options.duration),
        )
    };
    let fleet = || both(|| load::hosts(&places, &hosts, 1, options.duration), others);
    both(
        || faults::inject(&mut cluster, &recorder, options.duration),
        || both(|| keeper.run(options.duration), fleet),
    )?;
    faults::rot_two(&mut cluster, &recorder)?;
    if options.plant_loss {
        keeper.back_up_a_full_pack()?;
        faults::plant_loss(&mut cluster)?;
    }
    keeper.close()?;
    check::run(&[places.records], options.short)
}
