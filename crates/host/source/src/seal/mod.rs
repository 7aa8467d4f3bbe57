//! Proves that a volume was unmounted cleanly and not mounted again until this boot, so that its stamps still count (rule 28).
//!
//! The packaged units take these steps. If any is left out or fails, the volume begins a new life, as after a crash.
//!
//! 1. At shutdown, [`note`] lists the volumes that are mounted, each with its life.
//! 2. Once they are unmounted, [`close`] seals each that is clean. The seal has a hash of what any mount would change.
//! 3. At boot, [`check`] compares each volume with its seal, before anything mounts it.
//! 4. [`open`] gives each volume that passed, and has been mounted just once since, its old life.
//! 5. A seal can't show a write to the unmounted device. So the jobs' files are compared with their snapshots in the background.
//!    The old lives end five hours after the boot unless that has [confirmed](confirm) them, and at once if it [ends](withdraw) them.
//!
//! The root is never seen unmounted, so [`close_root`] puts its seal inside it. See `journal/seals.md`.

mod ext4;
mod kernel_log;
mod raw;
mod xfs;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use cairn_core::{Context, Result, ensure, envelope::Envelope};
use rustix::fs::{CWD, OFlags, fstat};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use self::raw::RawDevice;
use crate::{device, inspect, mounts::Table, trust::volume};

const FORMAT: Envelope = Envelope { name: "seals of volumes", magic: *b"CRSL", version: 1 };
/// It exists only from a shutdown until the next boot. `/var` may not be mounted when it is needed.
const SEALS: &str = "/etc/cairn/seals";
/// These last for one boot.
const NOTED: &str = "/run/cairn-seals/noted";
const CLOSED: &str = "/run/cairn-seals/closed";
const CHECKED: &str = "/run/cairn-seals/checked";
const LIVES: &str = "/run/cairn-seals/lives";
const CONFIRMED: &str = "/run/cairn-seals/confirmed";
/// An hourly job then begins to read everything within six hours of the boot.
const TIME_TO_CONFIRM: Duration = Duration::from_secs(5 * 3600);
const PAUSE: Duration = Duration::from_millis(20);
/// ext4 writes its superblock a moment after it has left sysfs. A volume that isn't clean after this many pauses is let go.
const MOST_TRIES: u32 = 100;

/// What a superblock says of its volume.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Label {
    uuid: u128,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Kind {
    /// It counts its writable mounts, from its last full check.
    Ext4 {
        mounts: u16,
        checked_at: u32,
    },
    Xfs,
}

/// A volume at a moment when the stamps of its `life` were sound.
#[derive(Clone, Serialize, Deserialize)]
struct Sighting {
    /// The kernel's name for it in that boot.
    device: String,
    label: Label,
    log_position: u64,
    life: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Seals {
    /// Each has the hash of its clean state.
    unmounted: Vec<(Sighting, u64)>,
    root: Option<Sighting>,
}

impl Label {
    fn of(device: &str) -> Option<Self> {
        let device = RawDevice::open(device)?;
        xfs::label(&device).or_else(|| ext4::label(&device))
    }

    /// As udev writes it.
    fn uuid_text(&self) -> String {
        let digits = format!("{:032x}", self.uuid);
        [0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]).join("-")
    }
}

impl Sighting {
    fn of(device: String, life: u64) -> Option<Self> {
        Some(Self { log_position: kernel_log::position()?, label: Label::of(&device)?, device, life })
    }

    /// Another machine may mount a shared XFS and crash before it has logged anything, which leaves the seal as it was.
    fn has_other_writers(&self) -> bool {
        let folder = Path::new("/sys/class/block").join(&self.device).canonicalize();
        !folder.is_ok_and(|folder| device::ensure_no_other_writer(&folder).is_ok())
    }

    /// That includes a mount in another namespace, and one that is detached but still in use.
    fn is_mounted(&self) -> bool {
        ["ext4", "xfs"].iter().any(|kind| Path::new("/sys/fs").join(kind).join(&self.device).exists())
    }

    /// A hash that any writable mount changes. `None` unless all was written out, and it has had no new mount since it was seen.
    fn clean_state(&self) -> Option<u64> {
        let device = RawDevice::open(&self.device)?;
        let state =
            if self.label.kind == Kind::Xfs { xfs::clean_state(&device) } else { ext4::clean_state(&device) };
        state.filter(|_| Label::of(&self.device) == Some(self.label) && self.mounts_logged() == Some(0))
    }

    fn unmounted_state(&self) -> Option<u64> {
        if self.is_mounted() { None } else { self.clean_state() }
    }

    fn mounts_logged(&self) -> Option<usize> {
        kernel_log::mounts_after(self.log_position, &self.device)
    }

    /// Whether `now`, which is mounted for writing, is this volume in its very next mount.
    fn is_followed_by(&self, now: &Self) -> bool {
        match self.label.kind {
            Kind::Ext4 { mounts, checked_at } => {
                now.label
                    == Label { kind: Kind::Ext4 { mounts: mounts.wrapping_add(1), checked_at }, ..self.label }
            }
            Kind::Xfs => now.label == self.label && self.mounts_logged() == Some(1),
        }
    }
}

