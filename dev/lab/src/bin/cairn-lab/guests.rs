//! A hypervisor's window: one job saves many running guests, each of which has written scattered blocks.
//!
//! The guests are linked clones of a template that repeats its data, so they can have their real size on a small machine.
//! What they write is new.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    os::unix::{fs::FileExt, net::UnixStream},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use cairn_lab::{
    fleet::{Content, noise},
    harness::{Client, ClusterSpec, Finished, LocalCluster, Process, Qemu, wait_for},
    manifest::disk_usage,
    parallel::{self, cores},
};
use serde_json::{Value, json};

use crate::{
    aged_guest::{FAKETIME, under},
    hours::{BLOCK, GUESTS_EVERY},
};

const DISK_BYTES: u64 = 40 << 30;

#[derive(clap::Args)]
pub struct Args {
    /// The programs to measure, by turns. The first also runs the nodes [default: the one beside this]
    #[arg(long)]
    cairn: Vec<PathBuf>,
    #[arg(long, default_value_t = 4)]
    guests: usize,
    /// The data on each guest's disk of 40 GiB
    #[arg(long, default_value_t = 1800)]
    data_mib: u64,
    /// How many blocks of 4 KiB each guest writes between two windows [default: a 150th of its data]
    #[arg(long)]
    writes: Option<u64>,
    /// The windows for each program. libfaketime puts each four hours after its parent, so that it has its spot check
    #[arg(long, default_value_t = 3)]
    windows: usize,
    /// The processors for the job, as `taskset` takes them
    #[arg(long, default_value = "0,1")]
    cores: String,
    /// Where to put the scratch images. On a tmpfs, reserving their room would take most of the time
    #[arg(long, default_value = "/var/tmp")]
    scratch: PathBuf,
    /// Write data that compresses by half
    #[arg(long)]
    compressible: bool,
    /// Use eleven nodes at 8+3 in place of one
    #[arg(long)]
    coded: bool,
}

struct Guest {
    name: String,
    qemu: Qemu,
}

pub fn run(args: &Args) -> Result<()> {
    let programs = if args.cairn.is_empty() { vec![crate::cairn_binary()?] } else { args.cairn.clone() };
    let (data_bytes, blocks) = (args.data_mib << 20, (args.data_mib << 20) / BLOCK as u64);
    let writes = args.writes.unwrap_or(blocks / 150);
    ensure!(writes <= blocks && data_bytes <= DISK_BYTES, "the writes must fit the data, and that the disk");
    let coded = ClusterSpec { code: Some("8+3".into()), ..ClusterSpec::nodes(11) };
    let cluster = LocalCluster::start(&programs[0], if args.coded { coded } else { ClusterSpec::nodes(1) })?;
    let content = if args.compressible { Content::Binary } else { Content::Media };
    let (host, folder) = (cluster.host("hypervisor")?, cluster.path("vm"));
    fs::create_dir(&folder)?;
    write_template(&File::create(folder.join("template"))?, data_bytes)?;
    let guests = (0..args.guests).map(|it| Guest::boot(&folder, it)).collect::<Result<Vec<_>>>()?;
    let scratch = tempfile::tempdir_in(&args.scratch)?;
    let (jobs, sockets, scratch) = (folder.join("jobs"), folder.join("*.qmp"), scratch.path());
    fs::write(&jobs, format!("[[job]]\nname = 'guests'\nguests = {sockets:?}\nscratch = {scratch:?}"))?;
    let job = |binary: &Path| {
        let mut run = Client { binary: binary.into(), ..host.clone() }.command(&["run", "--json", "--jobs"]);
        run.arg(&jobs).arg("--state-dir").arg(folder.join("state"));
        run
    };
    let qemus_cpu = || guests.iter().map(|guest| guest.qemu.cpu()).sum::<Duration>();

    Process::run(&mut job(&programs[0]))?.ok()?;
    println!("seconds  processor  QEMU's  peak MiB  written MB  read MB  checked MB  sent MB  cache %");
    let mut outcomes = Vec::new();
    for program in programs.iter().cycle().take(args.windows * programs.len()) {
        guests.iter().try_for_each(|guest| guest.write(&folder, content, writes as usize, blocks))?;
        let before = qemus_cpu();
        let mut pinned = under(&["taskset", "-c", &args.cores], &job(program));
        let ended = run_hours_ahead(GUESTS_EVERY, &mut pinned)?.ok()?;
        outcomes = ended.json()?[0]["guests"].as_array().context("the job names no guests")?.clone();
        let megabytes = |figure| {
            outcomes.iter().filter_map(|it| it["backup"].pointer(figure)?.as_f64()).sum::<f64>() / 1e6
        };
        println!(
            "{:7.2} {:10.2} {:7.2} {:9} {:11.1} {:8.1} {:11.1} {:8.1} {:8.2}  {}",
            ended.elapsed.as_secs_f64(),
            ended.cpu.as_secs_f64(),
            (qemus_cpu() - before).as_secs_f64(),
            ended.peak_bytes >> 20,
            (writes as usize * BLOCK * guests.len()) as f64 / 1e6,
            megabytes("/disks/0/bytes_read"),
            megabytes("/disks/0/bytes_checked"),
            megabytes("/bytes_sent"),
            disk_usage(&host.cache) as f64 * 100.0 / (data_bytes * guests.len() as u64) as f64,
            program.display(),
        );
    }
    parallel::map(&outcomes, cores().div_ceil(4), |outcome| compare(&host, &folder, outcome)).map(drop)
}

