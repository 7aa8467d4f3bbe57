//! Decides how far a file system's word can be taken: that a file is unchanged, how long it is, and where its
//! holes are. Only what is known to be sound is believed. The rest is found out by reading.

mod clock;
mod file_system;
mod settle;
mod uptime;

use std::{
    fs::File,
    os::fd::{AsFd, BorrowedFd},
    time::Duration,
};

use cairn_format::tree::Entry;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use rustix::fs::OFlags;

pub use self::clock::Clock;
use self::{
    file_system::FileSystem,
    uptime::{Earlier, Mount, Uptime},
};
use super::{
    inspect::{self, Status},
    page_cache,
};

/// Direct writes come in multiples of this.
const SECTOR_BYTES: u64 = 512;

/// What can be relied on while one open file is read.
#[derive(Clone, Copy, Default)]
pub struct Assurance {
    /// Every write from now on moves the ctime. Otherwise the file gets no stamp, and is read again next time.
    pub writes_show: bool,
    /// What `SEEK_DATA` passes over is zeros.
    pub holes: bool,
    /// Reading ends where its size says.
    pub size: bool,
    /// Each read makes the content up anew.
    pub is_generated: bool,
}

/// What a pass knows of one device.
#[derive(Clone, Copy)]
struct Known {
    kind: FileSystem,
    /// The user has vouched for its timestamps.
    is_vouched_for: bool,
    /// An entry of the parent snapshot is still right if its stamp is the same.
    stamps_hold: bool,
    /// It has stayed mounted since the parent snapshot, so no other image has taken its place.
    is_same_mount: bool,
    mount: Option<u64>,
}

pub struct Trust {
    pub clock: Clock,
    uptime: Uptime,
    earlier: Earlier,
    vouched_for: Vec<u64>,
    devices: RwLock<FxHashMap<u64, Known>>,
}

impl Default for Trust {
    fn default() -> Self {
        let (clock, earlier) = (Clock::start(), Earlier::WithinUptime);
        Self {
            clock,
            uptime: Uptime::default(),
            earlier,
            vouched_for: Vec::new(),
            devices: RwLock::default(),
        }
    }
}

impl Trust {
    /// `vouched_for` lists the devices whose timestamps the user trusts. The rest describes the parent snapshot:
    /// what [`Self::record`] gave for it, and its time.
    pub fn new(vouched_for: Vec<u64>, recorded: &[u8], taken: Duration) -> Self {
        let uptime = Uptime::now();
        let earlier = Earlier::of(recorded, taken, &uptime);
        Self { uptime, earlier, vouched_for, ..Self::default() }
    }

    /// What the snapshot must keep, so that the next backup can tell whether its stamps still hold.
    pub fn record(&self) -> Vec<u8> {
        self.uptime.with_mounts(self.devices.read().values().filter_map(|known| known.mount).collect())
    }

    fn learn(&self, device: u64, file: BorrowedFd) -> Known {
        if let Some(&known) = self.devices.read().get(&device) {
            return known;
        }
        let kind = FileSystem::of(file);
        let is_vouched_for = self.vouched_for.contains(&device) && kind != FileSystem::Generated;
        let mount = if let FileSystem::Local(Some(name)) = kind { Mount::of(name, device) } else { None };
        let stamps_hold = is_vouched_for
            || match kind {
                FileSystem::Local(_) | FileSystem::Overlay => self.earlier.rules_out_a_crash(mount.as_ref()),
                FileSystem::Zfs => true,
                FileSystem::Memory | FileSystem::Generated | FileSystem::Unknown => false,
            };
        let mount = mount.map(|mount| mount.number);
        let is_same_mount = mount.is_some_and(|mount| self.earlier.met(mount));
        let known = Known { kind, is_vouched_for, stamps_hold, is_same_mount, mount };
        *self.devices.write().entry(device).or_insert(known)
    }

    /// For comparing the names in a folder, and the folder itself, with the parent snapshot.
    pub fn within<'t>(&'t self, folder: BorrowedFd<'t>, status: &Status) -> Within<'t> {
        Within { trust: self, folder, device: status.device, known: self.learn(status.device, folder) }
    }

    /// Ask before the first read of a regular file. `status` is the file's.
    pub fn settle(&self, file: &File, status: &Status) -> Assurance {
        let Known { kind, is_vouched_for, .. } = self.learn(status.device, file.as_fd());
        let ctime = status.stamp.ctime;
        let tick_is_over = kind != FileSystem::Generated && self.clock.has_left(ctime);
        let is_local = match kind {
            FileSystem::Local(_) | FileSystem::Overlay => {
                settle::wait_for_writes(file);
                settle::write_back(file) && (kind != FileSystem::Overlay || settle::has_birth_time(file))
            }
            _ => false,
        };
        let writes_show = match is_local {
            true => !self.may_be_written_directly(file, status),
            // Only seeming old proves nothing, since clocks jump.
            false => {
                (is_vouched_for || kind == FileSystem::Zfs)
                    && !self.clock.is_recent(ctime)
                    && cairn_sys::start_write_back(file)
            }
        };
        let is_exact = is_local || kind == FileSystem::Memory;
        Assurance {
            writes_show: tick_is_over && writes_show,
            holes: is_exact,
            size: is_exact,
            is_generated: kind == FileSystem::Generated,
        }
    }

    /// A write with `O_DIRECT` holds no lock while it is on its way to the disk, but it has thrown its pages out
    /// of the cache first. A file that was just written in the usual way still has them all.
    fn may_be_written_directly(&self, file: &File, status: &Status) -> bool {
        status.size.is_multiple_of(SECTOR_BYTES)
            && self.clock.is_fresh(status.stamp.ctime)
            && page_cache::cached_bytes(file, status.size)
                < status.size.min(status.allocated_bytes / 512 * 511)
    }
}

/// Tools that build file system images write whole seconds, often the same for every build, while the kernel
/// does so once in a billion times.
fn is_the_kernels(status: &Status) -> bool {
    status.stamp.ctime.nanoseconds != 0
}

pub struct Within<'t> {
    trust: &'t Trust,
    folder: BorrowedFd<'t>,
    device: u64,
    known: Known,
}

impl Within<'_> {
    /// Whether the content and xattrs that `old` records are still those of `name`, whose status this is.
    pub fn is_unchanged(&self, name: &[u8], status: &Status, old: &Entry) -> bool {
        status.matches(old)
            && self.known_of(name, status).is_some_and(|known| {
                known.is_vouched_for || (known.stamps_hold && (known.is_same_mount || is_the_kernels(status)))
            })
    }

    /// A file can be a mount point, and an overlay gives files other devices than their folders.
    fn known_of(&self, name: &[u8], status: &Status) -> Option<Known> {
        if status.device == self.device {
            return Some(self.known);
        }
        let known = self.trust.devices.read().get(&status.device).copied();
        known.or_else(|| {
            let file = inspect::open(self.folder, name, OFlags::PATH | OFlags::NOFOLLOW).ok()?;
            let is_the_same = Status::of(file.as_fd()).ok()?.device == status.device;
            is_the_same.then(|| self.trust.learn(status.device, file.as_fd()))
        })
    }
}
