//! Running guests of any size on a small machine. They are linked clones of a template that repeats its data, and what
//! they write is new.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Result, ensure};
use fastrand::Rng;
use serde_json::json;

use super::{Content, disk_map};
use crate::harness::{Client, Process, Qemu};

pub const BLOCK_BYTES: usize = 4096;
const CLUSTER_BYTES: u64 = 64 << 10;
/// The clusters that a template repeats.
const REPEATED_CLUSTERS: u64 = 512;
/// A template has data in the first clusters of each stretch of so many.
const STRETCH_CLUSTERS: u64 = 64;
const SAMPLE_BYTES: usize = 64 << 20;

/// The bytes from which guests take what they write. They stay in a file, or they would count in each child's peak of memory.
pub struct Sample {
    file: File,
    len: usize,
}

impl Sample {
    /// Mostly pages of databases and programs, with some text, logs and media.
    pub fn generated() -> Result<Self> {
        use Content::{Binary, Log, Media, Text};
        let (kinds, mut file) =
            ([Binary, Binary, Binary, Binary, Text, Text, Log, Media], tempfile::tempfile()?);
        for kind in kinds {
            file.write_all(&kind.bytes(&mut Rng::new(), SAMPLE_BYTES / kinds.len()))?;
        }
        Ok(Self { file, len: SAMPLE_BYTES })
    }

    pub fn of_file(path: &Path) -> Result<Self> {
        let (file, len) = (File::open(path)?, path.metadata()?.len() as usize);
        ensure!(len >= SAMPLE_BYTES, "a sample needs {SAMPLE_BYTES} bytes at least");
        Ok(Self { file, len })
    }

    /// Copies some stretch of it, in which each block is made new by eight random bytes.
    fn copy(&self, len: usize, target: &File, offset: u64) -> io::Result<()> {
        let (start, mut bytes) =
            (fastrand::usize(..=(self.len - len) / BLOCK_BYTES) * BLOCK_BYTES, vec![0; len]);
        self.file.read_exact_at(&mut bytes, start as u64)?;
        bytes.chunks_mut(BLOCK_BYTES).for_each(|block| fastrand::fill(&mut block[8..16]));
        target.write_all_at(&bytes, offset)
    }
}

/// A qcow2 image without reference counts, which can therefore only be read.
pub struct Template {
    path: PathBuf,
    /// The guests write to this first part of their disks.
    pub used_bytes: u64,
}

impl Template {
    /// `filled` is the share of each 4 MiB that has data. The rest is holes, which a first backup needn't read.
    pub fn create(path: &Path, used_bytes: u64, filled: f64, sample: &Sample) -> Result<Self> {
        let file = File::create(path)?;
        let [counts, top_table, data, tables] = [1, 2, 3, 3 + REPEATED_CLUSTERS].map(|it| it * CLUSTER_BYTES);
        let table_count = (used_bytes / CLUSTER_BYTES * 8).div_ceil(CLUSTER_BYTES);
        let write = |words: &mut dyn Iterator<Item = u64>, offset| {
            file.write_all_at(&Vec::from_iter(words.flat_map(u64::to_be_bytes)), offset)
        };
        let (magic, one_cluster) = (u64::from_be_bytes(*b"QFI\xfb\0\0\0\x02"), 1 << 32);
        let header =
            [magic, 0, CLUSTER_BYTES.ilog2().into(), used_bytes, table_count, top_table, counts, one_cluster];
        write(&mut header.into_iter(), 0)?;
        write(&mut (0..table_count).map(|table| tables + table * CLUSTER_BYTES), top_table)?;
        for cluster in 0..REPEATED_CLUSTERS {
            sample.copy(CLUSTER_BYTES as usize, &file, data + cluster * CLUSTER_BYTES)?;
        }
        let with_data = (filled * STRETCH_CLUSTERS as f64).ceil() as u64;
        let stretch = |start: u64| {
            (0..STRETCH_CLUSTERS)
                .map(move |at| if at < with_data { data + (start + at) * CLUSTER_BYTES } else { 0 })
        };
        let starts = std::iter::repeat_with(|| fastrand::u64(..REPEATED_CLUSTERS - STRETCH_CLUSTERS));
        write(&mut starts.flat_map(stretch).take((used_bytes / CLUSTER_BYTES) as usize), tables)?;
        file.set_len(tables + table_count * CLUSTER_BYTES)?;
        Ok(Self { path: path.canonicalize()?, used_bytes })
    }
}

