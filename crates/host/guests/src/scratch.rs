//! A guest's scratch folder, which is also its lock, and the room for what the guest overwrites during a backup.
//!
//! QEMU fails a guest's write if it can't copy the old bytes to the scratch image. So room is reserved ahead of each image's
//! end, where no other program can take it, and the backup is given up while that reserve is still there.

use std::{
    fs::{self, DirBuilder, File, Permissions, TryLockError},
    io,
    os::{
        fd::AsRawFd,
        unix::{
            fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt},
            net::UnixListener,
        },
    },
    path::{Path, PathBuf},
};

use cairn_core::{Context, Result, ensure, error};
use rustix::{
    fs::{FallocateFlags, fallocate, fstatvfs},
    io::Errno,
    process::geteuid,
};

use crate::{Guest, empty_image, tools::digest};

/// More than a fast disk takes between two looks and the end of the copying.
const RESERVE_BYTES: u64 = 1 << 30;
/// Guests' own images may grow on the same file system. They are left this much, or a twentieth of a small one, or the size of a small disk.
const LEFT_FREE_BYTES: u64 = 2 << 30;

/// QEMU's user must be able to pass through it, which rules out root's cache.
pub fn default_scratch(cache_dir: &Path) -> PathBuf {
    if geteuid().is_root() { "/var/lib/cairn-guests".into() } else { cache_dir.join("scratch") }
}

pub struct Scratch {
    path: PathBuf,
    folder: File,
}

impl Scratch {
    /// `None` while another backup has it.
    pub fn try_lock(parent: &Path, guest: &Guest) -> Result<Option<Self>> {
        let path = std::path::absolute(parent)?.join(format!("cairn-{}", &digest(&guest.identity())[..16]));
        let lock = || -> Result<_> {
            loop {
                [parent, &path].into_iter().try_for_each(make_passable)?;
                let folder = File::open(&path)?;
                match folder.try_lock() {
                    Err(TryLockError::WouldBlock) => return Ok(None),
                    locked => locked.map_err(io::Error::from)?,
                }
                // Its last holder may have removed it meanwhile.
                let Ok(found) = path.symlink_metadata() else { continue };
                ensure!(found.is_dir() && found.uid() == geteuid().as_raw(), Denied, "it is another user's");
                if found.ino() == folder.metadata()?.ino() {
                    return Ok(Some(folder));
                }
            }
        };
        let folder = lock().context(|| format!("can't use the scratch folder {path:?}"))?;
        Ok(folder.map(|folder| Self { path, folder }))
    }

    pub fn lock(parent: &Path, guest: &Guest) -> Result<Self> {
        Self::try_lock(parent, guest)?.ok_or_else(busy)
    }

    /// Fails if `folder` may be the scratch folder of another backup that is still running.
    pub fn check_abandoned(&self, folder: &Path) -> Result<()> {
        let is_held = folder != self.path
            && File::open(folder).map_or_else(
                |cause| cause.kind() != io::ErrorKind::NotFound,
                |open| open.try_lock().is_err(),
            );
        if is_held { Err(busy()) } else { Ok(()) }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A socket's path may have 107 bytes. This one is short wherever the folder is, and lasts as long as the lock.
    pub fn socket(&self, name: &str) -> PathBuf {
        format!("/proc/{}/fd/{}/sockets/{name}", std::process::id(), self.folder.as_raw_fd()).into()
    }

    /// Only this user can connect to it.
    pub fn listen(&self, name: &str) -> Result<UnixListener> {
        DirBuilder::new().recursive(true).mode(0o700).create(self.path.join("sockets"))?;
        let _ = fs::remove_file(self.socket(name));
        UnixListener::bind(self.socket(name)).context(|| format!("can't make a socket in {:?}", self.path))
    }

    pub fn create_file(&self, name: &str) -> io::Result<File> {
        File::options().read(true).write(true).create_new(true).mode(0o600).open(self.path.join(name))
    }

    /// An empty qcow2 image for a disk of that size, with its reserve.
    pub fn create_image(&self, name: &str, disk_bytes: u64) -> Result<File> {
        self.check_spare(0, disk_bytes)?;
        let image = self.create_file(name)?;
        empty_image::write(&image, disk_bytes)
            .context(|| format!("can't make an image in {:?}", self.path))?;
        self.reserve(&image, disk_bytes).map(|()| image)
    }

    /// Keeps the reserve ahead of the scratch image of a disk of that size.
    pub fn reserve(&self, image: &File, disk_bytes: u64) -> Result<()> {
        let found = image.metadata()?;
        let ahead = largest_image(disk_bytes).saturating_sub(found.len()).min(RESERVE_BYTES);
        let missing = (found.len() + ahead).saturating_sub(found.blocks() * 512).min(ahead);
        self.check_spare(missing, disk_bytes)?;
        if missing == 0 {
            return Ok(());
        }
        match fallocate(image, FallocateFlags::KEEP_SIZE, found.len(), ahead) {
            // Where nothing can be reserved, the room that was just seen to be free has to do.
            Ok(()) | Err(Errno::OPNOTSUPP | Errno::INTR) => Ok(()),
            Err(_) => Err(self.full()),
        }
    }

    /// Fails unless so many `bytes` can be taken, besides what is left to the guests.
    pub fn check_spare(&self, bytes: u64, disk_bytes: u64) -> Result<()> {
        let found = fstatvfs(&self.folder).map_err(io::Error::from)?;
        let left_free = LEFT_FREE_BYTES.min(found.f_blocks * found.f_frsize / 20).min(disk_bytes);
        if found.f_bavail * found.f_frsize < bytes + left_free { Err(self.full()) } else { Ok(()) }
    }

    /// Fails if a write to the file was lost on its way to the disk, after which a read may have given zeros. QEMU never
    /// flushes a scratch file, so only this hears of that. `file` must have been open since before the first write.
    /// The kernel remembers such a loss, so the file may be emptied first, and then nothing need be written out.
    pub fn check_written(&self, file: &File) -> Result<()> {
        file.sync_data().context(|| {
            format!("{:?} lost what QEMU had copied there; check its disk, or set --scratch", self.path)
        })
    }

    fn full(&self) -> cairn_core::Error {
        let path = &self.path;
        error!(
            Full,
            "{path:?} lacks room for what the guest overwrites during its backup; free some, or set --scratch"
        )
    }

    /// Call this only once the guest is released. The note of a freeze stays.
    pub fn empty(&self) -> Result<()> {
        for entry in fs::read_dir(&self.path)? {
            let path = entry?.path();
            if path.is_dir() {
                fs::remove_dir_all(path)?;
            } else if !path.ends_with(crate::agent::FROZEN) {
                // While its guest is paused, QEMU keeps the descriptors that it was handed, and so would keep their room.
                let _ = File::create(&path);
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

impl Drop for Scratch {
    /// A folder that still notes something stays.
    fn drop(&mut self) {
        let _ = fs::remove_dir(&self.path);
    }
}

fn busy() -> cairn_core::Error {
    error!(Unavailable, "another backup of this guest is running")
}

/// With qcow2's tables.
fn largest_image(disk_bytes: u64) -> u64 {
    disk_bytes + disk_bytes / 1024 + (1 << 20)
}

/// A folder that exists keeps its mode. A new one lets QEMU's user through, whatever the umask.
fn make_passable(folder: &Path) -> io::Result<()> {
    if !folder.exists() {
        DirBuilder::new().recursive(true).mode(0o711).create(folder)?;
        fs::set_permissions(folder, Permissions::from_mode(0o711))?;
    }
    Ok(())
}
