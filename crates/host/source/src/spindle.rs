//! Finds out whether a file lies on a spinning disk, and gives that disk's head to one reader at a time.

use std::{
    collections::BTreeMap,
    fs,
    os::fd::BorrowedFd,
    path::{Path, PathBuf},
};

use parking_lot::{Mutex, MutexGuard};

use crate::trust::btrfs_uuid;

/// One spinning disk, or one array of them. Many virtual disks call themselves so, whatever lies beneath.
#[derive(Default)]
pub struct Spindle(Mutex<()>);

/// What each device was found to lie on, and the disks by their folders in sysfs.
type Known = (BTreeMap<u64, Option<&'static Spindle>>, BTreeMap<PathBuf, &'static Spindle>);

impl Spindle {
    /// `device` is that of the file's file system, or the one that the file stands for. `None` for an SSD or a share.
    pub fn under(file: BorrowedFd, device: u64) -> Option<&'static Self> {
        static KNOWN: Mutex<Known> = Mutex::new((BTreeMap::new(), BTreeMap::new()));
        let (devices, disks) = &mut *KNOWN.lock();
        *devices.entry(device).or_insert_with(|| {
            let disk = whole_disk(&folder_of(file, device)?)?;
            let spins = fs::read(disk.join("queue/rotational")).ok()?.starts_with(b"1");
            spins.then(|| *disks.entry(disk).or_insert_with(|| Box::leak(Box::default())))
        })
    }

    /// For tests.
    pub fn imagined() -> &'static Self {
        static IMAGINED: Spindle = Spindle(Mutex::new(()));
        &IMAGINED
    }

    /// Whoever holds this has the head. Two readers that took turns at each request would seek at each.
    pub fn turn(&self) -> MutexGuard<'_, ()> {
        self.0.lock()
    }
}

/// The block device's folder in sysfs. Btrfs gives its files a device that has none.
fn folder_of(file: BorrowedFd, device: u64) -> Option<PathBuf> {
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    if major != 0 {
        return Some(format!("/sys/dev/block/{major}:{minor}").into());
    }
    devices_in(Path::new(&format!("/sys/fs/btrfs/{}/devices", btrfs_uuid(file)?))).into_iter().min()
}

/// Partitions and logical volumes share the head of the disk that they lie on.
fn whole_disk(device: &Path) -> Option<PathBuf> {
    let mut device = device.canonicalize().ok()?;
    if device.join("partition").exists() {
        device.pop();
    }
    match &devices_in(&device.join("slaves"))[..] {
        [only] => whole_disk(only),
        _ => Some(device),
    }
}

fn devices_in(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

#[test]
fn a_volume_on_one_partition_shares_its_disk_and_an_array_is_a_disk_of_its_own() {
    let sys = tempfile::tempdir().unwrap();
    let path = |name: &str| sys.path().canonicalize().unwrap().join(name);
    for folder in ["sda/sda1/partition", "sdb", "dm-0/slaves", "md0/slaves"] {
        fs::create_dir_all(path(folder)).unwrap();
    }
    for (link, to) in
        [("dm-0/slaves/sda1", "sda/sda1"), ("md0/slaves/sda1", "sda/sda1"), ("md0/slaves/sdb", "sdb")]
    {
        std::os::unix::fs::symlink(path(to), path(link)).unwrap();
    }
    let found = ["sda/sda1", "dm-0", "md0"].map(|name| whole_disk(&path(name)).unwrap());
    assert_eq!(found, ["sda", "sda", "md0"].map(path));
}
