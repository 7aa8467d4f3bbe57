//! The whole check on one machine.

pub mod cluster;
mod faults;
pub mod machine;
mod relay;
mod sites;
mod upgrade;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use self::faults::Fault;
use self::{
    cluster::{Cluster, Node, Setup, Shape},
    faults::Injector,
};
use crate::{
    check::{self, Demands},
    load::{self, Keeper, KeeperOptions, Places, both, each_at_once},
    record::{Event, Recorder},
    s3,
    team::{self, Team},
};

/// During an upgrade each actor runs for this long, again and again.
const SPELL: Duration = Duration::from_secs(20);
/// A new cluster's ledger is smaller.
const GROWN_STATE_BYTES: u64 = 20_000;

/// An actor, or several of one kind, which run for the time that they are given.
type Player<'a> = &'a (dyn Fn(Duration) -> Result<()> + Sync);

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
    /// Puts the nodes in two sites, adds two to the first and a witness, and has whole sites fail instead of nodes
    #[arg(long, conflicts_with_all = ["racks", "plant_loss", "faults", "earlier"])]
    sites: bool,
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
    /// Adds the slower faults, an actor for each further feature, a mirror in S3 on loopback, and a fill from it. Needs root
    #[arg(long)]
    full: bool,
    /// Makes every kill a power cut. With --full, disks also hang and fill up, and paths are cut. Needs root
    #[arg(long)]
    machines: bool,
    /// Has the nodes split the index, and leave the catalog to the voters, as they do in a large store
    #[arg(long)]
    act_large: bool,
    /// Leaves the hosts' settle time at its five minutes, in place of a second
    #[arg(long)]
    default_settle_time: bool,
    /// Begins with this binary of the release before, and upgrades under load before the --duration starts
    #[arg(long)]
    earlier: Option<PathBuf>,
    /// Draws only these faults of nodes
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Begins with these faults, and goes on past the --duration until it has met each
    #[arg(long, value_delimiter = ',', conflicts_with = "sites")]
    first: Vec<Fault>,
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
    let (temporary, duration) = (tempfile::tempdir()?, options.duration);
    let dir = std::path::absolute(options.dir.clone().unwrap_or_else(|| temporary.path().join("audit")))?;
    let mut cluster = set_up(options, &dir)?;
    let sites = options.sites.then(|| sites::Sites::stretch(&mut cluster)).transpose()?;
    let places = Places {
        cairn: options.cairn.clone(),
        records: dir.join("records"),
        work: dir.join("work"),
        caches: dir.join("caches"),
        default_settle_time: options.default_settle_time,
    };
    // These hosts are the last to be upgraded. The others have the binary under test from the start.
    let late = Places { cairn: dir.join("cairn"), ..places.clone() };
    upgrade::install(&cluster.cairn, &late.cairn)?;
    let hosts =
        (0..options.hosts).map(|host| cluster.enrol(&format!("host{host}"))).collect::<Result<Vec<_>>>()?;
    let keeper =
        KeeperOptions { places: places.clone(), admin: cluster.admin(), host: cluster.enrol("keeper")? };
    let (keeper, recorder) = (Keeper::new(&keeper)?, Recorder::open(&places.records, "faults")?);
    let (stairs, rewinds, seeding) =
        (cluster.enrol("stairs")?, cluster.enrol("rewinds")?, cluster.enrol("seeding")?);
    let databases = [cluster.enrol("nights0")?, cluster.enrol("nights1")?];
    // The two hosts that write most would fill a disk in a full run, in which pushes keep their data for longer.
    let (large, longest) = if options.full { (0, Duration::from_secs(60)) } else { (1, Duration::MAX) };
    let players: [Player; 6] = [
        &|time| keeper.run(time),
        &|time| load::hosts(&late, &hosts, large, time),
        &|time| load::nights::run(&late, &databases, time),
        &|time| load::seeding::run(&late, &seeding, time),
        &|time| load::stairs::run(&places, &stairs, time),
        &|time| load::rewinds::run(&places, &rewinds, time.min(longest)),
    ];
    let team = options.full.then(|| Team {
        places: places.clone(),
        admin: cluster.admin(),
        duration,
        undeleted: Default::default(),
    });
    if options.full {
        // Otherwise the first policy starts a round of the cluster's own, beside which the keeper can't test P3 or P4.
        places.succeed::<serde::de::IgnoredAny>(&cluster.admin(), &["gc"])?;
    }
    let is_any = options.full && options.faults.is_empty();
    let kinds = if is_any { Fault::all(options.machines) } else { options.faults.clone() };
    let mut faults = Injector::new(&mut cluster, &recorder, kinds);
    if let Some(earlier) = &options.earlier {
        under_load(&players, SPELL, || upgrade::roll(&mut faults, earlier, &options.cairn, &late.cairn))?;
    }
    // The release before has none of what these use.
    let guest = faults.cluster.enrol("guest")?;
    let newer: [Player; 2] =
        [&|time| load::guest::run(&places, &guest, time), &|_| team.iter().try_for_each(Team::run)];
    match &sites {
        // The load lasts until each site has had each fault.
        Some(sites) => both(
            || under_load(&players, duration, || sites.inject(faults.cluster, &places, &recorder, duration)),
            || each_at_once(newer, |play| play(duration)).map(drop),
        )?,
        None if !options.first.is_empty() => both(
            || under_load(&players, duration, || faults.inject_for(duration, &options.first)),
            || each_at_once(newer, |play| play(duration)).map(drop),
        )?,
        None => both(
            || faults.inject_for(duration, &[]),
            || each_at_once(players.iter().chain(&newer), |play| play(duration)).map(drop),
        )?,
    }
    keeper.test_the_index()?;
    keeper.span_a_collection()?;
    if !options.short {
        keeper.test_discarding()?;
    }
    if options.act_large {
        expect_large(&cluster, &recorder)?;
    }
    if let Some(team) = &team {
        team.noting_failure("fill", team::fill::run(team, &dir.join("filled")))?;
    }
    faults::rot_two(&mut cluster, &recorder)?;
    if options.plant_loss {
        keeper.back_up_a_full_pack()?;
        faults::plant_loss(&mut cluster)?;
    }
    keeper.close()?;
    let demands =
        Demands { is_short: options.short, has_team: options.full, has_upgrade: options.earlier.is_some() };
    check::run(&[places.records], demands)
}

