//! What the same scattered writes cost to back up in disk images of several sizes, beside QEMU's own incremental backup.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{BufRead, BufReader, Write},
    path::PathBuf,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use cairn_lab::{
    harness::{Client, ClusterSpec, LocalCluster, Process},
    manifest::disk_usage,
    qcow::Qcow,
};
use serde_json::{Value, json};
use wait4::Wait4;

use crate::{cairn_binary, spread};

const BLOCK: u64 = 4096;

#[derive(clap::Args)]
pub struct Args {
    /// The program to measure [default: the one beside this]
    #[arg(long)]
    cairn: Option<PathBuf>,
    /// The sizes of the images, which are sparse and hold ext4
    #[arg(long, value_delimiter = ',', default_value = "5,15,40")]
    gigabytes: Vec<u64>,
    /// How much of each is filled with files of random bytes
    #[arg(long, default_value_t = 1000)]
    filled_megabytes: u64,
    /// The lone 4 KiB blocks of that data that each round overwrites
    #[arg(long, default_value_t = 5000)]
    writes: usize,
    /// The rounds that age an image before the measured ones
    #[arg(long, default_value_t = 0)]
    rounds: usize,
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// Where to put the store and the images [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterSpec,
}

struct Bench {
    host: Client,
    image: Qcow,
    /// The offsets of the blocks that the image has allocated.
    blocks: Vec<u64>,
    figures: BTreeMap<String, Vec<f64>>,
}

pub fn run(args: &Args) -> Result<()> {
    let program = args.cairn.clone().map_or_else(cairn_binary, Ok)?;
    let parent = args.dir.clone().unwrap_or_else(std::env::temp_dir);
    for size in &args.gigabytes {
        let cluster = LocalCluster::start_in(&parent, &program, args.cluster.clone())?;
        let make = format!(
            "PATH=$PATH:/usr/sbin; mkdir files; head -c {}MB /dev/urandom | split -a 4 -b 5MB - files/
            truncate -s {size}GB raw; mkfs.ext4 -q -d files raw; rm -r files; qemu-img convert -O qcow2 raw disk; rm raw",
            args.filled_megabytes
        );
        let mut bench = Bench::new(cluster.host("hypervisor")?, Qcow::create(cluster.path("image"), &make)?)?;
        bench.measure(args)?;
        bench.figures.iter().for_each(|(what, values)| println!("{size} GB, {what}: {}", spread(values)));
    }
    Ok(())
}

impl Bench {
    fn new(host: Client, image: Qcow) -> Result<Self> {
        let map: Vec<Value> = serde_json::from_str(&image.sh("qemu-img map --output=json disk")?.stdout)?;
        let range = |extent: &Value| Some((extent["start"].as_u64()?, extent["length"].as_u64()?));
        let data = map.iter().filter(|extent| extent["data"] == true).filter_map(range);
        let blocks = data.flat_map(|(start, len)| (start..start + len).step_by(BLOCK as usize)).collect();
        Ok(Self { host, image, blocks, figures: BTreeMap::new() })
    }

    fn measure(&mut self, args: &Args) -> Result<()> {
        self.back_up("first", 0)?;
        for _ in 0..args.rounds {
            let changed_bytes = self.write(args.writes)?;
            self.back_up("aging", changed_bytes)?;
        }
        for _ in 0..args.runs {
            let changed_bytes = self.write(args.writes)?;
            self.back_up_with_qemu(changed_bytes)?;
            self.back_up("changed", changed_bytes)?;
            self.back_up("idle", 0)?;
        }
        let changed_bytes = self.write(args.writes)?;
        self.image.bitmap = None;
        self.back_up("lost bitmap", changed_bytes)?;
        let restore = self.image.expect_restores(&self.host, "latest", "disk")?;
        self.note_times("restore", restore.elapsed, restore.cpu);
        self.note("restore", "peak MiB", (restore.peak_bytes >> 20) as f64);
        Ok(())
    }

