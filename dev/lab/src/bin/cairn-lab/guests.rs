//! A hypervisor's window: one job saves many running guests, each of which has written scattered blocks.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use cairn_lab::{
    fleet::guest::{BLOCK_BYTES, Guest, Sample, Template, qemu_img, uneven_shares},
    harness::{Client, Clock, ClusterSpec, LocalCluster, Process, wait_for},
    manifest::disk_usage,
    parallel::{self, cores},
};
use serde_json::{Value, json};

const HOURS_BETWEEN_WINDOWS: u64 = 4;
/// Guests are restored side by side only while their data is less than this.
const RESTORED_MIB: f64 = 8192.0;

#[derive(clap::Args)]
pub struct Args {
    /// The programs to measure, by turns and on the same writes. Each has a cluster of its own [default: the one beside this]
    #[arg(long)]
    cairn: Vec<PathBuf>,
    #[arg(long, default_value_t = 4)]
    guests: usize,
    #[arg(long, default_value_t = 40)]
    disk_gib: u64,
    /// The part of each disk that is in use
    #[arg(long, default_value_t = 28_800)]
    used_mib: u64,
    /// The share of that part which has data at first. The first backups take as much less time, and so do the spot checks
    #[arg(long, default_value_t = 1.0)]
    filled: f64,
    /// What a guest writes between two windows, on average. Some write several times as much, and some next to nothing
    #[arg(long, default_value_t = 200.0)]
    written_mb: f64,
    /// The blocks of 4 KiB in each write
    #[arg(long, default_value_t = 1)]
    write_blocks: usize,
    /// A file of real data, from which the guests take what they write [default: generated data]
    #[arg(long)]
    sample: Option<PathBuf>,
    /// The windows for each program
    #[arg(long, default_value_t = 3)]
    windows: usize,
    /// Afterwards take more windows from standard input. Each line has `busy`, `idle` or `whole`, and then a program for each cluster
    #[arg(long)]
    more: bool,
    /// Before that, make so many backups of the idle guests
    #[arg(long, default_value_t = 0)]
    history: usize,
    /// Afterwards let each program save the guests idle, and then without their bitmaps
    #[arg(long)]
    unchanged: bool,
    /// Also time QEMU's own incremental backup of one guest, into a local qcow2 image
    #[arg(long)]
    qemu: bool,
    /// How many guests' last snapshots to compare with their disks [default: all]
    #[arg(long)]
    compared: Option<usize>,
    /// The processors for the job, as `taskset` takes them
    #[arg(long, default_value = "0,1")]
    cores: String,
    /// Where to put the images and the store, best on a tmpfs [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Where to put the scratch images. On a tmpfs, reserving their room would take most of the time
    #[arg(long, default_value = "/var/tmp")]
    scratch: PathBuf,
    /// Use one node in place of eleven at 8+3
    #[arg(long)]
    one_node: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Window {
    Busy,
    Idle,
    /// Nothing has changed, but the bitmaps are gone.
    Whole,
}

struct Hypervisor<'a> {
    args: &'a Args,
    folder: PathBuf,
    scratch: &'a Path,
    sample: Sample,
    /// Each with its writes between two windows.
    guests: Vec<(Guest, usize)>,
    clock: Clock,
}

/// One program's cluster.
struct Store {
    cluster: LocalCluster,
    host: Client,
    /// What the last job said of each guest.
    outcomes: Vec<Value>,
}

