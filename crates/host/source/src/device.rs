//! Asks the kernel where things lie on a block device, and who else may write to it.

use std::{
    ffi::OsStr,
    fs,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
};

use cairn_core::{Result, ensure};
pub use cairn_sys::extents;

/// The kernel's name for a block device, such as `sda1`.
pub fn name(device: u64) -> Option<String> {
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let link = fs::read_link(format!("/sys/dev/block/{major}:{minor}")).ok()?;
    link.file_name()?.to_str().map(String::from)
}

/// Parts of the paths in sysfs of disks that other machines may share: iSCSI, Fibre Channel, NVMe over fabrics, Ceph.
const SHARED_BUSES: [&str; 5] = ["/session", "/rport-", "/nvme-fabrics", "/nvme-subsystem", "/rbd"];
/// The kinds of virtual device that change only through this kernel. `zd` is a ZFS volume.
const OWN_KINDS: [&str; 5] = ["dm-", "md", "loop", "zram", "zd"];

/// Whether no other machine, and no program that serves it, can change the disk with this canonical folder in sysfs.
pub fn is_own(folder: &Path) -> bool {
    let (path, name) = (folder.to_string_lossy(), folder.file_name().unwrap_or_default().to_string_lossy());
    match path.contains("/virtual/") {
        true => OWN_KINDS.iter().any(|kind| name.starts_with(kind)),
        false => !SHARED_BUSES.iter().any(|bus| path.contains(bus)),
    }
}

/// Fails if another machine or user may write to the disk or partition with this folder in sysfs, or to any beneath it.
pub fn ensure_no_other_writer(folder: &Path) -> Result<()> {
    let folder = if folder.join("partition").exists() { folder.parent().unwrap_or(folder) } else { folder };
    let name = folder.file_name().unwrap_or_default().display();
    ensure!(is_own(folder), Invalid, "{name} may be written by another machine or program");
    let is_only_for_root = |image: fs::Metadata| image.uid() == 0 && image.mode() & 0o022 == 0;
    ensure!(
        image_of(folder).is_none_or(|image| image.metadata().is_ok_and(is_only_for_root)),
        Invalid,
        "{name} shows a file that others than root may write to"
    );
    // LVM adds and removes devices beneath a volume for each snapshot and move, so one that has just gone is no fault.
    let beneath = fs::read_dir(folder.join("slaves")).into_iter().flatten().flatten();
    beneath
        .filter_map(|link| link.path().canonicalize().ok())
        .try_for_each(|disk| ensure_no_other_writer(&disk))
}

/// Whether the kernel counts the writes to the disk or partition with this folder in sysfs.
pub fn counts_writes(folder: &Path) -> bool {
    let disk = folder.join(if folder.join("partition").exists() { ".." } else { "." });
    fs::read_to_string(disk.join("queue/iostats")).is_ok_and(|setting| setting.trim() == "1")
        // Device-mapper used to count whatever this setting said.
        || disk.join("dm").exists() && !is_linux_at_least(6, 4)
}

/// The file that a loop device shows.
pub fn image_of(folder: &Path) -> Option<PathBuf> {
    let line = fs::read(folder.join("loop/backing_file")).ok()?;
    Some(OsStr::from_bytes(line.strip_suffix(b"\n").unwrap_or(&line)).into())
}

pub(crate) fn is_linux_at_least(major: u32, minor: u32) -> bool {
    let system = rustix::system::uname();
    let release = system.release().to_string_lossy();
    let mut numbers =
        release.split(|letter: char| !letter.is_ascii_digit()).map(|number| number.parse().ok());
    (numbers.next().flatten(), numbers.next().flatten()) >= (Some(major), Some(minor))
}
