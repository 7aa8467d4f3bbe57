//! Snapshots of LVM.
//!
//! A snapshot has its origin's UUID, so whatever mounts by UUID could take the one for the other. Three things prevent
//! that, or a loss by it: udev makes no links to it, a thin one isn't activated at boot, and it is read-only from the
//! start. A snapshot that is writable is therefore not as this code made it, and may hold data that nothing else does.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
};

use cairn_core::{Context, Result, ensure, error};
use cairn_source::mounts::Row;
use serde::{Deserialize, Serialize};

use crate::{
    mapper::{self, Device},
    tools::{self, run, run_to_its_end},
};

const UDEV_RULES: &str = include_str!("../12-cairn-snapshots.rules");
/// ext4's flags `INCOMPAT_RECOVER` and `INCOMPAT_ENCRYPT`.
const NEEDS_RECOVERY: u32 = 0x4;
const ENCRYPTS: u32 = 0x1_0000;

/// A logical volume. Its names are those that it had when it was found, and either may have passed to another since.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Volume {
    group: String,
    name: String,
    is_thin: bool,
    file_system: String,
    /// The notes of 0.4.0 have none.
    #[serde(default)]
    ids: Option<Ids>,
    /// What its snapshot is mounted with.
    #[serde(skip)]
    mount_options: String,
    #[serde(skip)]
    pub device: u64,
    /// Whether it is being rolled back to a snapshot.
    #[serde(skip)]
    is_merging: bool,
}

/// A group that was cloned has a new id, but its volumes keep theirs.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Ids {
    group: String,
    volume: String,
}

/// A line of lvs(8).
#[derive(Deserialize)]
struct Listed {
    vg_name: String,
    vg_uuid: String,
    lv_name: String,
    lv_uuid: String,
    lv_layout: String,
    lv_permissions: String,
    lv_device_open: String,
    lv_suspended: String,
    lv_inactive_table: String,
    lv_dm_path: String,
    origin: String,
    origin_uuid: String,
    lv_attr: String,
    pool_lv: String,
    thin_id: String,
    /// Of a thin volume, the one that it was made in.
    transaction_id: String,
}

impl Listed {
    const FIELDS: &str = "--options=vg_name,vg_uuid,lv_name,lv_uuid,lv_layout,lv_permissions,lv_device_open,\
                          lv_suspended,lv_inactive_table,lv_dm_path,origin,origin_uuid,lv_attr,\
                          pool_lv,thin_id,transaction_id";

    /// `selection` is in the language of lvmreport(7).
    fn select(selection: &str) -> Result<Vec<Self>> {
        #[derive(Deserialize)]
        struct Output {
            report: Vec<Report>,
        }
        #[derive(Deserialize)]
        struct Report {
            lv: Vec<Listed>,
        }
        let text = run(&["lvs", "--reportformat=json", "--binary", Self::FIELDS, "--select", selection])?;
        let output: Output = serde_json::from_str(&text)
            .map_err(|cause| error!(Io, "can't read what `lvs` printed: {cause}"))?;
        Ok(output.report.into_iter().flat_map(|report| report.lv).collect())
    }

    fn full_name(&self) -> String {
        format!("{}/{}", self.vg_name, self.lv_name)
    }

    fn is_thin(&self) -> bool {
        self.lv_layout.split(',').any(|word| word == "thin")
    }

    /// While `lvcreate` makes a thick snapshot, that is at first a writable volume with no origin and no content.
    fn may_have_been_written(&self) -> bool {
        self.lv_permissions != "read-only" && (self.is_thin() || !self.origin.is_empty())
    }
}

impl Volume {
    /// The volume that is mounted as `mount`. The table's name for it would not do, as a rename doesn't change that.
    pub fn of_device(device: Device, mount: &Row) -> Result<Self> {
        let kind = device.kind();
        ensure!(
            kind.as_deref() != Some("CRYPT"),
            Invalid,
            "it is on dm-crypt, and a snapshot of what lies beneath can't be read without the key. \
             Encryption below LVM is no obstacle"
        );
        ensure!(kind.as_deref() == Some("LVM"), Invalid, "it is on none of LVM, Btrfs and ZFS");
        let Device { major, minor } = device;
        let found = Listed::select(&format!("lv_kernel_major={major} && lv_kernel_minor={minor}"))?.pop();
        let found = found.ok_or_else(|| error!(Invalid, "`lvs` lists no volume with the device {device}"))?;
        Ok(Self {
            is_thin: found.is_thin(),
            is_merging: found.lv_attr.starts_with('O'),
            group: found.vg_name,
            name: found.lv_name,
            file_system: mount.kind.clone(),
            ids: Some(Ids { group: found.vg_uuid, volume: found.lv_uuid }),
            mount_options: mount_options(mount),
            device: rustix::fs::makedev(major, minor),
        })
    }

