//! Decides how far a file system's word can be taken: that a file is unchanged, how long it is, and where its
//! holes are. Only what is known to be sound is believed. The rest is found out by reading.
//!
//! A stamp counts only on the same [`volume`], in the same mount or across a seal, and for a backup with the same privileges.
//!
//! # Rule 28: A stamp counts only while every write would move it
//!
//! A file gets a stamp only if it had rested for five minutes when it was read, and every later write will move the
//! stamp. A *seal* is proof, taken after the unmount, that a mount ended cleanly and that this is the very next one.
//! Any other new mount counts as a crash. A volume's snapshot that Cairn made counts as its origin, as of just before
//! it was made. On a trusted share, a stamp counts only once two backups, a tick apart, have seen it.
//!
//! Each backup also compares a share of the stamped files with its parent, as far as its time allows.

mod clock;
mod file_system;
pub mod first_sight;
mod server_clock;
mod settle;
pub mod spot_check;
pub mod volume;
mod zfs;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    os::fd::{AsFd, BorrowedFd},
    sync::{Arc, Once},
    time::{Duration, Instant},
};

use cairn_format::{
    surroundings::{Surroundings, Volume},
    tree::{Entry, Stamp},
};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use rustix::{fs::OFlags, thread::CapabilitySet};

use self::server_clock::ServerClocks;
pub(crate) use self::volume::btrfs_uuid;
pub use self::{
    clock::Clock,
    file_system::FileSystem,
    settle::SettleTime,
    spot_check::{Budget, Speed, SpotCheck, Stripes},
};
use super::{
    inspect::{self, Status},
    stand_ins::{Origin, StandIns},
};

/// Every node keeps a snapshot's record in memory. Files on any further volumes are read each time.
const MOST_VOLUMES: usize = 2000;
/// Any further files that await a check get no stamp.
const MOST_UNCHECKED: usize = 2000;
/// Raise this when a release has stamped files that it shouldn't have. Every host then reads everything once.
const STAMP_RULES: u32 = 2;

/// What can be relied on while one open file is read.
#[derive(Clone, Copy, Default)]
pub struct Assurance {
    /// Every write from now on moves the ctime. Otherwise the file gets no stamp, and is read again next time.
    pub writes_show: bool,
    /// An unmoved ctime shows that no write has begun since, even if the file may get no stamp.
    pub later_writes_show: bool,
    /// Until then, a direct write that had already begun may land.
    pub direct_write_deadline: Option<Instant>,
    /// A stamp that was taken under the same value counts. This is for what isn't in the parent snapshot.
    pub stamp_scope: Option<[u64; 2]>,
    /// It lies on a disk of this machine.
    pub is_local: bool,
    /// Its mode and ACL are all that keeps anyone from it, or the user has said to go by those.
    pub shows_access: bool,
    /// Its pages are cached under its own inode, and not under that of a file beneath.
    pub has_own_pages: bool,
    /// What `SEEK_DATA` passes over is zeros.
    pub holes: bool,
    /// Reading ends where its size says.
    pub size: bool,
    /// Each read makes the content up anew.
    pub is_generated: bool,
}

/// Which volume a path lies on now, and which it lay on in the parent snapshot.
#[derive(Clone, Copy, Default)]
pub struct Ground {
    path_hash: u64,
    device: u64,
    known: Known,
    then: Volume,
}

/// What a pass knows of one device.
#[derive(Clone, Copy, Default)]
struct Known {
    kind: FileSystem,
    /// The user has vouched for its timestamps.
    is_vouched_for: bool,
    volume: Volume,
}

impl Known {
    /// Whether its stamps count, though they may come from another machine's clock.
    fn has_server_clock(&self) -> bool {
        self.is_vouched_for && !matches!(self.kind, FileSystem::Local(_) | FileSystem::Zfs)
    }

    /// Two stamps can be compared only if this is the same for both.
    fn scope(&self, status: &Status) -> Option<u64> {
        // Tools that build file system images write whole seconds, often the same for every build, while the kernel
        // does so once in a billion times. An image can't be swapped while it is mounted.
        let span = if status.stamp.ctime.nanoseconds == 0 { self.volume.mount } else { self.volume.life };
        if self.is_vouched_for { Some(0) } else { (self.volume != Volume::default()).then_some(span) }
    }
}