impl Guest {
    fn boot(folder: &Path, number: usize) -> Result<Self> {
        let (name, image) = (format!("g{number}"), format!("g{number}.qcow2"));
        // With subclusters, a written block takes no more than its own room.
        qemu_img(
            folder,
            &format!("create -f qcow2 -F qcow2 -b template -o extended_l2=on {image} {DISK_BYTES}"),
        )?;
        // A device would forbid the export through which the drive is written.
        let drive = format!("file={image},format=qcow2,id={name},if=none");
        Ok(Self { qemu: Qemu::boot(folder, &name, &[], &["-drive", &drive])?, name })
    }

    /// Overwrites so many of the first `blocks`.
    fn write(&self, folder: &Path, content: Content, writes: usize, blocks: u64) -> Result<()> {
        let (changes, mut written) = (File::create(folder.join("changes"))?, BTreeSet::new());
        for block in
            std::iter::repeat_with(|| fastrand::u64(..blocks)).filter(|&it| written.insert(it)).take(writes)
        {
            changes.write_all_at(&content.bytes(&mut fastrand::Rng::new(), BLOCK), block * BLOCK as u64)?;
        }
        self.qemu.call("nbd-server-start", json!({"addr": {"type": "unix", "data": {"path": "writes"}}}))?;
        self.qemu.call("nbd-server-add", json!({"device": self.name, "name": "disk", "writable": true}))?;
        // Since the target is said to be zeros, the holes are skipped.
        qemu_img(folder, "convert -nW --target-is-zero -f raw changes nbd+unix:///disk?socket=writes")?;
        self.qemu.call("nbd-server-stop", json!({})).map(drop)
    }
}

fn qemu_img(folder: &Path, words: &str) -> Result<()> {
    Process::run(Command::new("qemu-img").args(words.split(' ')).current_dir(folder))?.ok().map(drop)
}

/// Compares a guest's snapshot with its image, from an empty cache.
fn compare(host: &Client, folder: &Path, outcome: &Value) -> Result<()> {
    let saved = outcome["guest"].as_str().zip(outcome["backup"]["snapshot"].as_str());
    let (name, snapshot) = saved.context("a guest wasn't saved")?;
    let host = Client { cache: folder.join(format!("{name}.cache")), ..host.clone() };
    let (socket, disk) = (folder.join(name), format!("/{name}/{name}.raw"));
    let _server = Process::start(host.command(&["serve-nbd", snapshot, &disk, "--socket"]).arg(&socket))?;
    wait_for("the export", || Ok(UnixStream::connect(&socket).ok()))?;
    qemu_img(folder, &format!("compare -U -F raw {name}.qcow2 nbd+unix:///?socket={name}"))
}

/// Writes a qcow2 image in which each 16 MiB is some stretch of the same 64 MiB of random data. It has no reference
/// counts, so it can only be read.
fn write_template(file: &File, bytes: u64) -> Result<()> {
    const CLUSTER: u64 = 64 << 10;
    const POOL_CLUSTERS: u64 = 1024;
    const STRETCH_CLUSTERS: u64 = 256;
    let [counts, top_table, pool, tables] = [1, 2, 3, 3 + POOL_CLUSTERS].map(|cluster| cluster * CLUSTER);
    let table_count = (bytes / CLUSTER * 8).div_ceil(CLUSTER);
    let write = |words: &mut dyn Iterator<Item = u64>, offset| {
        file.write_all_at(&Vec::from_iter(words.flat_map(u64::to_be_bytes)), offset)
    };
    let (magic, cluster_bits, one_cluster) =
        (u64::from_be_bytes(*b"QFI\xfb\0\0\0\x02"), CLUSTER.ilog2(), 1 << 32);
    let header = [magic, 0, cluster_bits.into(), bytes, table_count, top_table, counts, one_cluster];
    write(&mut header.into_iter(), 0)?;
    write(&mut (0..table_count).map(|table| tables + table * CLUSTER), top_table)?;
    file.write_all_at(&noise(fastrand::u64(..), (POOL_CLUSTERS * CLUSTER) as usize), pool)?;
    let starts = std::iter::repeat_with(|| fastrand::u64(..POOL_CLUSTERS - STRETCH_CLUSTERS));
    let clusters = starts.flat_map(|start| start..start + STRETCH_CLUSTERS).take((bytes / CLUSTER) as usize);
    Ok(write(&mut clusters.map(|cluster| pool + cluster * CLUSTER), tables)?)
}

fn run_hours_ahead(hours: u64, command: &mut Command) -> Result<Finished> {
    command.env("LD_PRELOAD", FAKETIME).env("DONT_FAKE_MONOTONIC", "1");
    let finished = Process::run(command.env("FAKETIME", format!("{hours:+}h")))?;
    ensure!(!finished.stderr.contains("LD_PRELOAD"), "install libfaketime");
    Ok(finished)
}
