//! Tells a file from every copy of it, such as a restore makes. A copy can have the original's name, bytes, owner and times of
//! change, but not its birth.

use std::{
    fs::File,
    io,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::fs::MetadataExt,
    },
    time::SystemTime,
};

use cairn_source::inspect::magic_number;
use cairn_sys::fanotify::{Handle, VolumeId};
use serde::{Deserialize, Serialize};

const FUSE_MAGIC: u32 = 0x6573_5546;

/// The best that the file system knows. It outlasts a rename, a change of owner and a reboot.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Birth {
    Time(SystemTime),
    Handle(String),
    Inode(u64),
}

impl Birth {
    pub fn of(file: &File) -> io::Result<Self> {
        let found = file.metadata()?;
        let handle = || lasting_handle(file.as_fd(), b"").map(Self::Handle);
        Ok(found.created().ok().map(Self::Time).or_else(handle).unwrap_or(Self::Inode(found.ino())))
    }
}

/// The kernel's handle, which no later file with this inode has. An empty `name` means `opened` itself.
pub fn lasting_handle(opened: BorrowedFd, name: &[u8]) -> Option<String> {
    // Its handles don't last.
    let opened = Some(opened).filter(|&it| magic_number(it) != Some(FUSE_MAGIC))?;
    Some(hex::encode(Handle::at(VolumeId::of(opened).ok()?, opened, name).ok()?.bytes))
}

/// For a file whose birth wasn't noted. A restore gives a new file the mtime of the old one. The ctime says nothing, since
/// `chmod` sets it too.
pub fn is_younger_than_its_bytes(file: &File) -> io::Result<bool> {
    let found = file.metadata()?;
    let modified = found.modified()?;
    Ok(found.created().is_ok_and(|created| created > modified))
}