#[derive(Default)]
pub struct Trust {
    pub clock: Clock,
    /// Whether a file counts as public if its own mode and ACL let everyone read it, wherever it lies.
    pub shares_closed_folders: bool,
    privileges: u64,
    parent: Option<Surroundings>,
    vouched_for: Vec<u64>,
    origins: BTreeMap<u64, Origin>,
    broken: Arc<Mutex<BTreeSet<u64>>>,
    pub live: Option<Arc<crate::live::LiveMounts>>,
    is_import: bool,
    devices: RwLock<FxHashMap<u64, Known>>,
    volumes: Mutex<BTreeMap<u64, Volume>>,
    unchecked: Mutex<BTreeSet<u64>>,
    settle_time: SettleTime,
    pub spot_check: SpotCheck,
    zfs_swaps: Mutex<zfs::Swaps>,
    server_clocks: ServerClocks,
    /// As the folders show them. Anyone can set those times on some shares, so no file's stamp rests on them.
    folder_clocks: ServerClocks,
}

impl Trust {
    /// `vouched_for` lists the devices whose timestamps the user trusts. `recorded` is the parent's surroundings.
    pub fn new(vouched_for: Vec<u64>, recorded: &[u8]) -> Self {
        Self {
            privileges: privileges(),
            parent: Surroundings::decode(recorded),
            vouched_for,
            ..Self::default()
        }
    }

    /// No stamp counts across a change of this time, since a shorter one may have let a write through.
    pub fn settling_for(self, settle_time: SettleTime) -> Self {
        let change = volume::hash(self.settle_time.0) ^ volume::hash(settle_time.0);
        Self { settle_time, privileges: self.privileges ^ change, ..self }
    }

    /// Whether the parent, if there is one, was made with the privileges and settings under which this pass judges its stamps.
    pub fn has_parents_privileges(&self) -> bool {
        self.parent.as_ref().is_none_or(|parent| parent.privileges == self.privileges)
    }

    /// Says which of the unchanged files are read anyway.
    pub fn checking(self, spot_check: SpotCheck) -> Self {
        Self { spot_check, ..self }
    }

