//! A file system on a block device that behaves like one 7,200 rpm disk. It needs root and `libfuse3-dev`.
//!
//! `spindle.c` serves a sparse image through FUSE with a disk's timing, and a loop device lies on top of that.
//! `docs/testing.md` describes the model.

use std::{
    fs::{self, File},
    io::Read,
    ops::Range,
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    process::Command,
    time::Instant,
};

use anyhow::{Context, Result};
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::harness::{Process, Signal, wait_for};

/// What a capped disk does in a second.
pub const CAPPED_OPERATIONS: u32 = 150;
pub const CAPPED_BYTES_A_SECOND: u32 = 180_000_000;

/// What Linux gives a SATA disk, except that FUSE takes no request over 1 MiB.
const QUEUE: [(&str, &str); 6] = [
    ("rotational", "1"),
    ("scheduler", "mq-deadline"),
    ("nr_requests", "64"),
    ("max_sectors_kb", "1024"),
    ("read_ahead_kb", "128"),
    ("wbt_lat_usec", "75000"),
];

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum FileSystem {
    Ext4,
    Xfs,
    Btrfs,
}

/// What the disk did. Seeks and seconds are counted only while it is modelled.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Work {
    pub reads: u64,
    pub read_bytes: u64,
    pub write_bytes: u64,
    pub flushes: u64,
    pub seeks: u64,
    /// The time for which the head moved or transferred. Unlike the clock's, it hardly depends on the processor.
    #[serde(rename = "busy_s")]
    pub head_seconds: f64,
    #[serde(default)]
    pub seconds: f64,
}

/// The disk runs at full speed, except within [`Spindle::modelled`].
pub struct Spindle {
    pub folder: PathBuf,
    /// Has [`Spindle::remount`] keep the mount. Inodes, with their lists of extents, then stay in memory.
    pub keeps_mount: bool,
    /// How many times as long as a real disk it takes, so that few cores can keep many disks busy.
    pub slowdown: u32,
    /// Has the kernel cap the disk's operations and bytes, in place of the model. A seek then costs nothing extra.
    pub is_capped: bool,
    device: String,
    server: Option<Process>,
    /// A loop device keeps its queue's settings for its next user, so these are put back.
    former_settings: Vec<(PathBuf, String)>,
    home: TempDir,
}

fn run(command: &mut Command) -> Result<String> {
    Ok(Process::run(command)?.ok()?.stdout.trim().into())
}

/// Limits a block device's operations a second, and its bytes to a spinning disk's or else in proportion. `None` lifts that.
pub fn cap(device: &str, operations: Option<u32>) -> Result<()> {
    let operations = operations.unwrap_or(0);
    let bytes = CAPPED_BYTES_A_SECOND / CAPPED_OPERATIONS * operations.min(CAPPED_OPERATIONS);
    [("read_iops", operations), ("write_iops", operations), ("read_bps", bytes), ("write_bps", bytes)]
        .into_iter()
        .try_for_each(|(what, most)| limit(device, what, most.into()))
}

/// `what` is such as `write_bps` or `read_iops`, and zero lifts the limit. It holds for every process, and for writeback.
fn limit(device: &str, what: &str, most: u64) -> Result<()> {
    let number = fs::read_to_string(format!("{}/dev", device.replace("/dev", "/sys/block")))?;
    fs::write(
        format!("/sys/fs/cgroup/blkio/blkio.throttle.{what}_device"),
        format!("{} {most}", number.trim()),
    )
    .context("can't cap a disk; that takes root, and the blkio controller of cgroup version 1")
}

fn evict_below(folder: &Path) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let (path, kind) = entry.and_then(|entry| Ok((entry.path(), entry.file_type()?)))?;
        if kind.is_dir() {
            evict_below(&path)?;
        } else if kind.is_file() {
            rustix::fs::fadvise(File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?;
        }
    }
    Ok(())
}

impl Spindle {
    /// The image lies below `parent`, which should be in memory or on a quiet SSD.
    pub fn new(parent: &Path, bytes: u64, file_system: FileSystem) -> Result<Self> {
        let home = tempfile::Builder::new().prefix("spindle").tempdir_in(parent.canonicalize()?)?;
        fs::set_permissions(home.path(), PermissionsExt::from_mode(0o755))?;
        let [source, program, image, served, reads, folder] =
            ["spindle.c", "spindle", "image", "served", "reads", "disk"].map(|name| home.path().join(name));
        fs::write(&source, include_str!("spindle.c"))?;
        let flags = run(Command::new("pkg-config").args(["--cflags", "--libs", "fuse3"]))
            .context("install pkg-config and libfuse3-dev")?;
        let mut build = Command::new("cc");
        run(build
            .args(["-O2", "-std=gnu2x", "-o"])
            .args([&program, &source])
            .args(flags.split(' '))
            .arg("-lm"))?;
        File::create(&image)?.set_len(bytes)?;
        [&served, &folder].into_iter().try_for_each(fs::create_dir)?;
        let mut serve = Command::new(program);
        if let Some(folder) = std::env::var_os("CAIRN_DISK_TRACES") {
            serve.arg("-t").arg(Path::new(&folder).join(home.path().file_name().unwrap_or_default()));
        }
        let server = Process::start(serve.arg("-r").args([&reads, &image, &served]))?;
        let (device, former_settings) = Default::default();
        let mut disk = Self {
            folder,
            keeps_mount: false,
            slowdown: 1,
            is_capped: false,
            device,
            server: Some(server),
            former_settings,
            home,
        };
        wait_for("the modelled disk", || Ok(served.join("disk").exists().then_some(())))?;
        let mut attach = Command::new("losetup");
        disk.device = run(attach.args(["--find", "--show", "--direct-io=on"]).arg(served.join("disk")))?;
        for (name, value) in QUEUE {
            let setting =
                PathBuf::from(format!("{}/queue/{name}", disk.device.replace("/dev", "/sys/block")));
            let Ok(former) = fs::read_to_string(&setting) else { continue };
            let chosen = former.split(['[', ']']).nth(1).unwrap_or(&former).to_owned();
            fs::write(&setting, value)?;
            disk.former_settings.push((setting, chosen));
        }
        let make: &[&str] = match file_system {
            FileSystem::Ext4 => {
                &["mkfs.ext4", "-q", "-m", "0", "-E", "lazy_itable_init=0,lazy_journal_init=0"]
            }
            FileSystem::Xfs => &["mkfs.xfs", "-q"],
            FileSystem::Btrfs => &["mkfs.btrfs", "-q"],
        };
        run(Command::new(make[0]).args(&make[1..]).arg(&disk.device))?;
        disk.mount().map(|()| disk)
    }