/// The life that the volume in this mount has taken over from its last mount.
pub(crate) fn life_of(mount: u64) -> Option<u64> {
    load::<BTreeMap<u64, u64>>(LIVES).get(&mount).copied().filter(|_| load(CONFIRMED) || may_be_confirmed())
}

fn may_be_confirmed() -> bool {
    (rustix::time::clock_gettime(rustix::time::ClockId::Boottime).tv_sec as u64) < TIME_TO_CONFIRM.as_secs()
}

/// Whether any volume has its old life for now, and would lose it.
pub fn awaits_comparison() -> bool {
    !load::<BTreeMap<u64, u64>>(LIVES).is_empty() && !load::<bool>(CONFIRMED) && may_be_confirmed()
}

/// All the jobs' files are as their snapshots have them. Once the time is up, backups may have recorded the new lives.
pub fn confirm() -> Result<()> {
    if awaits_comparison() { store(CONFIRMED, &true) } else { Ok(()) }
}

/// Has the next backup of each job read every file.
pub fn withdraw() -> Result<()> {
    store(LIVES, &BTreeMap::<u64, u64>::new())
}

pub fn note() -> Result<()> {
    // After a remount, the log of XFS may end as if it were unmounted. It would then look the same after a failure.
    let can_show_unmount = |it: &Sighting| it.label.kind != Kind::Xfs || it.clean_state().is_none();
    store(NOTED, &Vec::from_iter(mounted_for_writing().into_values().filter(can_show_unmount)))
}

/// For when all that can be unmounted has been.
pub fn close() -> Result<()> {
    let sealed = load::<Vec<Sighting>>(NOTED).iter().try_for_each(|noted| seal(noted).map(drop));
    store(CLOSED, &true).and(sealed)
}

/// Seals each volume as soon as it is unmounted, until [`close`] has run. A shutdown removes a device of dm-crypt, LVM
/// or RAID right after its unmount, so each is kept open until then. They try again for some seconds if it is in use.
///
/// No other kind of device may be kept open. A loop device would keep the volume with its image from being unmounted.
pub fn close_each() -> Result<()> {
    let may_go = |name: &str| ["dm-", "md"].iter().any(|kind| name.starts_with(kind)) && !holds_seals(name);
    let noted = load::<Vec<Sighting>>(NOTED).into_iter().filter(|noted| may_go(&noted.device));
    let mut waiting = Vec::from_iter(noted.map(|noted| (RawDevice::open(&noted.device), noted, 0)));
    while !waiting.is_empty() && !load::<bool>(CLOSED) {
        waiting.retain_mut(|(_, noted, tries)| {
            *tries += u32::from(!noted.is_mounted());
            *tries < MOST_TRIES && matches!(seal(noted), Ok(false))
        });
        std::thread::sleep(PAUSE);
    }
    Ok(())
}

/// Returns whether the volume was unmounted and clean.
fn seal(noted: &Sighting) -> Result<bool> {
    let Some(state) = noted.unmounted_state() else { return Ok(false) };
    let _lock = File::open(NOTED)
        .and_then(|file| file.lock().map(|()| file))
        .context(|| format!("can't lock {NOTED}"))?;
    let mut seals = load::<Seals>(SEALS);
    seals.unmounted.retain(|(sealed, _)| sealed.label.uuid != noted.label.uuid);
    seals.unmounted.push((noted.clone(), state));
    store(SEALS, &seals).map(|()| true)
}

/// For the last moment of a shutdown, when every process has ended and the root is read-only. Only ext4 can show after
/// its next mount that there was none in between.
pub fn close_root() -> Result<()> {
    let is_clean_root = |noted: &Sighting| {
        holds_seals(&noted.device) && ext4::is_read_only(&noted.device) && noted.clean_state().is_some()
    };
    let Some(root) = load::<Vec<Sighting>>(NOTED).into_iter().find(is_clean_root) else { return Ok(()) };
    remount_root("rw")?;
    // That has counted as a mount.
    let stored = store(SEALS, &Seals { root: Sighting::of(root.device, root.life), ..load(SEALS) });
    remount_root("ro").inspect_err(|_| drop(store(SEALS, &Seals::default()))).and(stored)
}

/// Checks the sealed volumes that have appeared, or just the one with this UUID.
pub fn check(uuid: Option<&str>) -> Result<()> {
    for (sealed, state) in load::<Seals>(SEALS).unmounted {
        let find = || {
            let wanted = Some(sealed.label.uuid_text()).filter(|own| uuid.is_none_or(|uuid| uuid == own))?;
            let found = Path::new("/dev/disk/by-uuid").join(wanted).metadata().ok()?;
            Sighting::of(device::name(found.rdev())?, sealed.life)
        };
        if let Some(found) = find().filter(|found| found.unmounted_state() == Some(state)) {
            store(checked_path(&found.device), &Some(found))?;
        }
    }
    Ok(())
}

