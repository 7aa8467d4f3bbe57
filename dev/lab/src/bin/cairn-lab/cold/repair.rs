//! Rebuilding a disk, and then a node, on cold disks with limits.

use std::{fs, path::PathBuf, process::Command, time::Instant};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{ClusterSpec, LocalCluster, Process},
};

use super::hardware::{Link, Spindle, Work};

#[derive(clap::Args)]
pub struct Args {
    /// It needs at least one node more than its code is wide
    #[command(flatten)]
    cluster: ClusterSpec,
    #[arg(long, default_value_t = 6)]
    disks_per_node: usize,
    /// How much to back up first
    #[arg(long, default_value_t = 2048)]
    mebibytes: u64,
    /// Each disk's operations a second. Fewer than a real disk's keep a small store and few cores from being the limit
    #[arg(long, default_value_t = 10)]
    operations: u64,
    /// Where the disks' images go
    #[arg(long, default_value = "/dev/shm")]
    images: PathBuf,
}

pub fn run(args: &Args) -> Result<()> {
    super::isolate()?;
    Link::up()?;
    let root = tempfile::tempdir()?;
    let disk_bytes =
        ((args.mebibytes << 23) / (args.cluster.nodes * args.disks_per_node) as u64).max(512 << 20);
    let spindle = |number: usize| {
        Spindle::of_size(disk_bytes, "mkfs.ext4", &args.images, root.path().join(number.to_string()))
    };
    let spindles: Vec<_> =
        (0..args.cluster.nodes * args.disks_per_node).map(spindle).collect::<Result<_>>()?;
    // A running node would take a disk that is this busy for one that hangs.
    println!("one disk writes {:.1} MB/s", rate_of(&spindles[0], args.operations)?);
    let mut cluster = LocalCluster::start(crate::cairn_binary()?, args.cluster.clone())?;
    cluster.kill_all()?;
    for (node, disks) in spindles.chunks(args.disks_per_node).enumerate() {
        list_disks(&cluster, node, disks)?;
    }
    cluster.reopen()?;
    let (host, content) = (cluster.host("host")?, cluster.path("content"));
    for part in 0..cluster.node_count() as u64 {
        let files = (part..args.mebibytes).step_by(cluster.node_count());
        files
            .into_iter()
            .try_for_each(|file| write(&content.join(file.to_string()), &noise(file, 1 << 20)))?;
        host.snapshot(&content)?;
        fs::remove_dir_all(&content)?;
    }

    let time = |what: &str, lost: &[Spindle], lose: &dyn Fn() -> Result<()>| -> Result<()> {
        cluster.admin().wait_healthy()?;
        spindles.iter().try_for_each(|spindle| spindle.evict().and(spindle.cap(Some(args.operations))))?;
        let work = || spindles.iter().map(Spindle::work).collect::<Result<Vec<_>>>();
        let (megabytes, before) =
            (lost.iter().map(Spindle::used_bytes).sum::<Result<u64>>()? as f64 / 1e6, work()?);
        lose()?;
        cluster.admin().wait_for_status("the loss is noticed", |status| status["healthy"] == false)?;
        let began = Instant::now();
        cluster.admin().wait_healthy()?;
        let seconds = began.elapsed().as_secs_f64();
        let done: Vec<Work> = work()?.into_iter().zip(before).map(|(now, then)| now.since(then)).collect();
        let busy = |bytes: fn(&Work) -> u64| done.iter().filter(|work| bytes(work) > 1 << 20).count();
        let all = done.iter().fold(Work::default(), |sum, work| sum.plus(*work));
        println!(
            "{what}: {megabytes:.0} MB in {seconds:.1} s, {:.1} MB/s; {} reads of {} MB on {} disks, {} writes of {} MB on {}",
            megabytes / seconds,
            all.reads,
            all.bytes_read / 1_000_000,
            busy(|work| work.bytes_read),
            all.writes,
            all.bytes_written / 1_000_000,
            busy(|work| work.bytes_written)
        );
        spindles.iter().try_for_each(|spindle| spindle.cap(None))
    };
    let (first, second) =
        (&spindles[..args.disks_per_node], &spindles[args.disks_per_node..][..args.disks_per_node]);
    time("a disk", &first[..1], &|| {
        // A disk that is merely retired would be copied, and not rebuilt.
        let shred = ["-type", "f", "-exec", "truncate", "--size=0", "{}", "+"];
        first[0].cap(None)?;
        list_disks(&cluster, 0, &first[1..])?;
        Process::run(Command::new("find").arg(&first[0].folder).args(shred))?.ok().map(drop)
    })?;
    time("a node", second, &|| {
        cluster.kill(1)?;
        cluster
            .admin()
            .wait_for_status("the node is missed", |status| status["nodes"][1]["state"] == "down")?;
        cluster.admin().run(&["node", "drain", cluster.node_name(1)])?.ok().map(drop)
    })?;
    cluster.admin().run(&["check", "--read-data"])?.ok().map(drop)
}

fn list_disks(cluster: &LocalCluster, node: usize, disks: &[Spindle]) -> Result<()> {
    let path = cluster.node_dir(node).join("node.toml");
    let (folders, old): (Vec<_>, _) =
        (disks.iter().map(|disk| &disk.folder).collect(), fs::read_to_string(&path)?);
    let rest: Vec<_> = old.lines().filter(|line| !line.starts_with("disks =")).collect();
    Ok(fs::write(path, format!("disks = {folders:?}\n{}\n", rest.join("\n")))?)
}

/// Of one long file, in MB/s.
fn rate_of(spindle: &Spindle, operations: u64) -> Result<f64> {
    let (path, bytes) = (spindle.folder.join("trial"), noise(0, 32 << 20));
    spindle.cap(Some(operations))?;
    let began = Instant::now();
    write(&path, &bytes)?;
    spindle.sync()?;
    let rate = bytes.len() as f64 / 1e6 / began.elapsed().as_secs_f64();
    spindle.cap(None)?;
    fs::remove_file(path)?;
    Ok(rate)
}