    /// Fails unless a snapshot would show what is mounted, and be frozen. For a thin one, LVM freezes only the device that
    /// is mapped straight to the pool, and during a merge it copies the content that is being discarded.
    pub fn check_faithful(&self) -> Result<()> {
        ensure!(
            !self.has_fscrypt(),
            Invalid,
            "it can have encrypted folders, and a snapshot would lack their keys"
        );
        if !self.is_thin {
            return Ok(());
        }
        ensure!(
            Device::of(self.device).is_thin()?,
            Invalid,
            "LVM wouldn't freeze it, since it is a thin volume with a cache or with a snapshot that isn't thin; back it up \
             without `snapshot`, or detach the cache, or wait until that snapshot is no longer needed"
        );
        ensure!(
            !self.is_merging,
            Invalid,
            "a snapshot is being merged into it; let that finish with `lvchange --refresh` while it is unmounted"
        );
        Ok(())
    }

    fn has_fscrypt(&self) -> bool {
        let name = cairn_source::device::name(self.device).unwrap_or_default();
        match &*self.file_system {
            "ext4" => ext_features(&format!("/dev/{name}")).is_ok_and(|features| features & ENCRYPTS != 0),
            "f2fs" => fs::read_to_string(format!("/sys/fs/f2fs/{name}/features"))
                .is_ok_and(|all| all.contains("encryption")),
            _ => false,
        }
    }

    /// LVM freezes the file system by itself. `size_bytes` is the room for changes, where it needs some set aside.
    pub fn make_snapshot(&self, name: &str, folder: &str, size_bytes: Option<u64>) -> Result<()> {
        hide_snapshots_from_udev()?;
        let size = size_bytes
            .map_or("--extents=10%ORIGIN".into(), |bytes| format!("--size={}m", bytes.div_ceil(1 << 20)));
        // A thin snapshot takes its room from the pool. It is activated now, and never again.
        let kind: &[&str] =
            if self.is_thin { &["--setactivationskip=y", "--ignoreactivationskip"] } else { &[&size] };
        let origin = format!("{}/{}", self.group, self.name);
        let words = [&["lvcreate", "--snapshot", "--permission=r"], kind, &["--name", name, &origin]];
        run_to_its_end(&words.concat(), folder.as_ref())?;
        let is_ours = |made: &Listed| {
            self.ids.as_ref().is_some_and(|ids| ids.group == made.vg_uuid && ids.volume == made.origin_uuid)
        };
        let made = find(name)?.filter(is_ours);
        let made = made.ok_or_else(|| error!(Io, "{origin} was renamed while its snapshot was made"))?;
        self.check_faithful()?;
        if has_ext_journal(&self.file_system) {
            ensure_journal_is_empty(&made.lv_dm_path)?;
        }
        tools::mount(&self.file_system, &self.mount_options, &made.lv_dm_path, folder)
    }

    /// Removes as much of it as there is. Nothing watches one that stays, so a thin one then loses its blocks.
    pub fn remove_snapshot(&self, name: &str, folder: &str) -> Result<()> {
        self.unmount_and_remove(name, folder).inspect_err(|_| {
            if let Err(cause) = give_up_if_thin(name) {
                tracing::warn!("can't free the room of {name}: {}", cairn_core::escape(&cause.message));
            }
        })
    }