/// Its image is `NAME.qcow2` in its folder, its monitor for Cairn is `NAME.qmp`, and its drive has its name.
pub struct Guest {
    pub name: String,
    pub qemu: Qemu,
    folder: PathBuf,
    template: PathBuf,
    used_bytes: u64,
}

impl Guest {
    /// QEMU ends with the thread that calls this.
    pub fn boot(folder: &Path, name: &str, template: &Template, disk_bytes: u64) -> Result<Self> {
        let image = format!("{name}.qcow2");
        // With subclusters, a written block takes no more than its own room.
        let mut create = qemu_img(folder, "create -f qcow2 -F qcow2 -o extended_l2=on -b");
        Process::run(create.arg(&template.path).arg(&image).arg(disk_bytes.to_string()))?.ok()?;
        // A device would forbid the export through which the drive is written.
        let drive = format!("file={image},format=qcow2,id={name},if=none");
        let qemu = Qemu::boot(folder, name, &[], &["-machine", "none", "-drive", &drive])?;
        let (used_bytes, template) = (template.used_bytes, template.path.clone());
        Ok(Self { name: name.into(), qemu, folder: folder.into(), template, used_bytes })
    }

    /// Overwrites so many different stretches of `len` bytes, at random. `len` is a multiple of a block.
    pub fn write(&self, sample: &Sample, writes: usize, len: usize) -> Result<()> {
        self.write_at(&mut Rng::new(), sample, writes, len)
    }

    /// The same, at the places that `dice` draws.
    pub fn write_at(&self, dice: &mut Rng, sample: &Sample, writes: usize, len: usize) -> Result<()> {
        let (places, name) = (self.used_bytes / len as u64, &self.name);
        ensure!(writes as u64 <= places / 2, "{writes} writes don't fit on the disk of {name}");
        if writes == 0 {
            return Ok(());
        }
        let (changes, mut written) = (tempfile::NamedTempFile::new_in(&self.folder)?, BTreeSet::new());
        while written.len() < writes {
            written.insert(dice.u64(..places));
        }
        written.iter().try_for_each(|at| sample.copy(len, changes.as_file(), at * len as u64))?;
        let address = json!({"type": "unix", "data": {"path": format!("{name}.writes")}});
        self.qemu.call("nbd-server-start", json!({"addr": address}))?;
        self.qemu.call("nbd-server-add", json!({"device": name, "name": "disk", "writable": true}))?;
        // Since the target is said to be zeros, the holes are skipped.
        let mut copy = qemu_img(&self.folder, "convert -nW --target-is-zero -f raw");
        Process::run(copy.arg(changes.path()).arg(format!("nbd+unix:///disk?socket={name}.writes")))?.ok()?;
        self.qemu.call("nbd-server-stop", json!({})).map(drop)
    }

    /// Fails unless the snapshot restores, from an empty cache, to what the disk has now. That takes the room of its data.
    pub fn expect_saved_in(&self, host: &Client, snapshot: &str) -> Result<()> {
        self.expect_restored_in(&self.folder, host, snapshot)
    }

    /// The same, with the restored disk in a folder of the caller's choice.
    pub fn expect_restored_in(&self, folder: &Path, host: &Client, snapshot: &str) -> Result<()> {
        let (name, target) = (&self.name, tempfile::tempdir_in(folder)?);
        let (restored, _) = host.restore(snapshot, format!("/{name}/{name}.raw").as_ref(), target.path())?;
        disk_map::expect_equal(&[&self.folder.join(format!("{name}.qcow2")), &self.template], &restored)
    }
}

pub fn qemu_img(folder: &Path, words: &str) -> Command {
    let mut command = Command::new("qemu-img");
    command.args(words.split(' ')).current_dir(folder);
    command
}

/// Shares with a mean of one, in no order. They fall off exponentially, so the largest of 200 is six and a tenth are nearly idle.
pub fn uneven_shares(count: usize) -> Vec<f64> {
    let mut shares = Vec::from_iter((0..count).map(|rank| -((rank as f64 + 0.5) / count as f64).ln()));
    let mean = shares.iter().sum::<f64>() / count as f64;
    shares.iter_mut().for_each(|share| *share /= mean);
    fastrand::shuffle(&mut shares);
    shares
}
