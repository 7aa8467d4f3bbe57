//! The nodes' modelled spinning disks under backups, repair, collection and the scrub, against their sequential rate.

pub mod share;
mod streams;

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    thread::{scope, sleep},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use cairn_lab::{
    harness::{ClusterSpec, LocalCluster, Process, wait_for},
    parallel,
    spindle::{CAPPED_BYTES_A_SECOND, FileSystem, Spindle, Work},
};
use rustix::fs::{FallocateFlags, fallocate, statvfs};

use self::streams::{MEGABYTE, Streams};

pub const SEQUENTIAL_BYTES_A_SECOND: f64 = 200e6;
/// An aged disk is 70% full, and its free space lies in runs of about this length.
const FREE_RUN_BYTES: u64 = 2_500_000;
const SCRUB_TIME: Duration = Duration::from_secs(4);
/// The earlier data comes from this many hosts at once.
const EARLIER_HOSTS: u64 = 12;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Loss {
    /// One of the first node's disks. It alone held that node's shards, so that a small store makes a long repair
    Disk,
    /// The same, with an empty disk put in its place at once
    SwappedDisk,
    /// The first node, which is then drained. The code must be narrower than the cluster
    Node,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterSpec,
    /// How many nodes have modelled disks. The others store below `--dir`
    #[arg(long, default_value_t = 1)]
    modelled_nodes: usize,
    /// The disks of each such node
    #[arg(long, default_value_t = 1)]
    disks: usize,
    #[arg(long, default_value_t = 16)]
    disk_gibibytes: u64,
    /// Make the disks this many times as slow, so that the processors aren't the limit
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=150))]
    slowdown: u32,
    /// Cap the disks at 150 operations and 180 MB a second, in place of the model
    #[arg(long)]
    capped: bool,
    #[arg(long, default_value_t = 6)]
    hosts: u64,
    /// What each host backs up
    #[arg(long, default_value_t = 200)]
    megabytes: u64,
    /// Each host's pace [default: as fast as it can]
    #[arg(long)]
    megabytes_a_second: Option<f64>,
    /// Scatter the disks' free space first
    #[arg(long)]
    aged: bool,
    /// Store this much first, untimed. Empty disks take turns more often than those of a real store
    #[arg(long, default_value_t = 0)]
    stored_megabytes: u64,
    /// Time a repair first, with as many hosts backing up beside it. `--hosts 0` times it alone
    #[arg(long)]
    lose: Option<Loss>,
    /// Time a round that frees a third of what was stored first, beside more idle backups than nodes, and the hosts' backups
    #[arg(long, requires = "stored_megabytes")]
    collect: bool,
    /// Afterwards, time the scrub
    #[arg(long)]
    scrub: bool,
    /// Binaries that take turns [default: the one beside this program]
    #[arg(long, value_delimiter = ',')]
    cairn: Vec<PathBuf>,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// The folder to work below
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
}

pub fn run(args: &Args) -> Result<()> {
    ensure!((1..=args.cluster.nodes).contains(&args.modelled_nodes), "there aren't that many nodes to model");
    ensure!(args.disks > usize::from(args.lose == Some(Loss::Disk)), "a node needs more disks");
    let binaries = if args.cairn.is_empty() { vec![crate::cairn_binary()?] } else { args.cairn.clone() };
    (0..args.rounds).flat_map(|_| &binaries).try_for_each(|binary| measure(args, binary))
}

