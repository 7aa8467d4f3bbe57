//! Mounting on the very folder that was checked for planted symlinks.

use std::{
    fs::File,
    io,
    os::fd::{AsFd, AsRawFd, OwnedFd},
    path::Path,
};

use fuser::{Config, Filesystem, MountOption, Session, SessionACL, SessionUnmounter};
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    process::{geteuid, getgid, getuid},
};

use crate::approach::{Missing, path_of, reach};

pub enum Unmounter {
    Helper(SessionUnmounter),
    /// It unmounts when it is dropped too.
    Own {
        folder: Option<OwnedFd>,
        device: OwnedFd,
    },
}

/// Root mounts through the folder's descriptor, since the library would look the name up again. Any other user lends no
/// rights to whoever swaps the folder for a symlink, and needs `fusermount3`.
pub fn attach<F: Filesystem>(files: F, name: String, point: &Path) -> io::Result<(Session<F>, Unmounter)> {
    let (folder, mut config) = (reach(point, Missing::Fail)?.folder, Config::default());
    if !geteuid().is_root() {
        config.mount_options =
            vec![MountOption::FSName(name), MountOption::RO, MountOption::NoSuid, MountOption::NoDev];
        let mut session = Session::new(files, point, &config)?;
        let unmounter = Unmounter::Helper(session.unmount_callable());
        return Ok((session, unmounter));
    }
    let device = OwnedFd::from(File::options().read(true).write(true).open("/dev/fuse")?);
    let (user, group, served) = (getuid().as_raw(), getgid().as_raw(), device.try_clone()?);
    let options = format!("fd={},rootmode=40000,user_id={user},group_id={group}", device.as_raw_fd());
    let flags = MsFlags::MS_RDONLY | MsFlags::MS_NOSUID | MsFlags::MS_NODEV;
    mount(Some(&*name), &*path_of(folder.as_fd()), Some("fuse"), flags, Some(&*options))?;
    let unmounter = Unmounter::Own { folder: Some(folder), device };
    Ok((Session::from_fd(files, served, SessionACL::Owner, config)?, unmounter))
}

impl Unmounter {
    pub fn unmount(&mut self) -> io::Result<()> {
        match self {
            Self::Helper(helper) => helper.unmount(),
            Self::Own { folder, device } => {
                // The device reports an error once the mount is gone. Whatever is on the folder then isn't ours.
                let mut asked = [PollFd::new(device, PollFlags::empty())];
                poll(&mut asked, Some(&Timespec::default()))?;
                if let Some(folder) = folder.take()
                    && !asked[0].revents().contains(PollFlags::ERR)
                {
                    umount2(&*path_of(folder.as_fd()), MntFlags::MNT_DETACH)?;
                }
                Ok(())
            }
        }
    }
}

impl Drop for Unmounter {
    fn drop(&mut self) {
        if matches!(self, Self::Own { .. }) {
            let _ = self.unmount();
        }
    }
}