    fn unmount_and_remove(&self, name: &str, folder: &str) -> Result<()> {
        // One that was still mounted there was made to the end, and the machine hasn't restarted since.
        let (device, unmounted) = (tools::mounted_at(folder).map(Device::of), tools::unmount(folder));
        // Nothing watches its pool any more, and LVM's programs may wait for a lock without end.
        if let Some(device) = device.filter(|device| self.is_thin && device.is_read_only()) {
            let _ = mapper::give_up(device);
        }
        let was_mounted = unmounted?;
        tools::wait_for_survivor(folder.as_ref())?;
        let Some(snapshot) = find(name)? else { return self.ensure_group_is_there() };
        let change = |words: &[&str]| run_to_its_end(words, folder.as_ref()).map(drop);
        let refresh = |origin: &Listed| change(&["lvchange", "--refresh", &origin.full_name()]);
        let mut unrefreshed = Vec::new();
        if !was_mounted {
            thaw_store_of(&snapshot)?;
            // If `lvcreate` itself was killed, the origin may still be frozen. `lvremove` would wait for that, or thaw
            // its devices in the wrong order, which fails the host's writes.
            // Otherwise a refresh would only freeze it once more, and use up the time that the unit gives its clean-up.
            let is_unsettled = |origin: &Listed| {
                origin.lv_suspended == "1" || origin.lv_inactive_table == "1" || snapshot.origin.is_empty()
            };
            for origin in self.find_again()?.into_iter().filter(is_unsettled) {
                let Err(cause) = refresh(&origin) else { continue };
                // It also fails while a snapshot that was only begun holds on to a layer of the origin.
                if self.find_again()?.iter().any(|origin| origin.lv_suspended == "1") {
                    return Err(cause);
                }
                unrefreshed.push(origin);
            }
            if snapshot.may_have_been_written() {
                return self.keep(&snapshot, &change);
            }
        }
        tools::unmount_elsewhere(folder);
        let remove = || change(&["lvremove", "--yes", &snapshot.full_name()]);
        remove().or_else(|cause| match finish_creation(&snapshot).context(|| cause.message.clone())? {
            true => remove(),
            false => Err(cause),
        })?;
        unrefreshed.iter().try_for_each(refresh)
    }

    fn keep(&self, snapshot: &Listed, change: &dyn Fn(&[&str]) -> Result<()>) -> Result<()> {
        let (name, is_in_use) = (snapshot.full_name(), snapshot.lv_device_open == "1");
        if snapshot.is_thin() && !is_in_use {
            change(&["lvchange", "--setactivationskip=y", &name])?;
            change(&["lvchange", "--activate=n", &name])?;
        }
        let danger = if is_in_use { "is in use, perhaps" } else { "is writable, and may have been used" };
        Err(error!(
            Invalid,
            "{name} {danger} in place of {}/{}, so it may hold data that nothing else does. Cairn will never remove \
             it. Compare the two as troubleshooting/volume-snapshots.md describes, and then remove or rename it",
            self.group,
            self.name
        ))
    }

    fn find_again(&self) -> Result<Vec<Listed>> {
        Listed::select(&match &self.ids {
            Some(Ids { group, volume }) => format!("vg_uuid='{group}' && lv_uuid='{volume}'"),
            None => format!("vg_name='{}' && lv_name='{}'", self.group, self.name),
        })
    }

    /// A snapshot that isn't listed is gone only if its group's disks are there.
    fn ensure_group_is_there(&self) -> Result<()> {
        let selection = match &self.ids {
            Some(ids) => format!("vg_uuid='{}'", ids.group),
            None => format!("vg_name='{}'", self.group),
        };
        let listed = run(&["vgs", "--noheadings", "--options=vg_name", "--select", &selection])?;
        ensure!(
            !listed.trim().is_empty(),
            Invalid,
            "its volume group {} isn't there; attach its disks, or remove the note if they are gone for good",
            self.group
        );
        Ok(())
    }
}

/// A snapshot's name is random, so it is found also if its group has been renamed.
fn find(name: &str) -> Result<Option<Listed>> {
    Ok(Listed::select(&format!("lv_name='{name}'"))?.pop())
}

/// LVM tells a pool to make a thin snapshot, and then to end that transaction. If it is killed between the two, each later
/// change of the pool repeats the first message, which the kernel refuses. Returns whether that was so, and is mended.
fn finish_creation(snapshot: &Listed) -> Result<bool> {
    let (Ok(id), Ok(transaction)) = (snapshot.thin_id.parse(), snapshot.transaction_id.parse::<u64>()) else {
        return Ok(false);
    };
    let pool =
        Listed::select(&format!("vg_uuid='{}' && lv_name='{}'", snapshot.vg_uuid, snapshot.pool_lv))?.pop();
    let pool = pool.filter(|pool| pool.transaction_id.parse() == Ok(transaction + 1));
    let device = pool.and_then(|pool| fs::metadata(format!("{}-tpool", pool.lv_dm_path)).ok());
    device.map_or(Ok(false), |found| mapper::end_transaction(Device::of(found.rdev()), id, transaction))
}

