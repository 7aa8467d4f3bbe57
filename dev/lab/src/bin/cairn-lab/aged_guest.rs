//! A guest's disk after weeks of backups, thinning and collection: the room that it takes, and what its restores and a day's
//! collection cost the heads of modelled disks.

use std::{collections::HashSet, fs, path::PathBuf, process::Command};

use anyhow::{Context, Result, ensure};
use cairn_lab::{
    harness::{Client, Clock, ClusterSpec, LocalCluster, Process, wait_for},
    parallel::{self, cores},
    qcow::{Qcow, SAVED_AS},
    spindle::{FileSystem, Spindle, Work},
};

use crate::{
    disks::SEQUENTIAL_BYTES_A_SECOND,
    hours::{DAY, GUESTS_EVERY, is_kept},
};

#[derive(clap::Args)]
pub struct Args {
    /// The programs that restore, by turns. The first also runs the nodes and the backups [default: the one beside this]
    #[arg(long)]
    cairn: Vec<PathBuf>,
    #[arg(long, default_value_t = 512)]
    mebibytes: usize,
    /// The share of the disk that the guest writes between two backups
    #[arg(long, default_value_t = 0.005)]
    written: f64,
    /// The simulated days. The cluster gets its dates from libfaketime, so that the spot checks come round
    #[arg(long, default_value_t = 60)]
    days: u64,
    /// Where to put the disks and the image [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterSpec,
}

/// Each of so many last days is measured, since rewriting comes in waves.
const MEASURED_DAYS: u64 = 3;
const OLD_DAYS: u64 = 14;

struct Saved {
    hour: u64,
    id: String,
    /// Of the image, if it is to be restored.
    hash: Option<blake3::Hash>,
}

struct Store {
    /// It ends before its disks do.
    cluster: LocalCluster,
    disks: Vec<Spindle>,
}

pub fn run(args: &Args) -> Result<()> {
    let programs = if args.cairn.is_empty() { vec![crate::cairn_binary()?] } else { args.cairn.clone() };
    let (dir, mut spec) = (args.dir.clone().unwrap_or_else(std::env::temp_dir), args.cluster.clone());
    let mut clock = Clock::new(false)?;
    spec.variables = clock.variables();
    let image_bytes = (args.mebibytes as u64) << 20;
    let sizes = vec![(2 << 30) + 16 * image_bytes / spec.nodes as u64; spec.nodes];
    let disks = parallel::map(&sizes, cores(), |&bytes| Spindle::new(&dir, bytes, FileSystem::Ext4))?;
    spec.options.extend(disks.iter().map(|disk| format!("--disks={}", disk.folder.display())));
    let mut store = Store { cluster: LocalCluster::start_in(&dir, &programs[0], spec)?, disks };
    let (host, admin) = (store.cluster.host("hypervisor")?, store.cluster.admin().clone());
    let make =
        format!("head -c {image_bytes} /dev/urandom >raw; qemu-img convert -f raw -O qcow2 raw disk; rm raw");
    let mut image = Qcow::create(store.cluster.path("guest"), &make)?;
    let mut extents = Vec::from_iter(0..args.mebibytes);
    fastrand::shuffle(&mut extents);
    // The hour in which each block was last written, and those versions that the last kept snapshots hold.
    let (mut versions, mut ideal) = (vec![0; image_bytes as usize / BLOCK], HashSet::new());
    let (mut saved, mut copied_bytes, last) = (Vec::new(), 0.0, args.days * DAY);
    let floor = image_bytes as f64 / SEQUENTIAL_BYTES_A_SECOND;
    for hour in (0..=last).step_by(GUESTS_EVERY as usize) {
        let writes = writes(&extents, args.written);
        writes.iter().for_each(|&(at, len)| versions[at as usize / BLOCK..][..len / BLOCK].fill(hour));
        ideal.extend(versions.iter().copied().enumerate().take_while(|_| is_kept(hour, last)));
        image.write(&writes)?;
        clock.advance(GUESTS_EVERY)?;
        let id = image.back_up(&host, Process::run)?.snapshot()?;
        let is_measured =
            |days_later| (hour + days_later * DAY..hour + (days_later + MEASURED_DAYS) * DAY).contains(&last);
        let is_restored = hour % DAY == 0 && [0, OLD_DAYS].into_iter().any(is_measured);
        let hash =
            || image.sh("qemu-img convert disk raw").and_then(|_| hash_and_remove(image.folder.join("raw")));
        saved.push(Saved { hour, id, hash: is_restored.then(hash).transpose()? });
        if hour % DAY != 0 {
            continue;
        }
        // This is just before the day's collection, which is the worst moment.
        for days in [0, OLD_DAYS].into_iter().filter(|_| is_measured(0)) {
            let Some(snapshot) = saved.iter().find(|it| it.hour + days * DAY == hour) else { continue };
            for binary in &programs {
                let work = store
                    .restore_with_node_down(&Client { binary: binary.clone(), ..host.clone() }, snapshot)?;
                println!(
                    "day {}, {days} days old: heads {:.2} times the floor, read {:.2} times the image, {} seeks, {} flushes: {}",
                    hour / DAY,
                    work.head_seconds / floor,
                    work.read_bytes as f64 / image_bytes as f64,
                    work.seeks,
                    work.flushes,
                    binary.display()
                );
            }
        }
        let expired = Vec::from_iter(saved.extract_if(.., |it| !is_kept(it.hour, hour)).map(|it| it.id));
        if !expired.is_empty() {
            Process::run(admin.command(&["forget"]).args(expired))?.ok()?;
        }
        let collect = || admin.json(&["gc", "--grace=0s"]);
        let report = if is_measured(0) {
            let (report, work) = store.cold(collect)?;
            println!(
                "day {}, collection: heads {:.2} s, copied {}",
                hour / DAY,
                work.head_seconds,
                report["bytes_copied"]
            );
            report
        } else {
            collect()?
        };
        // The disks' images would otherwise grow to their full size.
        store
            .disks
            .iter()
            .try_for_each(|disk| Process::run(Command::new("fstrim").arg(&disk.folder)).map(drop))?;
        copied_bytes += report["bytes_copied"].as_f64().context("no figure of copying")?;
    }
    let changed_bytes = (writes(&extents, args.written).iter().map(|(_, len)| *len as u64).sum::<u64>()
        * last
        / GUESTS_EVERY) as f64;
    println!("collection copied {:.2} times the changes", copied_bytes / changed_bytes);
    println!(
        "the host's cache: {:.2}% of the image",
        cairn_lab::manifest::disk_usage(&host.cache) as f64 * 100.0 / image_bytes as f64
    );
    print_room(&admin, (ideal.len() * BLOCK) as f64)
}

