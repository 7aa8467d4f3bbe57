//! A window in which one node turns slow or dies, on one machine with capped links and disks.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread::{scope, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use cairn_lab::harness::{ClusterSpec, LocalCluster, Process};

use crate::{
    cold::{
        hardware::{Link, Spindle},
        isolate,
    },
    crowd::{Crowd, Shape, summary},
};

/// The node that the fault strikes. It is the first server of a small index.
const VICTIM: usize = 0;
const DISK_BYTES: u64 = 4 << 30;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 8)]
    nodes: usize,
    #[arg(long, default_value = "4+2")]
    code: String,
    #[command(flatten)]
    shape: Shape,
    /// Each gets a new cluster and a window
    #[arg(long, value_delimiter = ',', default_value = "none,dead,processor,link,disk,ssd")]
    faults: Vec<Fault>,
    /// Have it strike the leader
    #[arg(long)]
    leader: bool,
    /// How far into the window the fault strikes
    #[arg(long, default_value = "2s")]
    after: humantime::Duration,
    /// What each node's link takes in, a second
    #[arg(long, default_value_t = 200)]
    link_megabits: u64,
    /// What each node's disk writes, a second
    #[arg(long, default_value_t = 40)]
    disk_megabytes: u64,
    /// Binaries that take turns [default: the one beside this program]
    #[arg(long, value_delimiter = ',')]
    cairn: Vec<PathBuf>,
    /// Where the disks' images and the hosts' files go
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Fault {
    None,
    /// The node is killed
    Dead,
    /// It runs for 10 ms in every 400
    Processor,
    /// Its link takes in a tenth
    Link,
    /// Its disk writes a tenth
    Disk,
    /// Its index is cold, and gets 30 reads a second
    Ssd,
}

pub fn run(args: &Args) -> Result<()> {
    isolate()?;
    Link::up()?;
    let binaries = if args.cairn.is_empty() { vec![crate::cairn_binary()?] } else { args.cairn.clone() };
    for (&fault, binary) in args.faults.iter().flat_map(|fault| binaries.iter().map(move |it| (fault, it))) {
        println!("{} {fault:?}: {}", binary.display(), measure(args, binary, fault)?);
    }
    Ok(())
}

