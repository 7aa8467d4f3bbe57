//! A cluster, a hypervisor's credential, and guests that have disks but no system. `qemu-io` writes in their place.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
pub use cairn_lab::harness::Qemu;
use cairn_lab::harness::{Client, ClusterSpec, LocalCluster, Process, Signal, signal, wait_for};
use serde_json::Value;

pub const KIB: u64 = 1 << 10;
pub const MIB: u64 = 1 << 20;
/// A backup waits here once the guest is held and thawed, before it reads.
pub const HELD: &str = "guest.held";

pub struct Rig {
    pub cluster: LocalCluster,
    pub host: Client,
    /// It has the images and the sockets.
    pub folder: PathBuf,
}

pub fn has(programs: &str) -> Result<bool> {
    let probe = format!("PATH=$PATH:/usr/sbin; hash {programs}");
    let has_all = Process::run(Command::new("bash").args(["-c", &probe]))?.code == Some(0);
    if !has_all {
        eprintln!("skipped: it takes {programs}");
    }
    Ok(has_all)
}

/// Without the guest's definition.
pub fn bytes_read(report: &Value) -> u64 {
    let disks = report["disks"].as_array().expect("a guest has disks");
    disks.iter().map(|disk| disk["bytes_read"].as_u64().expect("each has the figure")).sum()
}

impl Rig {
    pub fn start() -> Result<Option<Self>> {
        Self::start_with(ClusterSpec::nodes(1))
    }

    pub fn start_with(spec: ClusterSpec) -> Result<Option<Self>> {
        if !has("qemu-system-x86_64 qemu-img qemu-io setpriv")? {
            return Ok(None);
        }
        let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_cairn"), spec)?;
        let (host, folder) = (cluster.host("hypervisor")?, cluster.path("vm"));
        fs::create_dir(&folder)?;
        Ok(Some(Self { cluster, host, folder }))
    }

    pub fn sh(&self, script: &str) -> Result<String> {
        let mut command = Command::new("bash");
        command.args(["-euo", "pipefail", "-c", script]).current_dir(&self.folder);
        Ok(Process::run(command.envs(self.host.variables.iter().cloned()))?.ok()?.stdout)
    }

    /// An image of 64 MiB, of which the first eight hold random bytes. Its name ends with its format.
    pub fn image(&self, file: &str) -> Result<()> {
        self.sh(&format!(
            "head -c 8M /dev/urandom >seed; truncate -s 64M seed; qemu-img convert -f raw -O {} seed {file}",
            format_of(file)
        ))
        .map(drop)
    }

    pub fn boot(&self, name: &str, images: &[&str], options: &[&str]) -> Result<Qemu> {
        Qemu::boot(&self.folder, name, images, options)
    }

    /// It goes through libvirt, unless the guest has a socket here.
    pub fn command(&self, verb: &str, name: &str, options: &[&str]) -> Command {
        let mut command = self.host.command(&["vm", verb, name, "--json", "--scratch=scratch"]);
        let socket = format!("{name}.qmp");
        command.args(self.folder.join(&socket).exists().then(|| format!("--qmp={socket}")));
        command.args(options).current_dir(&self.folder);
        command
    }

    pub fn back_up(&self, name: &str, options: &[&str]) -> Result<Value> {
        Process::run(&mut self.command("backup", name, options))?.ok()?.json()
    }

    /// Returns a backup that waits at the step, in a process group of its own.
    pub fn back_up_until(&self, name: &str, step: &str) -> Result<Process> {
        use std::os::unix::process::CommandExt;
        self.cluster.hooks().arm(step)?;
        let backup = Process::start(self.command("backup", name, &[]).process_group(0))?;
        let reached = self.cluster.hooks().reached(step);
        reached.with_context(|| backup.stderr().unwrap_or_default()).map(|_| backup)
    }

    /// Lets a backup go on from [`HELD`], and checks that it fails for that reason and saves nothing.
    pub fn expect_failure(&self, backup: Process, reason: &str) -> Result<()> {
        let before = self.host.json(&["snapshots"])?;
        self.cluster.hooks().release(HELD)?;
        let ended = backup.wait()?;
        ensure!(ended.code == Some(1) && ended.stderr.contains(reason), "{ended:?}");
        ensure!(self.host.json(&["snapshots"])? == before, "a failed backup has saved a snapshot");
        Ok(())
    }

    /// Restores the snapshot to the folder `restored`.
    pub fn restore(&self, report: &Value) -> Result<()> {
        let (snapshot, target) =
            (report["snapshot"].as_str().context("no snapshot")?, self.folder.join("restored"));
        let _ = fs::remove_dir_all(&target);
        Process::run(self.host.command(&["restore", snapshot]).arg(target))?.ok().map(drop)
    }

    /// Checks that the snapshot has the images as they are now. `qemu-io` has flushed them.
    pub fn expect_saved(&self, report: &Value, name: &str, images: &[&str]) -> Result<()> {
        self.restore(report)?;
        for file in images {
            let saved = Path::new("restored").join(name).join(file).with_extension("raw");
            self.sh(&format!("qemu-img compare -U -f {} -F raw {file} {saved:?}", format_of(file)))?;
        }
        Ok(())
    }

    /// Makes a backup, compares it with the images, and returns how much it read.
    pub fn save(&self, name: &str, images: &[&str]) -> Result<u64> {
        let report = self.back_up(name, &[])?;
        self.expect_saved(&report, name, images).map(|()| bytes_read(&report))
    }
}

/// Dropping it unmounts that folder.
pub struct Mounted<'a>(pub &'a Rig, pub &'a str);

impl Drop for Mounted<'_> {
    fn drop(&mut self) {
        let _ = self.0.sh(&format!("umount --lazy {}", self.1));
    }
}

fn format_of(file: &str) -> &str {
    file.rsplit('.').next().unwrap_or_default()
}

/// The keeper of a backup.
pub fn keeper_of(backup: &Process) -> Result<u32> {
    let threads = fs::read_dir(format!("/proc/{}/task", backup.pid()))?;
    let children =
        threads.flatten().filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    Ok(String::from_iter(children).trim().parse()?)
}

/// Waits until it is dead, and so has given up its lock.
pub fn kill_keeper(backup: &Process) -> Result<()> {
    let keeper = keeper_of(backup)?;
    signal(keeper, Signal::KILL);
    let is_dead = |status: String| status.contains("zombie") && status.contains("Threads:\t1\n");
    let status = format!("/proc/{keeper}/status");
    wait_for("the keeper's end", || Ok(fs::read_to_string(&status).map_or(true, is_dead).then_some(())))
}