fn measure(args: &Args, binary: &Path) -> Result<()> {
    let sizes = vec![1; args.modelled_nodes * args.disks];
    let disks = parallel::map(&sizes, parallel::cores(), |&size| make_disk(args, size))?;
    let heirs = &disks[usize::from(args.lose == Some(Loss::Disk))..args.disks];
    // The node is as large with the disk that dies as with those that follow it, so no slot moves.
    let doomed =
        args.lose.filter(|&loss| loss != Loss::Node).map(|_| make_disk(args, heirs.len())).transpose()?;
    let mut cluster = LocalCluster::start_in(&args.dir, binary, args.cluster.clone())?;
    cluster.kill_all()?;
    for (node, own) in disks.chunks(args.disks).enumerate() {
        list_disks(&cluster, node, if node == 0 && doomed.is_some() { doomed.as_slice() } else { own })?;
    }
    cluster.reopen()?;
    cluster.admin().wait_healthy()?;
    let hosts =
        |cluster: &LocalCluster, first| Streams::new(cluster, first..first + args.hosts, args.megabytes);
    let mut all = Vec::new();
    if args.stored_megabytes > 0 {
        let mut earlier = Streams::new(&cluster, 0..EARLIER_HOSTS, args.stored_megabytes / EARLIER_HOSTS)?;
        earlier.back_up(None)?;
        if args.collect {
            let mut beside = hosts(&cluster, EARLIER_HOSTS + 2 * args.hosts)?;
            time_collection(args, &cluster, &disks, &mut earlier, &mut beside)?;
            all.push(beside);
        }
        all.push(earlier);
    }
    if args.lose.is_some() {
        let mut beside = hosts(&cluster, EARLIER_HOSTS + args.hosts)?;
        time_repair(args, &cluster, &disks, doomed.as_ref().map(|disk| (disk, heirs)), &mut beside)?;
        all.push(beside);
    }
    if args.hosts > 0 {
        let mut streams = hosts(&cluster, EARLIER_HOSTS)?;
        let (_, work) = modelled(&disks, &mut || streams.back_up(args.megabytes_a_second))?;
        print(args, binary, "backups", work.write_bytes, work);
        all.push(streams);
    }
    if args.scrub {
        for node in 0..args.modelled_nodes {
            configure(&cluster, node, "scrub_every", "\"1s\"")?;
            cluster.kill(node)?;
            cluster.restart(node)?;
        }
        cluster.admin().wait_healthy()?;
        let ((), work) = modelled(&disks, &mut || {
            sleep(SCRUB_TIME);
            Ok(())
        })?;
        print(args, binary, "scrub", work.read_bytes, work);
    }
    all.iter().try_for_each(|streams| streams.verify(&args.dir))
}

fn make_disk(args: &Args, times_as_large: usize) -> Result<Spindle> {
    let mut disk =
        Spindle::new(&args.dir, (times_as_large as u64 * args.disk_gibibytes) << 30, FileSystem::Ext4)?;
    (disk.slowdown, disk.is_capped) = (args.slowdown, args.capped);
    if args.aged { age(&disk).map(|()| disk) } else { Ok(disk) }
}