    /// The pieces in which a file is checked while its stamp is unchanged.
    pub fn stripes(&self, inode: u64, size: u64, stripe_bytes: u64) -> Stripes<'_> {
        self.spot_check.stripes(inode / spot_check::INODES_CHECKED_TOGETHER, size, stripe_bytes)
    }

    /// The inodes of the files that must be opened whatever their stamps say.
    pub fn parents_unchecked(&self) -> impl Iterator<Item = u64> {
        self.parent.iter().flat_map(|parent| &parent.unchecked).copied()
    }

    pub fn is_parents_unchecked(&self, status: &Status) -> bool {
        self.parent.as_ref().is_some_and(|parent| parent.unchecked.contains(&status.stamp.inode))
    }

    /// Whether the parent is known to have had this very mount of this volume here.
    pub fn is_parents_volume(&self, ground: &Ground) -> bool {
        self.parent.as_ref().is_some_and(|parent| parent.volumes.len() < MOST_VOLUMES)
            && ground.known.volume == ground.then
            && ground.then != Volume::default()
    }

    /// Like [`Assurance::has_own_pages`], for a device that the pass has met.
    pub fn has_own_pages(&self, device: u64) -> bool {
        matches!(self.kind_of(device), FileSystem::Local(_))
    }

    fn kind_of(&self, device: u64) -> FileSystem {
        self.devices.read().get(&device).map(|known| known.kind).unwrap_or_default()
    }

    /// For a fleet whose hosts trust each other. It saves each host its own copy of an application that lies in
    /// closed homes. It is off by default, since any host can then test guesses at a password in a file of mode 0644 in a
    /// closed home. See `journal/private-files.md`.
    pub fn sharing_closed_folders(self, shares: bool) -> Self {
        // No stamp counts across a change of this, so each file is read once more and named by the new rule.
        Self { shares_closed_folders: shares, privileges: self.privileges ^ u64::from(shares), ..self }
    }

    /// A volume's snapshot that Cairn made counts as its origin, whose inodes and ctimes it has.
    pub fn reading(self, stand_ins: &StandIns) -> Self {
        Self {
            origins: stand_ins.origins.clone(),
            broken: stand_ins.broken.clone(),
            live: stand_ins.live.clone(),
            is_import: stand_ins.date.is_some(),
            ..self
        }
    }

    /// Whether the modes and ACLs on this ground are all that keeps anyone out. A server may have rules that its mount
    /// doesn't show, and an archive may lack ACLs, or the folders above its paths.
    pub fn shows_access(&self, ground: &Ground) -> bool {
        !self.is_import && !ground.has_foreign_clock()
    }

    /// What the snapshot must keep, so that the next backup can tell whether its stamps still hold.
    pub fn record(&self) -> Surroundings {
        let mut volumes = self.volumes.lock().clone();
        for known in self.broken.lock().iter().filter_map(|device| self.devices.read().get(device).copied()) {
            volumes.values_mut().filter(|it| **it == known.volume).for_each(|it| *it = Volume::default());
        }
        Surroundings {
            privileges: self.privileges,
            volumes,
            unchecked: self.unchecked.lock().clone(),
            ..Default::default()
        }
    }

    fn learn(&self, device: u64, file: BorrowedFd) -> Known {
        if let Some(&known) = self.devices.read().get(&device) {
            return known;
        }
        let file = self.origins.get(&device).map_or(file, |origin| origin.folder.as_fd());
        let kind = FileSystem::of(file);
        let is_vouched_for = self.vouched_for.contains(&device) && kind != FileSystem::Generated;
        let volume = match volume::of(file) {
            Some(volume) if kind == FileSystem::Zfs => self.since_last_swap(volume, file, is_vouched_for),
            volume => volume.unwrap_or_default(),
        };
        *self.devices.write().entry(device).or_insert(Known { kind, is_vouched_for, volume })
    }

    /// Each swap of a dataset's content makes it another volume.
    fn since_last_swap(&self, volume: Volume, file: BorrowedFd, is_vouched_for: bool) -> Volume {
        static WARNING: Once = Once::new();
        let device = Status::of(file).map(|status| status.device).or(Err(zfs::NoHistory));
        match device.and_then(|device| self.zfs_swaps.lock().last_on(device)) {
            Ok(None) => volume,
            Ok(Some(swap)) => {
                Volume { mount: volume::hash((volume.mount, swap)), life: volume::hash((volume.life, swap)) }
            }
            Err(zfs::NoHistory) if is_vouched_for => volume,
            Err(zfs::NoHistory) => {
                WARNING.call_once(|| {
                    tracing::warn!(
                        "every file on ZFS is read, since `zpool history` can't be run to rule out a rollback; run as \
                         root outside a container, or add --trust-timestamps PATH and use --force after each rollback"
                    );
                });
                Volume::default()
            }
        }
    }

    /// For an open folder, which is called `name` in the one above. Above `/` lies the default ground.
    pub fn folder(&self, above: &Ground, name: &[u8], folder: BorrowedFd, status: &Status) -> Ground {
        let is_known = status.device == above.device && !above.has_foreign_clock();
        self.step(above, name, status, if is_known { above.known } else { self.learn(status.device, folder) })
    }

    /// For any other name. It can be a mount point, and an overlay gives files other devices than their folders.
    pub fn file(&self, above: &Ground, name: &[u8], folder: BorrowedFd, status: &Status) -> Ground {
        let device = status.device;
        let known = (device == above.device).then_some(above.known);
        let known = known.or_else(|| self.devices.read().get(&device).copied()).or_else(|| {
            let file = inspect::open(folder, name, OFlags::PATH).ok()?;
            (Status::of(file.as_fd()).ok()?.device == device).then(|| self.learn(device, file.as_fd()))
        });
        self.step(above, name, status, known.unwrap_or_default())
    }

    fn step(&self, above: &Ground, name: &[u8], status: &Status, known: Known) -> Ground {
        if known.has_server_clock() && self.clock.is_after(status.stamp.ctime) {
            self.server_clocks.note(status);
        }
        // This is FNV-1a. Snapshots keep its results, so it must not change.
        let mix = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
        let path_hash = name.iter().chain(b"/").fold(above.path_hash, mix);
        if known.volume != above.known.volume && self.volumes.lock().len() < MOST_VOLUMES {
            self.volumes.lock().insert(path_hash, known.volume);
        }
        let then = self.parent.as_ref().and_then(|parent| parent.volumes.get(&path_hash));
        Ground { path_hash, device: status.device, known, then: *then.unwrap_or(&above.then) }
    }

    /// Whether the content and xattrs that `old` records are still those of the name with this ground and status.
    pub fn is_unchanged(&self, ground: &Ground, status: &Status, old: &Entry) -> bool {
        let scope = |volume| Known { volume, ..ground.known }.scope(status);
        // See `Ground::still_has_flags`. A folder is open anyway, so its flags are simply read again.
        let may_hide_flags = ground.known.kind == FileSystem::Zfs && status.file_type.is_dir();
        status.matches(old)
            && !may_hide_flags
            && self.has_parents_privileges()
            && !self.is_parents_unchecked(status)
            && scope(ground.known.volume).is_some_and(|now| Some(now) == scope(ground.then))
    }

    /// Comes before a name is read whose entry in the parent has this stamp. It waits at most one tick in a whole pass.
    pub fn await_second_sight(&self, earlier: Option<Stamp>) {
        if let Some(stamp) = earlier.filter(|stamp| first_sight::is_marked(*stamp)) {
            self.server_clocks.wait_a_tick_from_start(first_sight::unmarked(stamp).ctime);
        }
    }

    /// What an entry on this device may keep of its `stamp`. `earlier` is the one that [was awaited](Self::await_second_sight).
    pub fn stamp_to_keep(&self, device: u64, stamp: Stamp, earlier: Option<Stamp>) -> Stamp {
        let is_first_sight = self.is_vouched_for(device)
            && self.devices.read().get(&device).is_some_and(Known::has_server_clock)
            && earlier.map(first_sight::unmarked) != Some(stamp);
        if is_first_sight { first_sight::marked(stamp) } else { stamp }
    }

    /// Has the next backup open this file whatever its stamp, which also says where it has moved. False if there is no room.
    pub fn note_unchecked(&self, status: &Status) -> bool {
        let mut unchecked = self.unchecked.lock();
        let has_room = unchecked.len() < MOST_UNCHECKED;
        unchecked.extend(has_room.then_some(status.stamp.inode));
        has_room
    }

    /// Whether every later change of a name's xattrs will give it another ctime.
    pub fn has_left_tick(&self, status: &Status) -> bool {
        let ctime = status.stamp.ctime;
        let has_server_clock =
            || self.devices.read().get(&status.device).is_some_and(Known::has_server_clock);
        if self.is_vouched_for(status.device) && has_server_clock() && !self.server_clocks.has_left(status) {
            return false;
        }
        self.origins
            .get(&status.device)
            .map_or_else(|| self.clock.has_left(ctime), |origin| origin.clock.had_left(ctime))
    }

    /// How long a change to this folder may still leave its ctime as it is, if it is on a share that counts in coarse steps, or
    /// whose clock is ahead of the one that stamps our files.
    pub fn rest_of_servers_tick(&self, folder: &Status, is_past_by_our_clock: bool) -> Duration {
        if is_past_by_our_clock && clock::resolution(folder.stamp.ctime) < 10 * clock::MILLISECOND
            || !self.has_foreign_clock(folder.device)
        {
            return Duration::ZERO;
        }
        self.folder_clocks.note(folder);
        self.folder_clocks.rest_of_tick(folder)
    }

    /// Like [`Ground::has_foreign_clock`], for a device that the pass has met.
    pub fn has_foreign_clock(&self, device: u64) -> bool {
        self.devices.read().get(&device).is_none_or(|known| known.kind == FileSystem::Unknown)
    }

    /// The volume of which this device is a snapshot that Cairn made.
    pub fn origin(&self, device: u64) -> Option<&Origin> {
        self.origins.get(&device)
    }

    /// A volume's snapshot has another device each time, so the names of one file are told by its origin's.
    pub fn lasting_device(&self, device: u64) -> u64 {
        self.origins.get(&device).map_or(device, |origin| origin.device)
    }

    /// From just before Cairn made the first of the volumes' snapshots, if it made any.
    pub fn before_snapshots(&self) -> Option<Clock> {
        self.origins.values().next().map(|origin| origin.clock)
    }

    pub fn is_vouched_for(&self, device: u64) -> bool {
        self.vouched_for.contains(&device)
    }

    /// Ask before the first read of a regular file. `status` is the file's.
    pub fn settle(&self, file: &File, status: &Status) -> Assurance {
        let known @ Known { kind, is_vouched_for, .. } = self.learn(status.device, file.as_fd());
        let (ctime, has_own_pages) = (status.stamp.ctime, matches!(kind, FileSystem::Local(_)));
        if let Some(Origin { clock, .. }) = self.origins.get(&status.device) {
            // The file holds still, but its stamp will be compared with the origin's. There a write may have been under way
            // when the snapshot was made. LVM and Btrfs first write back what is mapped, and ZFS doesn't.
            let is_zfs = kind == FileSystem::Zfs;
            return Assurance {
                writes_show: clock.had_left(ctime)
                    && self.settle_time.had_passed(ctime, clock)
                    && !(is_zfs && clock.is_recent(ctime)),
                later_writes_show: true,
                stamp_scope: known.scope(status).map(|scope| [self.privileges, scope]),
                is_local: !is_zfs,
                has_own_pages,
                shows_access: self.shares_closed_folders || !self.is_import,
                holes: !is_zfs && !kind.takes_errors_for_holes(),
                size: true,
                ..Assurance::default()
            };
        }
        let tick_is_over = kind != FileSystem::Generated && self.clock.has_left(ctime);
        // This comes first, so that a page fault which had ended by now is written back.
        let now = Clock::default();
        let has_settled = [&self.clock, &now].iter().any(|clock| self.settle_time.had_passed(ctime, clock));
        let is_local = matches!(kind, FileSystem::Local(_) | FileSystem::Overlay)
            && settle::write_back(file)
            && (kind != FileSystem::Overlay || settle::has_birth_time(file));
        let writes_show = match is_local {
            true => tick_is_over && has_settled || self.clock.is_far_behind(ctime),
            // Only seeming old proves nothing, since clocks jump.
            false => {
                (is_vouched_for || kind == FileSystem::Zfs)
                    && has_settled
                    && !self.clock.is_recent(ctime)
                    && (!known.has_server_clock() || self.server_clocks.wait_out(status))
                    && cairn_sys::start_write_back(file)
            }
        };
        let is_settling = is_local && tick_is_over && !writes_show;
        let is_exact = is_local || kind == FileSystem::Memory;
        Assurance {
            writes_show,
            later_writes_show: writes_show || is_settling,
            direct_write_deadline: is_settling
                .then(|| self.settle_time.direct_write_deadline(file, status, &now))
                .flatten(),
            stamp_scope: known.scope(status).map(|scope| [self.privileges, scope]),
            is_local,
            has_own_pages,
            // The layers of an overlay may be shares.
            shows_access: self.shares_closed_folders
                || !self.is_import && (is_exact || kind == FileSystem::Zfs),
            holes: is_exact && !kind.takes_errors_for_holes(),
            size: is_exact,
            is_generated: kind == FileSystem::Generated,
        }
    }
}

