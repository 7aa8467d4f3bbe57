//! Finds the volumes that hold a job's paths. A snapshot shows nothing of what is mounted inside its volume, nor of a
//! subvolume there, so each of those needs a snapshot of its own, or must be read live.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    ptr,
};

use cairn_core::{Context, Error, Result, ensure, error};
use cairn_source::{
    filter::{Filter, is_snapshot_name},
    mounts::{self, Mount, Mounts, Role, Row, Table},
    selection::{follows, real_paths},
};
use rustix::{
    fs::{Access, CWD},
    io::Errno,
};

use crate::{
    btrfs, lvm,
    mapper::{self, Device},
    notes::Volume,
};

const SUBVOLUME_INODE: u64 = 256;

/// Where a job's files lie.
pub struct Plan {
    /// Each named path, or the folder of a named file, by the path that it is saved under. It has its path without
    /// symlinks, and its volume or the reason why it can't have a snapshot.
    pub(crate) named: BTreeMap<PathBuf, (PathBuf, Result<Within>)>,
    /// Likewise each mount and subvolume below a named folder.
    pub(crate) inner: BTreeMap<PathBuf, Part>,
}

pub(crate) struct Part {
    /// Its path without symlinks.
    pub real: PathBuf,
    /// Without one it is read live, if at all.
    pub within: Option<Within>,
    /// Set if it is a mount point below a named folder.
    pub mount: Option<Mount>,
    /// Whether its files may belong with those of other volumes. Scratch space and containers' roots don't.
    pub holds_data: bool,
    /// Whether it may stamp its files in whole seconds.
    pub may_be_coarse: bool,
}

pub(crate) struct Within {
    pub volume: Volume,
    /// The top of the subvolume on Btrfs, and else empty.
    pub top: PathBuf,
    /// The folder of the same file system in which a snapshot of Btrfs is kept.
    pub home: PathBuf,
    /// A folder of the live volume or subvolume.
    pub live: PathBuf,
    /// The way from the top of the volume.
    pub rest: PathBuf,
    /// Why its snapshot, though one could be made, wouldn't show what is mounted, or could fail the host's writes.
    pub doubt: Option<Error>,
}

impl Plan {
    /// `paths` are absolute and sorted. It only wakes automounters, but a server that is silent can keep it waiting.
    pub fn draw(paths: &[PathBuf], filter: &Filter) -> Result<Self> {
        let mounts = Mounts::read(mounts::PATIENCE);
        let paths = real_paths(paths, filter, &mounts)?;
        wake_automounters(&paths, filter, &mounts);
        Self::among(&paths, filter, &Table::read())
    }

    /// The mounts at and below these paths may change while they are read live.
    pub fn accepting_live(mut self, paths: &[PathBuf]) -> Self {
        for (saved_as, part) in &mut self.inner {
            part.holds_data &=
                !paths.iter().any(|path| saved_as.starts_with(path) || part.real.starts_with(path));
        }
        self
    }

    fn among(paths: &[PathBuf], filter: &Filter, table: &Table) -> Result<Self> {
        let (mut named, mut inner) = (BTreeMap::new(), BTreeMap::new());
        let mut logical = LogicalVolumes::new();
        let mut candidates = Candidates::new(table);
        for path in paths {
            // The backup names a path that is missing, or saves a symlink that it doesn't follow.
            let Some(real) = path.canonicalize().ok().filter(|_| follows(path, filter)) else { continue };
            let (is_folder, is_mounted) =
                (real.is_dir(), table.holding(&real).is_some_and(|row| row.point == real));
            // The files of one folder share its part, as there may be very many.
            let folder = path.parent().filter(|_| !is_folder && !is_mounted && !path.is_symlink());
            let real =
                folder.map_or(Ok(real), Path::canonicalize).context(|| format!("can't find {path:?}"))?;
            named
                .insert(folder.unwrap_or(path).into(), (real.clone(), volume_of(&real, table, &mut logical)));
            if !is_folder {
                continue;
            }
            let mut is_entered = |point: &Path| {
                let saved_as = path.join(point.strip_prefix(&real).unwrap_or(point));
                !filter.one_file_system && !filter.excludes_folder(path, &saved_as)
            };
            for (found, row) in candidates.below(&real, &mut is_entered)? {
                let rest = found.strip_prefix(&real).expect("it lies below");
                if rest.iter().any(|name| is_snapshot_name(name.as_encoded_bytes())) {
                    continue;
                }
                let (saved_as, is_mount) = (path.join(rest), found == row.point);
                let is_left_out = matches!(row.role(), Role::Kernel | Role::Cairn);
                let is_skipped = is_mount && (filter.one_file_system || is_left_out)
                    || filter.excludes_folder(path, &saved_as);
                if is_skipped && !is_mount && !paths.iter().any(|named| named.starts_with(&saved_as)) {
                    continue;
                }
                // The rest are devices and sockets, which hold nothing.
                let has_files = !is_skipped && (row.has_server() || found.is_dir() || found.is_file());
                let within = has_files.then(|| volume_of(&found, table, &mut logical)).and_then(|within| {
                    within
                        .inspect_err(|cause| {
                            if row.role() == Role::Data {
                                warn_of_live(&found, cause)
                            }
                        })
                        .ok()
                });
                let mount = is_mount.then(|| Mount {
                    path: found.clone(),
                    has_server: row.has_server(),
                    is_left_out,
                });
                let part = inner.entry(saved_as).or_insert(Part {
                    real: found,
                    within: None,
                    mount,
                    holds_data: false,
                    may_be_coarse: false,
                });
                part.holds_data |= has_files && row.role() == Role::Data && row.kind != "autofs";
                part.may_be_coarse |= part.holds_data
                    && !matches!(&*row.kind, "btrfs" | "zfs")
                    && (row.has_server() || part.real.metadata().is_ok_and(|top| top.ctime_nsec() == 0));
                part.within = part.within.take().or(within);
            }
        }
        Ok(Self { named, inner })
    }
}