/// Uses up the seals. Returns each mounted volume's device, and why its stamps no longer count, if so.
pub fn open() -> Result<Vec<(String, Option<&'static str>)>> {
    let (seals, mut lives) = (load::<Seals>(SEALS), load::<BTreeMap<u64, u64>>(LIVES));
    let mut verdicts = Vec::new();
    for (mount, now) in mounted_for_writing() {
        let before =
            if holds_seals(&now.device) { seals.root.clone() } else { load(checked_path(&now.device)) };
        let was_sealed = seals.unmounted.iter().any(|(sealed, _)| sealed.label.uuid == now.label.uuid);
        let life = match before {
            _ if now.has_other_writers() => Err("another machine or user may write to its disk"),
            Some(before) if before.is_followed_by(&now) => Ok(before.life),
            Some(_) => Err("it may have had another mount, or a full check, since it was sealed"),
            None if was_sealed => Err("it wasn't seen to match its seal before it was mounted"),
            None => Err("it wasn't sealed at the last shutdown"),
        };
        lives.extend(life.map(|life| (mount, life)));
        verdicts.push((now.device, life.err()));
    }
    let _ = ([SEALS, NOTED, CLOSED].map(fs::remove_file), fs::remove_dir_all(CHECKED));
    store(LIVES, &lives).map(|()| verdicts)
}

/// The volumes of ext4 and XFS, by their mounts.
fn mounted_for_writing() -> BTreeMap<u64, Sighting> {
    let (table, mut found) = (Table::read(), BTreeMap::new());
    let rows = table.visible().filter(|row| matches!(&*row.kind, "ext4" | "xfs"));
    for row in rows.filter(|row| row.options().next() == Some("rw")) {
        // While this is open, the mount can't give way to another.
        let Ok(top) = inspect::open(CWD, row.point.as_os_str().as_encoded_bytes(), OFlags::PATH) else {
            continue;
        };
        let volume =
            volume::of(top.as_fd()).filter(|_| fstat(&top).is_ok_and(|top| top.st_dev == row.device));
        if let Some(volume) = volume.filter(|volume| !found.contains_key(&volume.mount)) {
            let sighting = device::name(row.device).and_then(|name| Sighting::of(name, volume.life));
            found.extend(sighting.map(|sighting| (volume.mount, sighting)));
        }
    }
    found
}

/// Whether this is the root's device, and the seals lie on it. An older image of it then has no seal.
fn holds_seals(name: &str) -> bool {
    let is_on_it =
        |folder: &Path| folder.metadata().is_ok_and(|it| device::name(it.dev()).as_deref() == Some(name));
    Path::new(SEALS).ancestors().skip(1).all(is_on_it)
}

fn remount_root(mode: &str) -> Result<()> {
    let status = Command::new("mount").args(["-o", &format!("remount,{mode}"), "/"]).status();
    ensure!(status.context(|| "can't run `mount`")?.success(), Io, "can't remount the root as {mode}");
    Ok(())
}

fn checked_path(device: &str) -> PathBuf {
    Path::new(CHECKED).join(device)
}

/// What is missing or damaged counts as empty.
fn load<T: DeserializeOwned + Default>(path: impl AsRef<Path>) -> T {
    fs::read(path).ok().and_then(|bytes| FORMAT.decode(&bytes).ok()).unwrap_or_default()
}

fn store(path: impl AsRef<Path>, value: &impl Serialize) -> Result<()> {
    let path = path.as_ref();
    let write = || -> io::Result<()> {
        fs::create_dir_all(path.with_file_name(""))?;
        let mut file = File::create(path)?;
        file.write_all(&FORMAT.encode(value))?;
        file.sync_all()
    };
    write().context(|| format!("can't write {path:?}, so the next backup will read every file"))
}

#[test]
fn no_seal_holds_on_a_disk_that_others_may_write_to() {
    use std::os::unix::fs::PermissionsExt;

    let image = tempfile::NamedTempFile::new().unwrap();
    image.as_file().set_len(1 << 20).unwrap();
    let attached = Command::new("losetup").args(["--find", "--show"]).arg(image.path()).output();
    let Some(attached) = attached.ok().filter(|it| it.status.success()) else {
        return eprintln!("skipped: it takes a loop device");
    };
    let path = str::from_utf8(&attached.stdout).unwrap().trim();
    let label = Label { uuid: 0, kind: Kind::Xfs };
    let volume = Sighting { device: path["/dev/".len()..].into(), label, log_position: 0, life: 0 };
    let verdicts = [0o600, 0o660].map(|mode| {
        image.as_file().set_permissions(fs::Permissions::from_mode(mode)).unwrap();
        volume.has_other_writers()
    });
    Command::new("losetup").args(["--detach", path]).status().unwrap();
    assert_eq!(verdicts, [false, true]);
}