/// A killed `lvremove` may leave the layer that stores a thick snapshot's changes suspended. LVM no longer counts it as
/// part of the origin, so no refresh resumes it, and both the origin's writes and the next `lvremove` would wait for it.
fn thaw_store_of(snapshot: &Listed) -> Result<()> {
    let name = format!("{}-cow", snapshot.lv_dm_path.trim_start_matches("/dev/mapper/"));
    // This fails if there is no such layer.
    let state = run(&["dmsetup", "info", "--columns", "--noheadings", "--options=suspended", &name]);
    if state.is_ok_and(|state| state.trim() == "Suspended") {
        run(&["dmsetup", "resume", "--noudevsync", &name])?;
    }
    Ok(())
}

fn give_up_if_thin(name: &str) -> Result<()> {
    let holds_nothing = |snapshot: &Listed| snapshot.is_thin() && !snapshot.may_have_been_written();
    let Some(Listed { lv_dm_path, .. }) = find(name)?.filter(holds_nothing) else { return Ok(()) };
    // While it is open, its numbers can't pass to another device.
    let open = match File::open(&lv_dm_path) {
        // It isn't active, so no other program keeps LVM from removing it.
        Err(cause) if cause.kind() == std::io::ErrorKind::NotFound => return Ok(()),
        opened => opened.context(|| format!("can't open {lv_dm_path}"))?,
    };
    mapper::give_up(Device::of(open.metadata()?.rdev()))
}

fn has_ext_journal(file_system: &str) -> bool {
    matches!(file_system, "ext3" | "ext4")
}

/// The superblock's `s_feature_incompat`.
fn ext_features(device: &str) -> Result<u32> {
    let mut features = [0; 4];
    let read = File::open(device).and_then(|open| open.read_exact_at(&mut features, 1024 + 0x60));
    read.context(|| format!("can't read {device}")).map(|()| u32::from_le_bytes(features))
}

/// A freeze empties the journal, unless an error has stopped the file system. Its snapshot would then show older data.
fn ensure_journal_is_empty(device: &str) -> Result<()> {
    ensure!(
        ext_features(device)? & NEEDS_RECOVERY == 0,
        Io,
        "its file system wasn't frozen for the snapshot, as after an error of its disk; see the kernel's log"
    );
    Ok(())
}

fn mount_options(origin: &Row) -> String {
    let mut options = vec!["ro"];
    if origin.kind.starts_with("ext") {
        // The superblock may ask for a panic at an error, and a snapshot that overflows or is given up has those.
        options.push("errors=continue");
    }
    if has_ext_journal(&origin.kind) {
        // With the journal loaded, many kernels refuse a read-only device whose `orphan_file` lists an open, deleted file.
        options.push("noload");
    }
    if origin.kind == "xfs" {
        // XFS refuses a second file system with the same UUID. A freeze writes all of the log to its place, but
        // leaves it marked as dirty, and a read-only device can't replay it.
        options.extend(["nouuid", "norecovery"]);
        // Nor can such a device turn the quotas off, which a mount without these options would do.
        options.extend(origin.options().filter(|it| it.ends_with("quota") || it.ends_with("qnoenforce")));
    }
    options.join(",")
}

/// The package installs the same rules, for the time after a power cut. This copy serves hosts without the package.
fn hide_snapshots_from_udev() -> Result<()> {
    if !Path::new("/run/udev/control").exists() {
        return Ok(());
    }
    let folder = Path::new("/run/udev/rules.d");
    let write = || -> std::io::Result<()> {
        fs::create_dir_all(folder)?;
        // Another job's snapshot may be coming up, so the rules are never missing or cut short.
        let draft = tempfile::NamedTempFile::new_in(folder)?;
        fs::write(&draft, UDEV_RULES)?;
        Ok(draft.persist(folder.join("12-cairn-snapshots.rules")).map(drop)?)
    };
    write().context(|| format!("can't write to {folder:?}"))?;
    run(&["udevadm", "control", "--reload"]).map(drop)
}

#[test]
fn a_journal_that_still_holds_changes_is_noticed() {
    let image = tempfile::NamedTempFile::new().unwrap();
    let path = image.path().to_str().unwrap();
    if run(&["mkfs.ext4", "-q", path, "8m"]).is_err() {
        return eprintln!("skipped: it takes mkfs.ext4");
    }
    ensure_journal_is_empty(path).unwrap();
    run(&["debugfs", "-w", "-R", "feature needs_recovery", path]).unwrap();
    ensure_journal_is_empty(path).unwrap_err();
}