pub fn run(args: &Args) -> Result<()> {
    let programs = if args.cairn.is_empty() { vec![crate::cairn_binary()?] } else { args.cairn.clone() };
    ensure!(args.used_mib <= args.disk_gib << 10, "the used part must fit the disk");
    let (clock, coded) =
        (Clock::new(true)?, ClusterSpec { code: Some("8+3".into()), ..ClusterSpec::nodes(11) });
    let spec = ClusterSpec {
        variables: clock.variables(),
        ..if args.one_node { ClusterSpec::nodes(1) } else { coded }
    };
    let dir = args.dir.clone().unwrap_or_else(std::env::temp_dir);
    let start = |program: &PathBuf| {
        let cluster = LocalCluster::start_in(&dir, program, spec.clone())?;
        cluster.admin().wait_at_own_level()?;
        let host = Client { variables: Vec::new(), hooks: None, ..cluster.host("hypervisor")? };
        Ok(Store { cluster, host, outcomes: Vec::new() })
    };
    let mut stores = programs.iter().map(start).collect::<Result<Vec<_>>>()?;
    let (folder, scratch) = (stores[0].cluster.path("vm"), tempfile::tempdir_in(&args.scratch)?);
    fs::create_dir(&folder)?;
    let sample = args.sample.as_deref().map_or_else(Sample::generated, Sample::of_file)?;
    let template = Template::create(&folder.join("template"), args.used_mib << 20, args.filled, &sample)?;
    let boot = |(number, share): (usize, f64)| {
        let writes = share * args.written_mb * 1e6 / (args.write_blocks * BLOCK_BYTES) as f64;
        Ok((Guest::boot(&folder, &format!("g{number}"), &template, args.disk_gib << 30)?, writes as usize))
    };
    let guests = uneven_shares(args.guests).into_iter().enumerate().map(boot).collect::<Result<_>>()?;
    let mut hypervisor = Hypervisor { args, folder, scratch: scratch.path(), sample, guests, clock };
    stores.iter().try_for_each(|store| hypervisor.make_first_backups(&store.host))?;

    println!(
        "window  last commit  seconds  processor  QEMU's  peak MiB  read MB  checked MB  sent MB  cache MB"
    );
    let windows = [
        (Window::Busy, args.windows),
        (Window::Idle, args.history + usize::from(args.unchanged)),
        (Window::Whole, args.unchanged.into()),
    ];
    for window in windows.into_iter().flat_map(|(window, count)| std::iter::repeat_n(window, count)) {
        hypervisor.measure_all(window, &mut stores, &programs)?;
    }
    for line in args.more.then(|| std::io::stdin().lines()).into_iter().flatten() {
        let line = line?;
        let (window, programs) =
            line.split_once(' ').context("a line needs a kind of window and programs")?;
        let window = clap::ValueEnum::from_str(window, true).map_err(anyhow::Error::msg)?;
        let programs = Vec::from_iter(programs.split(' ').map(PathBuf::from));
        hypervisor.measure_all(window, &mut stores, &programs).unwrap_or_else(|cause| println!("{cause:#}"));
    }
    stores.iter().try_for_each(|store| hypervisor.compare(store))?;
    if args.qemu { hypervisor.time_qemus_own_backup() } else { Ok(()) }
}