    /// Returns how many bytes have changed.
    fn write(&self, writes: usize) -> Result<u64> {
        let offsets = BTreeSet::from_iter((0..writes).filter_map(|_| fastrand::choice(&self.blocks)));
        self.image.write(&Vec::from_iter(offsets.iter().map(|&&offset| (offset, BLOCK as usize))))?;
        Ok(offsets.len() as u64 * BLOCK)
    }

    fn back_up(&mut self, kind: &str, changed_bytes: u64) -> Result<()> {
        let finished = self.image.back_up(&self.host, Process::run)?.ok()?;
        let report = finished.json()?;
        // A whole read that finds other changes would show that an earlier backup had missed them.
        ensure!(
            kind == "first" || report["disks"][0]["bytes_changed"] == changed_bytes,
            "wrong changes in {report}"
        );
        let stored: f64 =
            report["uploaded"].as_object().context("no uploads")?.values().filter_map(Value::as_f64).sum();
        let (unit, divisor) =
            if changed_bytes > 0 { ("over changed", changed_bytes as f64) } else { ("kB", 1e3) };
        for (what, bytes) in [
            ("read", report["bytes_read"].as_f64()),
            ("stored", Some(stored)),
            ("sent", report["bytes_sent"].as_f64()),
        ] {
            self.note(kind, &format!("{what}, {unit}"), bytes.context("a figure is missing")? / divisor);
        }
        self.note_times(kind, finished.elapsed, finished.cpu);
        self.note(kind, "peak MiB", (finished.peak_bytes >> 20) as f64);
        let share = disk_usage(&self.host.cache) as f64 / (self.blocks.len() as u64 * BLOCK) as f64;
        self.note(kind, "cache, % of the data", share * 100.0);
        Ok(())
    }

    /// Copies what the bitmap marks into a new qcow2 image, and leaves the bitmap as it is.
    fn back_up_with_qemu(&mut self, changed_bytes: u64) -> Result<()> {
        self.image.sh(
            "qemu-img create -q -f qcow2 -F qcow2 -b disk increment; qemu-img rebase -u -b '' increment",
        )?;
        let mut command = Command::new("qemu-storage-daemon");
        command.args(["disk", "increment"].map(|file| {
            format!("--blockdev=driver=qcow2,node-name={file},file.driver=file,file.filename={file}")
        }));
        command.args(["--chardev=stdio,id=qmp", "--monitor=qmp"]).current_dir(&self.image.folder);
        let (began, mut daemon) =
            (Instant::now(), command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        let (mut input, output) = daemon.stdin.take().zip(daemon.stdout.take()).context("it has no pipes")?;
        let job = json!({"execute": "blockdev-backup", "arguments": {
            "job-id": "job", "device": "disk", "target": "increment", "sync": "bitmap", "bitmap-mode": "never", "bitmap": self.image.bitmap,
        }});
        writeln!(input, "{}\n{job}", json!({"execute": "qmp_capabilities"}))?;
        let mut lines = BufReader::new(output).lines().map_while(Result::ok);
        let end = lines.find(|line| line.contains("BLOCK_JOB_COMPLETED") || line.contains("\"error\""));
        writeln!(input, "{}", json!({"execute": "quit"}))?;
        let usage = daemon.wait4()?.rusage;
        ensure!(
            end.as_ref().is_some_and(|line| !line.contains("\"error\"")),
            "QEMU's backup failed: {end:?}"
        );
        self.note_times("QEMU's own", began.elapsed(), usage.utime + usage.stime);
        let increment = self.image.folder.join("increment");
        self.note(
            "QEMU's own",
            "stored, over changed",
            increment.metadata()?.len() as f64 / changed_bytes as f64,
        );
        Ok(fs::remove_file(increment)?)
    }

    fn note_times(&mut self, kind: &str, elapsed: Duration, cpu: Duration) {
        self.note(kind, "seconds", elapsed.as_secs_f64());
        self.note(kind, "processor seconds", cpu.as_secs_f64());
    }

    fn note(&mut self, kind: &str, what: &str, value: f64) {
        self.figures.entry(format!("{kind}, {what}")).or_default().push(value);
    }
}