fn measure(args: &Args, binary: &Path, fault: Fault) -> Result<String> {
    let root = tempfile::tempdir_in(&args.dir)?;
    let new_disk = |folder| Spindle::of_size(DISK_BYTES, "mkfs.ext4", root.path(), folder);
    let disks = (0..args.nodes).map(|node| new_disk(root.path().join(format!("disk{node}"))));
    let disks = disks.collect::<Result<Vec<_>>>()?;
    let spec = ClusterSpec { code: Some(args.code.clone()), ..ClusterSpec::nodes(args.nodes) };
    let mut cluster = LocalCluster::start_in(root.path(), binary, spec)?;
    cluster.kill_all()?;
    for (node, disk) in disks.iter().enumerate() {
        let settings = cluster.node_dir(node).join("node.toml");
        fs::write(&settings, format!("disks = [{:?}]\n{}", disk.folder, fs::read_to_string(&settings)?))?;
    }
    let ssd = new_disk(cluster.node_dir(VICTIM).join("data/index"))?;
    fs::remove_dir(ssd.folder.join("lost+found"))?;
    cluster.reopen()?;
    while (cluster.leader()? == VICTIM) != args.leader {
        let leader = cluster.leader()?;
        cluster.kill(leader)?;
        cluster.admin().wait_for_status("another leader", |it| it["leader"] != cluster.node_name(leader))?;
        cluster.restart(leader)?;
        cluster.admin().wait_healthy()?;
    }
    cluster.admin().wait_healthy()?;
    let crowd = Crowd::gather(cluster.admin(), "host", &args.shape)?;
    // By then the shared content is in a table of the index, and no longer in its memory.
    sleep(Duration::from_secs(5));

    cap_links(&cluster, args.link_megabits)?;
    disks.iter().try_for_each(|disk| disk.limit("write_bps", args.disk_megabytes * 1_000_000))?;
    let is_over = AtomicBool::new(false);
    let repeat = |step: &dyn Fn() -> Result<()>| {
        std::iter::from_fn(|| (!is_over.load(Relaxed)).then(step)).collect::<Result<()>>()
    };
    let strike = || {
        sleep(*args.after);
        match fault {
            Fault::None => Ok(()),
            Fault::Dead => cluster.kill(VICTIM),
            Fault::Link => cap_link("change", VICTIM, args.link_megabits / 10),
            Fault::Disk => disks[VICTIM].limit("write_bps", args.disk_megabytes * 100_000),
            Fault::Processor => repeat(&|| {
                cluster.freeze(VICTIM);
                sleep(Duration::from_millis(390));
                cluster.thaw(VICTIM);
                sleep(Duration::from_millis(10));
                Ok(())
            }),
            Fault::Ssd => {
                ssd.limit("read_iops", 30)?;
                repeat(&|| ssd.evict().map(|()| sleep(Duration::from_millis(20))))
            }
        }
    };
    let (runs, named) = scope(|scope| {
        let (striking, watching) =
            (scope.spawn(strike), scope.spawn(|| watch(&cluster, *args.after, &is_over)));
        let runs = crowd.back_up();
        is_over.store(true, Relaxed);
        striking.join().expect("it doesn't panic")?;
        anyhow::Ok((runs?, watching.join().expect("it doesn't panic")))
    })?;
    Link.set_rate(None)?;
    disks.iter().chain([&ssd]).try_for_each(|disk| disk.set_capped(false))?;
    crowd.restore()?;
    cluster.kill_all()?;
    Ok(format!("{}; named slow: {named:?}", summary(&runs)))
}

/// What `cairn status` calls slow, and how long after the fault it first does.
fn watch(cluster: &LocalCluster, strike: Duration, is_over: &AtomicBool) -> Vec<String> {
    let (began, mut named) = (Instant::now(), std::collections::BTreeMap::new());
    while !is_over.load(Relaxed) {
        sleep(Duration::from_millis(250));
        let status = cluster.admin().run(&["status", "--json"]).and_then(|it| it.json()).unwrap_or_default();
        for node in status["nodes"].as_array().into_iter().flatten() {
            if let (Some(name), Some(part)) = (node["name"].as_str(), node["slow"].as_str()) {
                let after = began.elapsed().as_secs_f64() - strike.as_secs_f64();
                named.entry(format!("{name} {part}")).or_insert(after);
            }
        }
    }
    named.into_iter().map(|(what, after)| format!("{what} after {after:.1} s")).collect()
}

/// All nodes share the loopback interface, so each one's link is the packets that go to its port.
fn cap_links(cluster: &LocalCluster, megabits: u64) -> Result<()> {
    tc("qdisc replace dev lo root handle 1: htb")?;
    for node in 0..cluster.node_count() {
        let settings: toml::Table = fs::read_to_string(cluster.node_dir(node).join("node.toml"))?.parse()?;
        let address = settings["address"].as_str().and_then(|address| address.rsplit_once(':'));
        let (port, class) = (address.context("a node has no port")?.1, node + 1);
        cap_link("add", node, megabits)?;
        tc(&format!(
            "filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:{class}"
        ))?;
    }
    Ok(())
}

/// Like a switch's port, it drops what would wait for more than a tenth of a second.
fn cap_link(verb: &str, node: usize, megabits: u64) -> Result<()> {
    let (class, queue_bytes) = (node + 1, megabits * 12_500);
    tc(&format!("class {verb} dev lo parent 1: classid 1:{class} htb rate {megabits}mbit quantum 65536"))?;
    tc(&format!("qdisc replace dev lo parent 1:{class} bfifo limit {queue_bytes}"))
}

fn tc(line: &str) -> Result<()> {
    Process::run(Command::new("tc").args(line.split(' ')))?.ok().map(drop)
}