impl Hypervisor<'_> {
    /// These run side by side, on all processors.
    fn make_first_backups(&self, host: &Client) -> Result<()> {
        let (sockets, scratch) = (self.folder.join("*.qmp"), self.scratch);
        let job = "name = 'guests'\noptions = ['--limit-read=500MB']";
        fs::write(
            self.folder.join("jobs"),
            format!("[[job]]\n{job}\nguests = {sockets:?}\nscratch = {scratch:?}"),
        )?;
        let save = |(guest, _): &(Guest, usize)| {
            Process::run(self.vm(host, "backup", guest).arg("--job=guests"))?.ok()
        };
        parallel::map(&self.guests, cores().div_ceil(3), save).map(drop)
    }

    fn vm(&self, host: &Client, verb: &str, Guest { name, .. }: &Guest) -> Command {
        let mut command = host.command(&["vm", verb, name, "--qmp"]);
        command.arg(self.folder.join(format!("{name}.qmp"))).arg("--scratch").arg(self.scratch);
        command
    }

    fn measure_all(&mut self, window: Window, stores: &mut [Store], programs: &[PathBuf]) -> Result<()> {
        let prepare = |(guest, writes): &(Guest, usize)| match window {
            Window::Busy => guest.write(&self.sample, *writes, self.args.write_blocks * BLOCK_BYTES),
            Window::Idle => Ok(()),
            Window::Whole => {
                Process::run(&mut self.vm(&stores[0].host, "drop-bitmaps", guest))?.ok().map(drop)
            }
        };
        parallel::map(&self.guests, cores().div_ceil(2), prepare)?;
        self.clock.advance(HOURS_BETWEEN_WINDOWS)?;
        stores.iter_mut().zip(programs).try_for_each(|(store, program)| self.measure(window, store, program))
    }

    fn measure(&self, window: Window, store: &mut Store, program: &Path) -> Result<()> {
        let qemus_cpu = || self.guests.iter().map(|(guest, _)| guest.qemu.cpu()).sum::<Duration>();
        let mut job =
            Client { binary: "taskset".into(), ..store.host.clone() }.command(&["-c", &self.args.cores]);
        job.arg(program).args(["run", "--json", "--jobs"]).arg(self.folder.join("jobs"));
        let before = qemus_cpu();
        let ended = Process::run(job.arg("--state-dir").arg(store.cluster.path("state")))?.ok()?;
        store.outcomes = ended.json()?[0]["guests"].as_array().context("the job names no guests")?.clone();
        let figures = |name| store.outcomes.iter().filter_map(move |it| it.pointer(name)?.as_f64());
        let megabytes = |name| figures(name).sum::<f64>() / 1e6;
        println!(
            "{:6} {:12.2} {:8.2} {:10.2} {:7.2} {:9} {:8.1} {:11.1} {:8.1} {:9.1}  {}",
            format!("{window:?}").to_lowercase(),
            figures("/committed_after").reduce(f64::max).unwrap_or(ended.elapsed.as_secs_f64()),
            ended.elapsed.as_secs_f64(),
            ended.cpu.as_secs_f64(),
            (qemus_cpu() - before).as_secs_f64(),
            ended.peak_bytes >> 20,
            megabytes("/backup/bytes_read"),
            megabytes("/backup/bytes_checked"),
            megabytes("/backup/bytes_sent"),
            disk_usage(&store.host.cache) as f64 / 1e6,
            program.display(),
        );
        Ok(())
    }

    fn compare(&self, store: &Store) -> Result<()> {
        let compare = |(guest, _): &(Guest, usize)| {
            let outcome = store.outcomes.iter().find(|it| it["guest"] == *guest.name);
            let snapshot = outcome.and_then(|it| it["backup"]["snapshot"].as_str());
            guest.expect_saved_in(&store.host, snapshot.context("a guest wasn't saved")?)
        };
        let count = self.args.compared.unwrap_or(usize::MAX).min(self.guests.len());
        let fitting = (RESTORED_MIB / (self.args.used_mib as f64 * self.args.filled)) as usize;
        parallel::map(&self.guests[..count], fitting.clamp(1, cores().div_ceil(4)), compare)?;
        println!("guests whose last snapshots equal their disks: {count} of {count} that were compared");
        Ok(())
    }

    fn time_qemus_own_backup(&self) -> Result<()> {
        let (Guest { name, qemu, .. }, write_bytes) =
            (&self.guests[0].0, self.args.write_blocks * BLOCK_BYTES);
        qemu.call(
            "block-dirty-bitmap-add",
            json!({"node": name, "name": "own", "granularity": BLOCK_BYTES}),
        )?;
        let writes = (self.args.written_mb * 1e6) as usize / write_bytes;
        self.guests[0].0.write(&self.sample, writes, write_bytes)?;
        Process::run(&mut qemu_img(&self.folder, &format!("create -f qcow2 own {}G", self.args.disk_gib)))?
            .ok()?;
        let target =
            json!({"driver": "qcow2", "node-name": "own", "file": {"driver": "file", "filename": "own"}});
        qemu.call("blockdev-add", target)?;
        let (began, before) = (Instant::now(), qemu.cpu());
        qemu.call(
            "blockdev-backup",
            json!({"device": name, "target": "own", "sync": "incremental", "bitmap": "own"}),
        )?;
        wait_for("QEMU's backup", || Ok((qemu.call("query-jobs", json!({}))? == json!([])).then_some(())))?;
        println!(
            "QEMU's own backup of {:.0} MB in one guest: {:.2} s, {:.2} s of its processor, {:.0} MB stored",
            self.args.written_mb,
            began.elapsed().as_secs_f64(),
            (qemu.cpu() - before).as_secs_f64(),
            std::os::unix::fs::MetadataExt::blocks(&self.folder.join("own").metadata()?) as f64 * 512e-6,
        );
        Ok(())
    }
}