/// From the moment that the cluster knows of the loss until it is healthy. `doomed` is the first node's disk, with those
/// that it has afterwards. Without that, the whole node is lost.
fn time_repair(
    args: &Args,
    cluster: &LocalCluster,
    disks: &[Spindle],
    doomed: Option<(&Spindle, &[Spindle])>,
    beside: &mut Streams,
) -> Result<()> {
    let admin = cluster.admin();
    admin.wait_settled()?;
    let lost_bytes = admin.wait_healthy()?["nodes"][0]["used_bytes"].as_f64().unwrap_or(f64::NAN);
    disks.iter().try_for_each(Spindle::evict_files)?;
    let mut samples = Vec::new();
    let ((seconds, window), work) = modelled(disks, &mut || {
        if let Some((doomed, heirs)) = doomed {
            // A disk that is merely retired would be copied, and not rebuilt.
            let shred = ["-type", "f", "-exec", "truncate", "--size=0", "{}", "+"];
            Process::run(Command::new("find").arg(&doomed.folder).args(shred))?.ok()?;
            list_disks(cluster, 0, heirs)?;
            admin.wait_for_status("the repair to begin", |status| status["transfers"][0].is_object())?;
        } else {
            cluster.kill(0)?;
            admin.wait_for_status("the node is missed", |status| status["nodes"][0]["state"] == "down")?;
            admin.run(&["node", "drain", cluster.node_name(0)])?.ok()?;
        }
        let began = Instant::now();
        scope(|scope| {
            let window = scope.spawn(|| {
                // Before that, the first node may have no disk at all, and hosts would go round it.
                let heirs = doomed.map_or(0, |(_, heirs)| heirs.len());
                admin.wait_for_status("the disks to be loaded", |status| {
                    let disks = status["nodes"][0]["disks"].as_array().into_iter().flatten();
                    doomed.is_none() || disks.filter(|disk| disk["state"] == "up").count() == heirs
                })?;
                beside.back_up(args.megabytes_a_second)
            });
            while let status = admin.json(&["status"])?
                && status["healthy"] != true
            {
                let nodes = status["nodes"].as_array().into_iter().flatten();
                let missing: f64 = nodes.filter_map(|node| node["missing_shards"].as_f64()).sum();
                samples.push((began.elapsed().as_secs_f64(), missing));
                ensure!(began.elapsed() < Duration::from_secs(600), "the repair doesn't end");
                sleep(Duration::from_millis(100));
            }
            Ok((began.elapsed().as_secs_f64(), window.join().expect("it doesn't panic")?))
        })
    })?;
    println!(
        "{} repair: {:.0} MB in {seconds:.1} s, {:.2} times a disk's rate, and {:.2} in mid-run; {} MB read, {} MB written, {} seeks, {} flushes, \
         {:.0}% of the heads' time; backups beside it {window:.2} s",
        admin.binary.display(),
        lost_bytes / 1e6,
        lost_bytes / seconds / rate(args),
        lost_bytes * share_a_second(&samples) / rate(args),
        work.read_bytes / MEGABYTE,
        work.write_bytes / MEGABYTE,
        work.seeks,
        work.flushes,
        100.0 * work.head_seconds / seconds / disks.len() as f64,
    );
    // This compares every rebuilt shard with the others, also parity, which a restore doesn't read.
    admin.run(&["check", "--read-data"])?.ok().map(drop)
}

/// The hosts `beside` begin once the round is copying.
fn time_collection(
    args: &Args,
    cluster: &LocalCluster,
    disks: &[Spindle],
    stored: &mut Streams,
    beside: &mut Streams,
) -> Result<()> {
    const FIRST_IDLE_HOST: u64 = 1000;
    let admin = cluster.admin();
    for snapshot in stored.thin()? {
        admin.run(&["forget", &snapshot])?.ok()?;
    }
    admin.wait_settled()?;
    disks.iter().try_for_each(Spindle::evict_files)?;
    let idle = Streams::new(cluster, (FIRST_IDLE_HOST..).take(args.cluster.nodes + 1), 0)?;
    let is_copying = || anyhow::Ok(admin.json(&["task", "list"])?.to_string().contains("copying"));
    let ((report, copying, window), work) = idle.idle_during(|| {
        modelled(disks, &mut || {
            scope(|scope| {
                let round = scope.spawn(|| admin.json(&["gc", "--grace", "0s"]));
                wait_for("the round to copy", || Ok((is_copying()? || round.is_finished()).then_some(())))?;
                let began = Instant::now();
                let window = scope.spawn(|| {
                    sleep(Duration::from_millis(250) * args.slowdown);
                    beside.back_up(args.megabytes_a_second)
                });
                while is_copying()? {
                    sleep(Duration::from_millis(200));
                }
                let copying = began.elapsed().as_secs_f64();
                Ok((
                    round.join().expect("it doesn't panic")?,
                    copying,
                    window.join().expect("it doesn't panic")?,
                ))
            })
        })
    })?;
    let megabytes = report["bytes_copied"].as_f64().unwrap_or(f64::NAN) / 1e6;
    println!(
        "{} collection: {megabytes:.0} MB in {copying:.1} s of copying and {:.1} s in all, {:.1} MB/s for each disk at its full speed; \
         {} MB read, {} MB written, {} seeks, {} flushes, {:.1} ms of the heads a MB; backups beside it {window:.2} s",
        admin.binary.display(),
        work.seconds,
        megabytes / copying * f64::from(args.slowdown) / disks.len() as f64,
        work.read_bytes / MEGABYTE,
        work.write_bytes / MEGABYTE,
        work.seeks,
        work.flushes,
        1e3 * work.head_seconds / f64::from(args.slowdown) / megabytes,
    );
    Ok(())
}

