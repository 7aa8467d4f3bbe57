//! Finds the disk beneath a file system's device, and refuses those whose writes can't be followed exactly.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use cairn_core::{Context, Result, ensure, error};

use crate::device;

/// The kernel counts in these, whatever the disk's own sectors are.
pub const SECTOR_BYTES: u64 = 512;

#[derive(Clone, PartialEq)]
pub struct Disk {
    /// In sysfs.
    pub folder: PathBuf,
    /// The major and the minor number.
    pub numbers: (u32, u32),
    pub bytes: u64,
    /// It passes its writes on to other devices, as LVM, software RAID and dm-crypt do.
    pub is_stacked: bool,
    /// The kernel gives each new medium another.
    sequence: Option<u64>,
}

impl Disk {
    /// The disk, and where on it the device with this folder in sysfs begins.
    pub fn under(device: &Path) -> Result<(Self, u64)> {
        let mut folder =
            device.canonicalize().context(|| format!("{} is no block device", device.display()))?;
        let mut start = 0;
        if folder.join("partition").exists() {
            start = number(&folder, "start")? * SECTOR_BYTES;
            folder.pop();
        }
        let (name, text) = (folder.file_name().unwrap_or_default().display(), |file| text(&folder, file));
        let [has_queue, is_mapper, is_raid] = ["mq", "dm", "md"].map(|part| folder.join(part).exists());
        let is_stacked = is_mapper || is_raid;
        ensure!(
            has_queue != is_stacked,
            Invalid,
            "{name} is a multipath device, or of a kind whose writes can't be traced"
        );
        device::ensure_no_other_writer(&folder)?;
        ensure!(text("queue/zoned").is_err() || text("queue/zoned")? == "none", Invalid, "{name} is zoned");
        ensure!(
            device::counts_writes(&folder),
            Invalid,
            "{name} doesn't count its writes; set its queue/iostats to 1"
        );
        let numbers = text("dev")?;
        let numbers =
            numbers.split_once(':').and_then(|(major, minor)| major.parse().ok().zip(minor.parse().ok()));
        let numbers = numbers.ok_or_else(|| error!(Invalid, "{name} has no device number"))?;
        let (bytes, sequence) = (number(&folder, "size")? * SECTOR_BYTES, number(&folder, "diskseq").ok());
        Ok((Self { folder, numbers, bytes, is_stacked, sequence }, start))
    }

    pub fn is_still_there(&self) -> bool {
        Self::under(&self.folder).is_ok_and(|(now, _)| now == *self)
    }
}

/// The sectors written and discarded, from a disk's open `stat` file.
pub fn sectors_changed(stat: &File) -> Option<u64> {
    sum_of_columns(stat, &[6, 13])
}

/// From a disk's open `inflight` file.
pub fn writes_in_flight(in_flight: &File) -> Option<u64> {
    sum_of_columns(in_flight, &[1])
}

fn sum_of_columns(file: &File, columns: &[usize]) -> Option<u64> {
    let mut text = [0; 512];
    let len = file.read_at(&mut text, 0).ok()?;
    let fields = Vec::from_iter(str::from_utf8(&text[..len]).ok()?.split_whitespace());
    columns.iter().try_fold(0u64, |sum, &column| Some(sum.wrapping_add(fields.get(column)?.parse().ok()?)))
}

fn text(folder: &Path, name: &str) -> Result<String> {
    let path = folder.join(name);
    Ok(fs::read_to_string(&path).context(|| format!("can't read {}", path.display()))?.trim().into())
}

fn number(folder: &Path, name: &str) -> Result<u64> {
    text(folder, name)?
        .parse()
        .map_err(|_| error!(Invalid, "{} holds no number", folder.join(name).display()))
}

#[test]
fn a_partition_lies_on_its_disk_and_what_others_may_write_to_is_refused() {
    let sys = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| {
        fs::create_dir_all(sys.path().join(name).parent().unwrap()).unwrap();
        fs::write(sys.path().join(name), text).unwrap();
    };
    let kinds = "sda/mq md0/md dm-0/dm dm-1/dm multipath/dm multipath/mq zoned/mq silent/mq session1/sdb/mq virtual/nbd0/mq zram0/x";
    for (disk, kind) in kinds.split(' ').filter_map(|name| name.rsplit_once('/')) {
        for (name, text) in [(kind, ""), ("dev", "8:0\n"), ("size", "99\n"), ("queue/iostats", "1\n")] {
            write(&format!("{disk}/{name}"), text);
        }
    }
    for partition in ["sda/sda1", "md0/md0p1", "session1/sdb/sdb1"] {
        ["partition", "start"].iter().for_each(|name| write(&format!("{partition}/{name}"), "63"));
    }
    write("zoned/queue/zoned", "host-managed");
    write("silent/queue/iostats", "0");
    let stack = |above: &str, beneath: &str| {
        let folder = sys.path().join(above).join("slaves");
        fs::create_dir_all(&folder).unwrap();
        std::os::unix::fs::symlink(sys.path().join(beneath), folder.join(beneath.replace('/', "-"))).unwrap();
    };
    [("md0", "sda/sda1"), ("dm-0", "md0/md0p1"), ("dm-1", "dm-0")]
        .iter()
        .for_each(|(above, beneath)| stack(above, beneath));
    let start = |name: &str| Disk::under(&sys.path().join(name)).ok().map(|(_, start)| start / 512);
    assert_eq!(["sda", "sda/sda1", "md0", "md0/md0p1", "dm-1"].map(start), [0, 63, 0, 63, 0].map(Some));
    assert_eq!(
        ["multipath", "zoned", "silent", "session1/sdb", "virtual/nbd0", "zram0"].map(start),
        [None; 6]
    );
    stack("md0", "session1/sdb/sdb1");
    assert_eq!(["md0", "dm-1"].map(start), [None; 2]);
}