fn print_room(admin: &Client, ideal_bytes: f64) -> Result<()> {
    let live_bytes = admin.json(&["gc", "--grace=0s"])?["bytes_live"].as_f64().context("no live bytes")?;
    let status = wait_for("the store's size to settle", || {
        let before = admin.wait_healthy()?;
        std::thread::sleep(std::time::Duration::from_secs(5));
        Ok((admin.wait_healthy()?["used_bytes"] == before["used_bytes"]).then_some(before))
    })?;
    let (data, parity) = status["code"].as_str().and_then(|it| it.split_once('+')).context("no code")?;
    let width = 1.0 + parity.parse::<f64>()? / data.parse::<f64>()?;
    let stored_bytes = status["used_bytes"].as_f64().context("no size")? / width;
    println!(
        "over the ideal: live {:.2}, stored {:.2}",
        live_bytes / ideal_bytes,
        stored_bytes / ideal_bytes
    );
    Ok(())
}

fn under(wrapper: &[&str], command: &Command) -> Command {
    let mut wrapped = Command::new(wrapper[0]);
    wrapped.args(&wrapper[1..]).arg(command.get_program()).args(command.get_args());
    wrapped.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    wrapped
}

fn hash_and_remove(file: PathBuf) -> Result<blake3::Hash> {
    let hash = blake3::Hasher::new().update_reader(fs::File::open(&file)?)?.finalize();
    Ok(fs::remove_file(file).map(|()| hash)?)
}

impl Store {
    fn cold<T>(&self, mut job: impl FnMut() -> Result<T>) -> Result<(T, Work)> {
        // The nodes verify new packs, and compact their volumes, for a while after a backup or a collection.
        wait_for("the disks to rest", || {
            let mut rest = || {
                std::thread::sleep(std::time::Duration::from_secs(2));
                Ok(())
            };
            Ok((crate::disks::modelled(&self.disks, &mut rest)?.1.reads == 0).then_some(()))
        })?;
        // It fails if a node removes a file meanwhile.
        self.disks.iter().try_for_each(|disk| wait_for("a cold disk", || Ok(disk.evict_files().ok())))?;
        crate::disks::modelled(&self.disks, &mut job)
    }

    /// The client has two cores and an empty cache.
    fn restore_with_node_down(&mut self, host: &Client, snapshot: &Saved) -> Result<Work> {
        let node = (self.cluster.leader()? + fastrand::usize(1..self.disks.len())) % self.disks.len();
        self.cluster.kill(node)?;
        self.cluster.admin().wait_for_status("a node to be missed", |status| {
            status["nodes"].to_string().contains("\"down\"")
        })?;
        let folder = tempfile::tempdir_in(&host.scratch)?;
        // With its cache on a tmpfs a restore has no spool, and makes ten times the seeks.
        let cache = tempfile::tempdir_in("/var/tmp")?;
        let (host, target) =
            (Client { cache: cache.path().into(), ..host.clone() }, folder.path().join("target"));
        let mut restore =
            under(&["taskset", "-c", "0,1"], host.command(&["restore", &snapshot.id]).arg(&target));
        let (_, work) = self.cold(|| Process::run(&mut restore)?.ok())?;
        ensure!(
            Some(hash_and_remove(target.join(&SAVED_AS[1..]))?) == snapshot.hash,
            "the image came back different"
        );
        self.cluster.restart(node)?;
        self.cluster.admin().wait_healthy().map(|_| work)
    }
}

const BLOCK: usize = 4096;

/// Offsets and lengths. `extents` has the numbers of the disk's mebibytes, the busiest first. Half of the bytes are in runs
/// of 16 to 256 KiB, and the rest in lone blocks.
fn writes(extents: &[usize], share: f64) -> Vec<(u64, usize)> {
    const MIB: usize = 1 << 20;
    let total = ((extents.len() * MIB / BLOCK) as f64 * share).ceil() as usize;
    let (mut writes, mut written) = (Vec::new(), 0);
    while written < total {
        let blocks = (total / 2).saturating_sub(written).clamp(1, 4 << fastrand::usize(..5));
        let extent = extents[(extents.len() as f64 * fastrand::f64().powi(4)) as usize];
        let offset = extent * MIB + fastrand::usize(..=MIB / BLOCK - blocks) * BLOCK;
        writes.push((offset as u64, blocks * BLOCK));
        written += blocks;
    }
    writes
}