/// The slope of the middle of a repair, from samples of the time and the missing shards. Its beginning and end take
/// seconds, which matter here but not for a full disk.
fn share_a_second(samples: &[(f64, f64)]) -> f64 {
    let most = samples.iter().map(|sample| sample.1).fold(0.0, f64::max);
    let after_peak = || samples.iter().skip_while(|sample| sample.1 < most);
    let [from, to] = [0.9, 0.2].map(|share| after_peak().find(|sample| sample.1 <= share * most));
    from.zip(to).map_or(f64::NAN, |(from, to)| (from.1 - to.1) / most / (to.0 - from.0))
}

/// A running node notices this within a second.
fn list_disks(cluster: &LocalCluster, node: usize, disks: &[Spindle]) -> Result<()> {
    configure(cluster, node, "disks", &format!("{:?}", Vec::from_iter(disks.iter().map(|disk| &disk.folder))))
}

fn configure(cluster: &LocalCluster, node: usize, key: &str, value: &str) -> Result<()> {
    let (path, key) = (cluster.node_dir(node).join("node.toml"), format!("{key} ="));
    let old = fs::read_to_string(&path)?;
    let rest = Vec::from_iter(old.lines().filter(|line| !line.starts_with(&key)));
    Ok(fs::write(path, format!("{key} {value}\n{}\n", rest.join("\n")))?)
}

fn age(disk: &Spindle) -> Result<()> {
    let space = statvfs(&disk.folder)?;
    let (file, len) = (File::create(disk.folder.join("aged"))?, space.f_bavail * space.f_frsize - MEGABYTE);
    fallocate(&file, FallocateFlags::empty(), 0, len)?;
    for start in (0..len).step_by(FREE_RUN_BYTES as usize * 10 / 3) {
        fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, FREE_RUN_BYTES)?;
    }
    Ok(file.sync_all()?)
}

/// Runs `job` with all the disks modelled, and adds up their work. The seconds are those of `job`.
pub fn modelled<T>(disks: &[Spindle], job: &mut dyn FnMut() -> Result<T>) -> Result<(T, Work)> {
    let (first, others) = disks.split_first().expect("there is a disk");
    if others.is_empty() {
        return first.modelled(job);
    }
    let ((outcome, mut sum), work) = first.modelled(|| modelled(others, job))?;
    sum.reads += work.reads;
    sum.read_bytes += work.read_bytes;
    sum.write_bytes += work.write_bytes;
    sum.seeks += work.seeks;
    sum.flushes += work.flushes;
    sum.head_seconds += work.head_seconds;
    Ok((outcome, sum))
}

fn rate(args: &Args) -> f64 {
    (if args.capped { CAPPED_BYTES_A_SECOND.into() } else { SEQUENTIAL_BYTES_A_SECOND })
        / f64::from(args.slowdown)
}

fn print(args: &Args, binary: &Path, what: &str, bytes: u64, work: Work) {
    let Work { seeks, flushes, head_seconds, seconds, .. } = work;
    // Capped disks have no heads.
    let percent =
        |seconds: f64| if seconds > 0.0 { 100.0 * bytes as f64 / rate(args) / seconds } else { 0.0 };
    println!(
        "{} {what}: {} MB, {seeks} seeks, {flushes} flushes; {:.0}% in {head_seconds:.2} s of the heads, {:.0}% in {seconds:.2} s of the clock",
        binary.display(),
        bytes / MEGABYTE,
        percent(head_seconds),
        percent(seconds * (args.modelled_nodes * args.disks) as f64),
    );
}