/// Until somebody enters it, the table doesn't show what an automounter would mount. So this enters those that the
/// backup will.
fn wake_automounters(paths: &[PathBuf], filter: &Filter, mounts: &Mounts) {
    let idle =
        Vec::from_iter(mounts.table().visible().filter(|row| row.kind == "autofs").map(|row| &row.point));
    // The walk names one that doesn't answer.
    let wake = |point: &Path| _ = mounts.ensure_answers(CWD, point.as_os_str().as_bytes(), point);
    for path in paths.iter().filter(|path| !idle.is_empty() && follows(path, filter)) {
        let Ok(real) = path.canonicalize() else { continue };
        if idle.iter().any(|point| real.starts_with(point)) {
            wake(&real);
        }
        for point in idle.iter().filter(|_| !filter.one_file_system) {
            if point.strip_prefix(&real).is_ok_and(|rest| !filter.excludes_folder(path, &path.join(rest))) {
                wake(point);
            }
        }
    }
}

pub fn warn_of_live(real: &Path, cause: &Error) {
    tracing::warn!("{real:?} is read live: {}", cairn_core::escape(&cause.message));
}

/// The mounts, and the subvolumes of those that have been looked into.
struct Candidates<'t> {
    table: &'t Table,
    known: BTreeMap<PathBuf, &'t Row>,
    listed: BTreeSet<&'t Path>,
}

impl<'t> Candidates<'t> {
    fn new(table: &'t Table) -> Self {
        Self {
            table,
            known: table.visible().map(|row| (row.point.clone(), row)).collect(),
            listed: BTreeSet::new(),
        }
    }

    /// Each mount and subvolume below a folder, with the mount that it is or lies in. It passes over the subvolumes of
    /// mounts that aren't entered.
    fn below(
        &mut self,
        folder: &Path,
        is_entered: &mut dyn FnMut(&Path) -> bool,
    ) -> Result<Vec<(PathBuf, &'t Row)>> {
        let inside = |known: &BTreeMap<PathBuf, &'t Row>| -> Vec<_> {
            let later = known.range::<Path, _>((Bound::Excluded(folder), Bound::Unbounded));
            later
                .take_while(|(path, _)| path.starts_with(folder))
                .map(|(path, row)| (path.clone(), *row))
                .collect()
        };
        let (table, holder) = (self.table, self.table.holding(folder));
        let mut is_read =
            |row: &Row| holder.is_some_and(|holder| ptr::eq(holder, row)) || is_entered(&row.point);
        for row in inside(&self.known).into_iter().map(|(_, row)| row).chain(holder) {
            if row.kind == "btrfs" && is_read(row) && self.listed.insert(&row.point) && row.point.is_dir() {
                let all = btrfs::subvolumes(row)
                    .context(|| format!("can't list the subvolumes in {:?}", row.point))?;
                let shown =
                    all.into_iter().filter(|path| table.holding(path).is_some_and(|it| ptr::eq(it, row)));
                self.known.extend(shown.map(|path| (path, row)));
            }
        }
        Ok(inside(&self.known).into_iter().filter(|(path, row)| *path == row.point || is_read(row)).collect())
    }
}

/// A list of paths may be long, and LVM is slow to answer. Each has its [`Within::doubt`].
type LogicalVolumes = BTreeMap<Device, (Result<lvm::Volume>, Option<Error>)>;