fn set_up(options: &Options, dir: &Path) -> Result<Cluster> {
    fs::create_dir(dir).with_context(|| format!("can't make {dir:?}; name a new folder"))?;
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    // A full run mounts a volume, and the sites' relays look each caller up among all sockets of the network.
    if options.machines || options.full {
        machine::isolate()?;
    }
    if options.full {
        s3::start(&dir.join("s3"))?;
    }
    let racks = if options.sites { 2 } else { options.racks.into() };
    let shape = Shape { nodes: options.nodes.into(), racks, disks: options.disks };
    let setup = Setup { acts_large: options.act_large, has_machines: options.machines, ..Setup::default() };
    options.earlier.as_deref().map(crate::command::note_earlier_release).transpose()?;
    let cairn = options.earlier.as_ref().unwrap_or(&options.cairn);
    let cluster = Cluster::create_with(cairn, &dir.join("cluster"), shape, &options.lease, setup)?;
    cluster.until_healthy().map(|_| cluster)
}

/// Each player runs for the `first` spell, and then for short ones until the work is over.
fn under_load(players: &[Player], first: Duration, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let is_over = AtomicBool::new(false);
    let keep_playing = |play: &Player| {
        play(first)?;
        while !is_over.load(Ordering::Relaxed) {
            play(SPELL)?;
        }
        Ok(())
    };
    let work = || {
        let outcome = work();
        is_over.store(true, Ordering::Relaxed);
        outcome
    };
    both(work, || each_at_once(players, keep_playing).map(drop))
}

/// A binary that ignored the request would pass without having been tested.
fn expect_large(cluster: &Cluster, recorder: &Recorder) -> Result<()> {
    let logs = fs::read_dir(&cluster.dir)?.flatten().map(|entry| entry.path());
    let mut logs =
        logs.filter(|path| path.extension().is_some_and(|it| it == "log")).flat_map(fs::read_to_string);
    ensure!(logs.any(|log| log.contains("the index's ranges were split")), "no node has split the index");
    ensure!(
        cluster.nodes.iter().any(|node| node.dir.join("data/ledger/part").exists()),
        "every node has kept the catalog"
    );
    let stored_bytes =
        |node: &Node| fs::metadata(node.dir.join("data/ledger/snapshot")).map_or(0, |it| it.len());
    let most = cluster.nodes.iter().map(stored_bytes).max().unwrap_or_default();
    ensure!(
        most > GROWN_STATE_BYTES,
        "no voter has stored its packed tables: the largest state has {most} bytes"
    );
    recorder.note(Event::Fault(
        "the index was split, tables were stored, and nodes did without the catalog".into(),
    ))
}
