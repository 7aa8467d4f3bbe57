//! The target's hardware on one machine: disks with the limits of a spinning one, and a link with a rate.

use std::{
    fs::{self, File},
    io::Write,
    ops::{Add, Sub},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result};
use cairn_env::{Disk, OsDisk};
use cairn_lab::{
    harness::{Process, wait_for},
    spindle,
};
use rustix::fs::{Advice, SeekFrom, fadvise, syncfs};
use tempfile::NamedTempFile;

const DISK_BYTES: u64 = 64 << 30;

fn run(program: &str, args: &[&str]) -> Result<String> {
    Ok(Process::run(Command::new(program).args(args))?.ok()?.stdout.trim().into())
}

/// What disks have done.
#[derive(Clone, Copy, Default, serde::Serialize)]
pub struct Work {
    pub reads: u64,
    pub bytes_read: u64,
    pub writes: u64,
    pub bytes_written: u64,
}

impl Work {
    fn combine(self, other: Self, with: fn(u64, u64) -> u64) -> Self {
        Self {
            reads: with(self.reads, other.reads),
            bytes_read: with(self.bytes_read, other.bytes_read),
            writes: with(self.writes, other.writes),
            bytes_written: with(self.bytes_written, other.bytes_written),
        }
    }

    pub fn plus(self, other: Self) -> Self {
        self.combine(other, u64::add)
    }

    pub fn since(self, earlier: Self) -> Self {
        self.combine(earlier, u64::sub)
    }
}

/// A file system on a loop device. Dropping it removes both.
pub struct Spindle {
    pub folder: PathBuf,
    device: String,
    /// What the file system takes for itself.
    empty_bytes: u64,
    _image: NamedTempFile,
}

impl Spindle {
    pub fn new(images: &Path, folder: PathBuf) -> Result<Self> {
        Self::made_by("mkfs.ext4", images, folder)
    }

    pub fn made_by(mkfs: &str, images: &Path, folder: PathBuf) -> Result<Self> {
        Self::of_size(DISK_BYTES, mkfs, images, folder)
    }

    /// An empty ext4 takes some 3% of this in `images`.
    pub fn of_size(bytes: u64, mkfs: &str, images: &Path, folder: PathBuf) -> Result<Self> {
        let image = NamedTempFile::new_in(images)?;
        image.as_file().set_len(bytes)?;
        let device = run("losetup", &["--find", "--show", &image.path().to_string_lossy()])?;
        fs::create_dir_all(&folder)?;
        let mut spindle = Self { folder, device, empty_bytes: 0, _image: image };
        // Otherwise the kernel would zero the inode tables in the background, within the limits.
        let eagerly = ["-E", "lazy_itable_init=0,lazy_journal_init=0"];
        run(
            mkfs,
            &[if mkfs == "mkfs.ext4" { &eagerly[..] } else { &[] }, &["-q", &spindle.device]].concat(),
        )?;
        spindle.mount()?;
        spindle.empty_bytes = spindle.used_bytes()?;
        Ok(spindle)
    }

    pub fn used_bytes(&self) -> Result<u64> {
        let space = rustix::fs::statvfs(&self.folder)?;
        Ok((space.f_blocks - space.f_bfree) * space.f_frsize - self.empty_bytes)
    }

    /// The zeros that a node has written after its last shard. They take at most 2 MiB a disk however many nights pass,
    /// so they are no part of a night's growth.
    pub fn written_ahead_bytes(&self) -> Result<u64> {
        let volumes = OsDisk::named(self.folder.join("volumes"));
        let Some(name) = volumes.list().unwrap_or_default().into_iter().rfind(|it| it.ends_with(".volume"))
        else {
            return Ok(0);
        };
        let file = File::open(self.folder.join("volumes").join(&name))?;
        let len = file.metadata()?.len();
        let offset = len.saturating_sub(2 << 20);
        let tail = volumes.read_uncached(&name, offset..len)?;
        let start = offset + tail.iter().rposition(|&byte| byte != 0).map_or(0, |last| last as u64 + 1);
        Ok(rustix::fs::seek(&file, SeekFrom::Hole(start)).map_or(0, |end| end - start))
    }