    pub fn device(&self) -> &Path {
        Path::new(&self.device)
    }

    fn mount(&self) -> Result<()> {
        run(Command::new("mount").args(["-o", "noatime", &self.device]).arg(&self.folder)).map(drop)
    }

    /// Empties the kernel's caches of the disk's files, folders and inodes. Nothing on it may be open.
    pub fn remount(&self) -> Result<()> {
        if self.keeps_mount {
            for state in ["remount,ro", "remount,rw"] {
                run(Command::new("mount").args(["-o", state]).arg(&self.folder))?;
            }
            evict_below(&self.folder)?;
            return self.evict_device();
        }
        wait_for("the disk to be idle", || Ok(run(Command::new("umount").arg(&self.folder)).ok()))?;
        // A copy of the mount in another namespace would keep the caches, and the night would be warm.
        let alone = || File::options().read(true).custom_flags(OFlags::EXCL.bits() as i32).open(&self.device);
        wait_for("every other mount of the disk to end", || Ok(alone().ok().map(drop)))?;
        self.mount()
    }

    /// Drops the device's own pages, which hold ext4's folders and inodes.
    pub fn evict_device(&self) -> Result<()> {
        run(Command::new("blockdev").args(["--flushbufs", &self.device])).map(drop)
    }

    /// Drops its files' bytes from the page cache, while they stay open.
    pub fn evict_files(&self) -> Result<()> {
        rustix::fs::syncfs(File::open(&self.folder)?)?;
        evict_below(&self.folder)
    }

    /// Runs `job` with the disk's timing. What the job left unwritten is then synced, and counts in all but `seconds`.
    pub fn modelled<T>(&self, job: impl FnOnce() -> Result<T>) -> Result<(T, Work)> {
        let sync = || anyhow::Ok(rustix::fs::syncfs(File::open(&self.folder)?)?);
        let before = self.counts()?;
        self.set_modelled(true)?;
        let began = Instant::now();
        let outcome = job();
        let seconds = began.elapsed().as_secs_f64();
        sync().and(self.set_modelled(false))?;
        let after = self.counts()?;
        let work = Work {
            reads: after.reads - before.reads,
            read_bytes: after.read_bytes - before.read_bytes,
            write_bytes: after.write_bytes - before.write_bytes,
            flushes: after.flushes - before.flushes,
            seeks: after.seeks - before.seeks,
            head_seconds: after.head_seconds - before.head_seconds,
            seconds,
        };
        Ok((outcome?, work))
    }

    /// The stretches of the device that `job` read, at full speed.
    pub fn reads_of(&self, job: impl FnOnce() -> Result<()>) -> Result<Vec<Range<u64>>> {
        let log = self.home.path().join("reads");
        // Asking for the counts flushes the log.
        self.counts()?;
        File::create(&log)?;
        job().and(self.counts())?;
        let parse = |line: &str| {
            let (start, end) = line.split_once(' ').context("the log of reads is damaged")?;
            Ok(start.parse()?..end.parse()?)
        };
        fs::read_to_string(log)?.lines().map(parse).collect()
    }

    fn set_modelled(&self, is_modelled: bool) -> Result<()> {
        if self.is_capped {
            // The cap counts requests before the loop device splits them for FUSE, so they may be as long as a real disk's.
            fs::write(format!("{}/queue/max_sectors_kb", self.device.replace("/dev", "/sys/block")), "1280")?;
            return cap(&self.device, is_modelled.then_some(CAPPED_OPERATIONS / self.slowdown));
        }
        Ok(fs::write(
            self.home.path().join("served/slow"),
            (self.slowdown * u32::from(is_modelled)).to_string(),
        )?)
    }

    pub fn counts(&self) -> Result<Work> {
        // The text must be taken in one read.
        let mut text = [0; 512];
        let len = File::open(self.home.path().join("served/counts"))?.read(&mut text)?;
        Ok(serde_json::from_slice(&text[..len])?)
    }
}

impl Drop for Spindle {
    fn drop(&mut self) {
        let _ = self.set_modelled(false);
        let _ = run(Command::new("umount").arg("-l").arg(&self.folder));
        for (setting, value) in self.former_settings.iter().rev() {
            let _ = fs::write(setting, value);
        }
        let _ = run(Command::new("losetup").args(["-d", &self.device]));
        if let Some(server) = self.server.take() {
            server.signal(Signal::TERM);
            let _ = server.wait();
        }
    }
}