fn volume_of(real: &Path, table: &Table, logical: &mut LogicalVolumes) -> Result<Within> {
    let row = table.holding(real).ok_or_else(|| error!(Invalid, "the table of mounts doesn't list it"))?;
    let source = String::from_utf8_lossy(&row.source);
    let below = |top: &Path| real.iter().skip(top.iter().count()).collect::<PathBuf>();
    let mut doubt =
        row.maps_ids.then(|| error!(Invalid, "its mount maps ids, so a snapshot would show other owners"));
    let volume = match &*row.kind {
        "btrfs" => {
            let mut ways = real.ancestors().take_while(|above| above.starts_with(&row.point));
            let top = ways.find(|above| is_subvolume(above));
            let top = top.ok_or_else(|| error!(Invalid, "the top of its subvolume isn't mounted there"))?;
            let is_read_only = rustix::fs::access(top, Access::WRITE_OK) == Err(Errno::ROFS);
            ensure!(!is_read_only, Invalid, "its subvolume is read-only, so it has no room for a snapshot");
            let home =
                if rustix::fs::access(&row.point, Access::WRITE_OK).is_ok() { &row.point } else { top };
            let volume = Volume::Btrfs(top.to_string_lossy().into());
            return Ok(Within {
                volume,
                top: top.into(),
                home: home.into(),
                live: top.into(),
                rest: below(top),
                doubt,
            });
        }
        "zfs" => {
            ensure!(!source.contains('@'), Invalid, "it is a snapshot already");
            Volume::Zfs(source.into())
        }
        "ext2" | "ext3" | "ext4" | "f2fs" | "xfs" => {
            let device = Device::of(real.metadata()?.dev());
            let ask = || {
                let volume = lvm::Volume::of_device(device, row);
                let doubt = volume.as_ref().ok().and_then(|volume| {
                    volume.check_faithful().and_then(|()| mapper::check_room_for_snapshot(device)).err()
                });
                (volume, doubt)
            };
            let (volume, of_volume) = logical.entry(device).or_insert_with(ask).clone();
            doubt = doubt.or(of_volume);
            Volume::Lvm(volume?)
        }
        kind => return Err(error!(Invalid, "it is on {kind}, which is none of LVM, Btrfs and ZFS")),
    };
    let rest = row.root.iter().skip(1).chain(&below(&row.point)).collect();
    Ok(Within { volume, top: PathBuf::new(), home: PathBuf::new(), live: row.point.clone(), rest, doubt })
}

fn is_subvolume(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|found| found.is_dir() && found.ino() == SUBVOLUME_INODE)
}

#[test]
fn each_dataset_gets_a_snapshot_and_other_mounts_are_read_live_unless_excluded() {
    let scratch = tempfile::tempdir().unwrap();
    let top = scratch.path().canonicalize().unwrap();
    let mut table = "1 0 0:1 /sub / rw - zfs tank rw\n".to_owned();
    for (id, (name, kind)) in (2..).zip([("db", "zfs"), ("efi", "vfat"), ("junk", "zfs"), ("proc", "proc")]) {
        std::fs::create_dir(top.join(name)).unwrap();
        table += &format!("{id} 1 0:{id} / {} rw - {kind} tank/{name} rw\n", top.join(name).display());
    }
    let patterns = cairn_source::patterns::Patterns::new(&["junk".into()], &[""; 0]).unwrap();
    let (table, filter) = (Table::parse(table.as_bytes()), Filter { patterns, ..Filter::default() });
    let found = Plan::among(std::slice::from_ref(&top), &filter, &table).unwrap();
    let zfs = |dataset: &str, within: PathBuf| Some((Volume::Zfs(dataset.into()), within));
    let expected = [
        (top.clone(), zfs("tank", Path::new("sub").join(top.strip_prefix("/").unwrap()))),
        (top.join("db"), zfs("tank/db", PathBuf::new())),
        (top.join("efi"), None),
        (top.join("junk"), None),
        (top.join("proc"), None),
    ];
    let named = found.named.into_iter().map(|(path, (_, within))| (path, within.ok()));
    let parts = named.chain(found.inner.into_iter().map(|(path, part)| (path, part.within)));
    assert!(
        parts.map(|(path, within)| (path, within.map(|within| (within.volume, within.rest)))).eq(expected)
    );
    assert!(Plan::among(&[top.join("efi")], &filter, &table).unwrap().named[&top.join("efi")].1.is_err());
}

#[test]
fn a_mount_that_maps_ids_is_read_live_and_named() {
    let table = Table::parse(b"1 0 0:1 / / rw,idmapped - zfs tank rw\n");
    let plan = Plan::among(&["/".into()], &Filter::default(), &table).unwrap();
    let state = tempfile::tempdir().unwrap();
    let doubts = crate::Snapshots::new(state.path()).make(plan, None).unwrap().doubts.unwrap()();
    assert!(matches!(&doubts[..], [(_, cause)] if cause.message.contains("maps ids")), "{doubts:?}");
}