    fn mount(&self) -> Result<()> {
        run("mount", &["-o", "noatime", &self.device, &self.folder.to_string_lossy()]).map(drop)
    }

    /// Empties every cache of the file system. Nothing may have it open.
    pub fn remount(&self) -> Result<()> {
        run("fstrim", &[&self.folder.to_string_lossy()])?;
        wait_for("a disk to be free", || Ok(run("umount", &[&self.device]).ok()))?;
        self.mount()
    }

    pub fn sync(&self) -> Result<()> {
        Ok(syncfs(File::open(&self.folder)?)?)
    }

    /// What `dd conv=fsync` does: one file, written in order and synced once.
    pub fn write_plainly(&self, bytes: u64) -> Result<()> {
        let (mut file, block) = (tempfile::tempfile_in(&self.folder)?, vec![1; 4 << 20]);
        for start in (0..bytes).step_by(block.len()) {
            file.write_all(&block[..block.len().min((bytes - start) as usize)])?;
        }
        Ok(file.sync_all()?)
    }

    /// Takes the files' contents out of the page cache.
    pub fn evict(&self) -> Result<()> {
        self.sync()?;
        let mut ahead = vec![self.folder.clone()];
        while let Some(path) = ahead.pop() {
            match fs::read_dir(&path) {
                Ok(entries) => ahead.extend(entries.flatten().map(|entry| entry.path())),
                Err(_) => {
                    File::open(path).iter().try_for_each(|file| fadvise(file, 0, None, Advice::DontNeed))?
                }
            }
        }
        Ok(())
    }

    fn attribute(&self, name: &str) -> Result<String> {
        Ok(fs::read_to_string(format!("/sys/block/{}/{name}", self.device.trim_start_matches("/dev/")))?)
    }

    pub fn set_capped(&self, capped: bool) -> Result<()> {
        self.cap(capped.then_some(spindle::CAPPED_OPERATIONS))
    }

    pub fn cap(&self, operations_a_second: Option<u32>) -> Result<()> {
        spindle::cap(&self.device, operations_a_second)
    }

    /// The fields are those of the kernel's `Documentation/block/stat.rst`.
    pub fn work(&self) -> Result<Work> {
        let fields: Vec<u64> =
            self.attribute("stat")?.split_whitespace().map(str::parse).collect::<Result<_, _>>()?;
        Ok(Work {
            reads: fields[0],
            bytes_read: fields[2] * 512,
            writes: fields[4],
            bytes_written: fields[6] * 512,
        })
    }
}

impl Drop for Spindle {
    fn drop(&mut self) {
        let _ = self.set_capped(false);
        let _ = run("umount", &["--lazy", &self.device]);
        let _ = run("losetup", &["--detach", &self.device]);
    }
}

/// The loopback interface, in a network namespace that holds only the benchmark. All traffic shares it.
pub struct Link;

impl Link {
    pub fn up() -> Result<Self> {
        run("ip", &["link", "set", "lo", "up"]).map(|_| Self)
    }

    pub fn set_rate(&self, megabits: Option<u64>) -> Result<()> {
        let Some(megabits) = megabits else {
            let _ = run("tc", &["qdisc", "delete", "dev", "lo", "root"]);
            return Ok(());
        };
        let shape = format!("qdisc replace dev lo root tbf rate {megabits}mbit burst 256kb latency 50ms");
        run("tc", &shape.split(' ').collect::<Vec<_>>()).map(drop)
    }

    /// In both directions, headers included.
    pub fn bytes(&self) -> Result<u64> {
        let table = fs::read_to_string("/proc/net/dev")?;
        let counts = table.lines().find_map(|line| line.trim().strip_prefix("lo:")).context("no loopback")?;
        Ok(counts.split_whitespace().next().context("no count")?.parse()?)
    }
}
