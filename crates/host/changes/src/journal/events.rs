//! Which of the kernel's events name every changed inode, and where their fields lie.

use std::{fs, io, ops::Range, path::Path};

use super::page::{number, place_of};
use crate::volume::Kind;

/// Changes of xattrs and flags show only here. Linux has it from 6.2, and before that a [probe](super::probe) stands in.
pub const EXT4_HANDLES: &str = "ext4/ext4_journal_start_inode";
/// Under `lazytime` a write's new timestamps show only here. Any remount can turn that on, so it is always followed.
const LAZY_TIMES: &str = "writeback/writeback_mark_inode_dirty";
const EXT4: [&str; 3] = ["ext4/ext4_mark_inode_dirty", EXT4_HANDLES, LAZY_TIMES];
/// It comes only once for an inode between two writes of the log.
const XFS_PINS: &str = "xfs/xfs_inode_pin";
/// The second is for `lazytime`.
const XFS: [&str; 2] = [XFS_PINS, "xfs/xfs_update_time"];

pub fn names_for(kind: Kind) -> &'static [&'static str] {
    match kind {
        Kind::Ext4 => &EXT4,
        Kind::Xfs => &XFS,
        Kind::Btrfs => &[],
    }
}

/// How events name a volume.
#[derive(Clone)]
pub struct Address {
    pub kind: Kind,
    /// As the kernel writes a device's numbers internally.
    device: u64,
    /// Its disk's name as a target of writeback, which all partitions of a disk share.
    disk: Vec<u8>,
}

impl Address {
    pub fn of(device: u64, kind: Kind) -> io::Result<Self> {
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let folder = Path::new("/sys/dev/block").join(format!("{major}:{minor}"));
        let link =
            fs::read_link(folder.join(if folder.join("partition").exists() { "../bdi" } else { "bdi" }))?;
        let disk = link.file_name().unwrap_or_default().as_encoded_bytes().into();
        Ok(Self { kind, device: u64::from(major) << 20 | u64::from(minor), disk })
    }
}

pub struct Event {
    /// As it is called below `events`.
    pub name: String,
    pub kind: Kind,
    pub id: u64,
    inode: Range<usize>,
    volume: Range<usize>,
    names_disk: bool,
    pub is_pin: bool,
}

impl Event {
    /// Each record begins with its event's id.
    pub const ID: Range<usize> = 0..2;

    pub fn find(instance: &Path, name: &str, kind: Kind) -> io::Result<Self> {
        let format = fs::read_to_string(instance.join("events").join(name).join("format"))?;
        let names_disk = name == LAZY_TIMES;
        let parse = || {
            let id = format.lines().find_map(|line| line.strip_prefix("ID: "))?.parse().ok()?;
            let (inode, volume) =
                (place_of(&format, "ino")?, place_of(&format, if names_disk { "name" } else { "dev" })?);
            (place_of(&format, "common_type")? == Self::ID).then_some(())?;
            Some(Self { name: name.into(), kind, id, inode, volume, names_disk, is_pin: name == XFS_PINS })
        };
        parse().ok_or_else(|| io::Error::other("its format isn't understood"))
    }

    /// What lets through only the events of these volumes, and of those only the ones that no other event makes needless.
    pub fn filter(&self, volumes: &[&Address]) -> String {
        let is_of = |address: &&Address| match self.names_disk {
            true => format!("name == \"{}\"", String::from_utf8_lossy(&address.disk)),
            false => format!("dev == {}", address.device),
        };
        let volumes = Vec::from_iter(volumes.iter().map(is_of)).join(" || ");
        match &self.name[..] {
            // The flags for dirty pages and inodes lie in the lowest byte in every kernel, and the one for lazy times above it.
            LAZY_TIMES => format!("flags > 255 && ({volumes})"),
            // The kinds from 2 to 5 are for writes, blocks, names and truncations, which end by marking their inodes dirty.
            EXT4_HANDLES => format!("(type < 2 || type > 5) && ({volumes})"),
            _ => volumes,
        }
    }

    pub fn inode(&self, record: &[u8]) -> Option<u64> {
        number(record, &self.inode).filter(|_| record.len() >= self.volume.end)
    }

    pub fn concerns(&self, record: &[u8], address: &Address) -> bool {
        let is_its_disk =
            |name: &[u8]| name.strip_prefix(&address.disk[..]).is_some_and(|rest| rest.starts_with(&[0]));
        self.kind == address.kind
            && match self.names_disk {
                true => record.get(self.volume.clone()).is_some_and(is_its_disk),
                false => number(record, &self.volume) == Some(address.device),
            }
    }
}