/// Whether every write that begins from now on will move this file's ctime.
pub(crate) fn settle_local(file: &File) -> bool {
    matches!(FileSystem::of(file.as_fd()), FileSystem::Local(_))
        && settle::write_back(file)
        && Status::of(file.as_fd()).is_ok_and(|status| Clock::default().has_left(status.stamp.ctime))
}

impl Ground {
    /// For a regular file whose stamp is unchanged. On ZFS `chattr` moves no timestamp.
    pub fn still_has_flags(&self, folder: BorrowedFd, name: &[u8], old: &Entry) -> bool {
        self.known.kind != FileSystem::Zfs
            || inspect::main_flags_at(folder, name).is_none_or(|now| now == old.flags())
    }

    /// Whether every change of a name passes through this kernel, and this very file system.
    pub fn shows_all_changes(&self) -> bool {
        matches!(self.known.kind, FileSystem::Local(_) | FileSystem::Zfs | FileSystem::Memory)
    }

    /// Whether its timestamps may come from another machine's clock.
    pub fn has_foreign_clock(&self) -> bool {
        self.known.kind == FileSystem::Unknown
    }
}

/// Without `CAP_SYS_ADMIN`, `trusted.*` xattrs are silently hidden. A user namespace changes the ids in ACLs.
fn privileges() -> u64 {
    let sets = rustix::thread::capabilities(None).ok();
    let is_admin = sets.map(|sets| sets.effective.contains(CapabilitySet::SYS_ADMIN));
    let maps = ["/proc/self/uid_map", "/proc/self/gid_map"].map(|map| fs::read(map).ok());
    volume::hash((rustix::process::geteuid().as_raw(), is_admin, maps, STAMP_RULES))
}
