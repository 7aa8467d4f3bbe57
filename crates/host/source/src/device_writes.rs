//! Tells whether a block device has held still while it was read.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use crate::{
    device::{image_of, is_own},
    trust::settle_local,
};

/// What this kernel has counted of the writes that could change a device. A device has no timestamp, so it has held
/// still if this is the same before and after it was read.
#[derive(Debug, Default, PartialEq)]
pub struct Writes(Vec<u64>);

impl Writes {
    /// `None` if writes aren't counted or are under way, or if another machine may write to it.
    pub fn to(device: u64) -> Option<Self> {
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let mut writes = Self::default();
        writes.add(format!("/sys/dev/block/{major}:{minor}").as_ref(), true)?;
        Some(writes)
    }

    /// `is_exposed` says whether a write to the device with this folder could show in the one that is read.
    fn add(&mut self, folder: &Path, is_exposed: bool) -> Option<()> {
        let mut folder = folder.canonicalize().ok()?;
        // A guest that was given the whole disk writes past the partition's counters.
        if folder.join("partition").exists() {
            folder.pop();
        }
        let text = |name| fs::read_to_string(folder.join(name)).ok();
        let numbers = |name| -> Option<Vec<u64>> {
            text(name)?.split_whitespace().map(|word| word.parse().ok()).collect()
        };
        // `zfs receive` and `zfs rollback` change a ZFS volume without a write to it.
        let is_of_zfs = folder.file_name()?.as_encoded_bytes().starts_with(b"zd");
        (is_own(&folder) && !is_of_zfs).then_some(())?;
        if is_exposed {
            // A write is counted when it ends, so those under way are asked for first.
            let is_idle = numbers("inflight")?.get(1) == Some(&0);
            let counters =
                numbers("stat").filter(|_| is_idle && numbers("queue/iostats") == Some(vec![1]))?;
            // The sectors written and discarded, as in the kernel's `Documentation/block/stat.rst`.
            self.0.extend([*counters.get(6)?, *counters.get(13)?]);
        }
        if let Some(image) = image_of(&folder) {
            self.add_image(&image)?;
        }
        // Nothing writes to a logical volume's part of a disk except through that volume.
        let is_exposed = is_exposed && !text("dm/uuid").is_some_and(|uuid| uuid.starts_with("LVM-"));
        let mut beneath: Vec<_> =
            fs::read_dir(folder.join("slaves")).ok()?.flatten().map(|it| it.path()).collect();
        beneath.sort();
        beneath.iter().try_for_each(|device| self.add(device, is_exposed))
    }

    /// A loop device shows a file, which anyone may write to.
    fn add_image(&mut self, path: &Path) -> Option<()> {
        let image =
            fs::metadata(path).ok().filter(fs::Metadata::is_file).and_then(|_| fs::File::open(path).ok())?;
        let found = settle_local(&image).then(|| image.metadata().ok())??;
        self.0.extend([found.ino(), found.ctime() as u64, found.ctime_nsec() as u64]);
        Some(())
    }
}
