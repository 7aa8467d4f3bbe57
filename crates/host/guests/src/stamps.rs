//! Tells whether an image has been written to, where no bitmap would.

use std::{
    fs::{self, File, Metadata},
    os::{
        fd::AsFd,
        unix::fs::{FileTypeExt, MetadataExt},
    },
    path::{Path, PathBuf},
};

use cairn_core::{Context, Result};
use cairn_source::{
    device::{counts_writes, is_own},
    trust::volume,
};

use crate::tools::digest;

/// A digest that any write to the image changes.
pub fn of_image(path: &Path) -> Result<String> {
    let found = path.metadata().context(|| format!("can't find {path:?}"))?;
    if !found.is_file() {
        return of_device(&found);
    }
    let times = (found.mtime(), found.mtime_nsec(), found.ctime(), found.ctime_nsec());
    // A crash can keep an overwrite and lose its times (rule 28).
    let volume = volume::of(File::open(path).context(|| format!("can't open {path:?}"))?.as_fd());
    Ok(digest(&(volume.map(|it| it.life), found.ino(), found.len(), times)))
}

/// The same for an image that a guest only reads. libvirt changes such a file's owner, and each hypervisor may have its own
/// copy. `None` if a write mightn't show.
pub fn of_base(path: &Path) -> Option<String> {
    let found = path.metadata().ok()?;
    if found.file_type().is_block_device() {
        let folder = PathBuf::from(folder_of(&found));
        return of_device(&found).ok().filter(|_| counts_writes(&folder) && !is_shared(&folder));
    }
    Some(digest(&(found.len(), found.mtime(), found.mtime_nsec())))
}

/// Whether another machine may write to the device with this folder in sysfs, or to one beneath it.
fn is_shared(folder: &Path) -> bool {
    let Ok(mut disk) = folder.canonicalize() else { return true };
    if disk.join("partition").exists() {
        disk.pop();
    }
    let mut beneath = fs::read_dir(disk.join("slaves")).into_iter().flatten().flatten();
    !is_own(&disk) || beneath.any(|link| is_shared(&link.path()))
}

fn folder_of(device: &Metadata) -> String {
    format!("/sys/dev/block/{}:{}", rustix::fs::major(device.rdev()), rustix::fs::minor(device.rdev()))
}

/// The kernel counts only this machine's writes, and starts again with each boot and each new device of that number.
fn of_device(found: &Metadata) -> Result<String> {
    let folder = folder_of(found);
    let since = (fs::read_to_string("/proc/sys/kernel/random/boot_id")?, fs::metadata(&folder)?.ino());
    // This counts the changes of its medium, such as a loop device's file. A partition has none.
    let medium = fs::read_to_string(format!("{folder}/diskseq")).ok();
    let counts = fs::read_to_string(format!("{folder}/stat"))?;
    // These are the sectors that were written, and those that were discarded.
    Ok(digest(&(since, medium, [6, 13].map(|field| counts.split_whitespace().nth(field)))))
}

#[test]
fn a_volume_is_shared_if_a_disk_beneath_it_is() {
    let sysfs = tempfile::tempdir().unwrap();
    let volume = sysfs.path().join("virtual/block/dm-0");
    fs::create_dir_all(volume.join("slaves")).unwrap();
    for (disk, is_remote) in [("ata1/block/sda/sda1", false), ("host2/session1/block/sdb/sdb1", true)] {
        let disk = sysfs.path().join(disk);
        fs::create_dir_all(disk.join("partition")).unwrap();
        std::os::unix::fs::symlink(&disk, volume.join("slaves").join(disk.file_name().unwrap())).unwrap();
        assert_eq!(is_shared(&volume), is_remote);
    }
}
