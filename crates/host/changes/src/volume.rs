//! A mounted file system, and the device that it lies on.

use std::{
    fs::{self, File},
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd},
        unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt},
    },
    path::PathBuf,
};

use cairn_source::{
    device,
    trust::{FileSystem, volume},
};
use rustix::fs::{AtFlags, Mode, OFlags, fstat, fstatvfs, open, openat, statat};
use serde::{Deserialize, Serialize};

use crate::Why;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Ext4,
    Xfs,
    Btrfs,
}

pub struct Volume {
    /// Any folder of it.
    pub folder: File,
    pub inode: u64,
    pub device: u64,
    pub kind: Kind,
    /// This is another after each unmount.
    pub mount: u64,
    /// Stamps count for as long as this stays the same.
    pub life: u64,
}

/// The way back to a volume, which keeps nothing open.
pub struct Place {
    folder: PathBuf,
    device: u64,
    pub mount: u64,
    pub life: u64,
}

impl Place {
    /// A user may have put anything at the path by now. Any folder of the same mount will do.
    pub fn open(&self) -> Result<Volume, Why> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let folder =
            open(&self.folder, flags, Mode::empty()).map_err(Why::cannot("open the folder again"))?;
        let volume = Volume::of(folder.as_fd()).ok();
        volume
            .filter(|it| (it.device, it.mount, it.life) == (self.device, self.mount, self.life))
            .ok_or(Why::OtherMount)
    }
}

impl Volume {
    pub fn of(folder: BorrowedFd) -> Result<Self, Why> {
        let kind = match FileSystem::of(folder) {
            FileSystem::Local("ext4") => Kind::Ext4,
            FileSystem::Local("xfs") => Kind::Xfs,
            FileSystem::Local("btrfs") => Kind::Btrfs,
            _ => return Err(Why::OtherFileSystem),
        };
        // An opening of our own keeps the caller's descriptor from collecting the errors of a sync.
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let folder =
            File::from(openat(folder, c".", flags, Mode::empty()).map_err(Why::cannot("open the folder"))?);
        let status = fstat(&folder).map_err(Why::cannot("look at the folder"))?;
        let unknown = || Why::Failed("can't find the volume in /sys/fs".into());
        let mount = volume::mount_of(folder.as_fd()).ok_or_else(unknown)?;
        let life = volume::of(folder.as_fd()).ok_or_else(unknown)?.life;
        Ok(Self { folder, inode: status.st_ino, device: status.st_dev, kind, mount, life })
    }

    pub fn place(&self) -> Place {
        let folder =
            fs::read_link(format!("/proc/thread-self/fd/{}", self.folder.as_raw_fd())).unwrap_or_default();
        Place { folder, device: self.device, mount: self.mount, life: self.life }
    }

    /// The kernel's name for the device, such as `sda1`.
    pub fn device_name(&self) -> Result<String, Why> {
        device::name(self.device).ok_or_else(|| Why::Failed("can't find the volume's device".into()))
    }

    /// It is opened only for reading, and not exclusively.
    pub fn open_device(&self, flags: i32) -> Result<File, Why> {
        let path = format!("/dev/{}", self.device_name()?.replace('!', "/"));
        let cannot = format!("read {path}");
        let file =
            File::options().read(true).custom_flags(flags).open(&path).map_err(Why::cannot(&cannot))?;
        let found = file.metadata().map_err(Why::cannot(&cannot))?;
        let is_its = found.file_type().is_block_device() && found.rdev() == self.device;
        is_its.then_some(file).ok_or_else(|| Why::Failed(format!("{path} isn't the volume's device")))
    }

    pub fn used_inodes(&self) -> u64 {
        fstatvfs(&self.folder).map_or(u64::MAX, |found| found.f_files.saturating_sub(found.f_ffree))
    }

    /// Whether the folder is the first of its file system on the way from `/`.
    pub fn is_top(&self) -> bool {
        statat(&self.folder, c"..", AtFlags::empty())
            .is_ok_and(|above| above.st_dev != self.device || above.st_ino == self.inode)
    }

    /// Has the file system take up the timestamps that it so far holds only with the open inodes.
    pub fn sync(&self) -> Result<(), Why> {
        rustix::fs::syncfs(&self.folder).map_err(Why::cannot("sync the volume"))
    }
}
