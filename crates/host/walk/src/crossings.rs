//! Finds the files that have moved to a volume after its snapshot was made, from a disk that hadn't been read yet.
//!
//! No look can meet such a file, and saving it would mix two instants of that volume. So it is named. `mv` between disks leaves a
//! new inode with an old mtime, and the snapshot has no file of that name, size and mtime. See
//! `journal/bugs/move-into-snapshotted-volume-is-lost.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsStr,
    os::{fd::AsFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
};

use cairn_content::{folder::Folder, report::Flaw, stages::Stages};
use cairn_format::tree::{Kind, Time};
use cairn_source::{
    inspect::{self, Status},
    mounts::Table,
    trust::Clock,
};
use parking_lot::Mutex;
use rustix::fs::{CWD, Dir, FileType, OFlags};

use super::{Scope, Walked, moment::Moment, old::OldListing, scope::Standing, sight::ZFS_SNAPSHOTS};

/// With their paths, some 20 MB.
const MOST_ARRIVALS: usize = 100_000;
const END_OF_TIME: Time = Time { seconds: i64::MAX, nanoseconds: 0 };

/// By their names, sizes and mtimes.
type Arrivals = BTreeMap<(Vec<u8>, u64, Time), PathBuf>;

#[derive(Default)]
pub struct Crossings {
    /// The folders at which the walk entered a volume's snapshot, each with that snapshot's device.
    tops: Mutex<BTreeMap<PathBuf, u64>>,
    /// For each device whose folders have changed since the first snapshot, the last time at which a file can have left unsaved.
    last_changes: Mutex<BTreeMap<u64, Time>>,
}

/// One volume's live folders.
struct Search<'a> {
    stages: &'a Stages<'a>,
    scope: &'a Scope<'a>,
    mount_points: &'a BTreeSet<&'a Path>,
    before: Clock,
    until: Time,
}

impl Crossings {
    pub fn note_listed(&self, stages: &Stages, folder: &Folder, standing: Standing) {
        let Some(before) = stages.trust.before_snapshots() else { return };
        let Status { device, stamp, .. } = folder.status;
        let is_top = standing.is_named() || standing.stand_in().is_some();
        if is_top && stages.trust.origin(device).is_some() {
            self.tops.lock().insert(folder.path(), device);
        }
        let changed = if folder.ground().has_foreign_clock() { END_OF_TIME } else { stamp.ctime };
        if !before.had_left(changed) {
            self.last_changes
                .lock()
                .entry(device)
                .and_modify(|last| *last = changed.max(*last))
                .or_insert(changed);
        }
    }

    pub fn name_missing<'a>(self, stages: &'a Stages<'a>, scope: &'a Scope<'a>, walked: &Walked) {
        let last_changes = self.last_changes.into_inner();
        let Some(before) = stages.trust.before_snapshots().filter(|_| !last_changes.is_empty()) else {
            return;
        };
        let (table, mut arrivals) = (Table::read(), Arrivals::new());
        let mount_points = &table.visible().map(|row| &*row.point).collect();
        for (top, device) in self.tops.into_inner() {
            let elsewhere = last_changes.iter().filter(|(other, _)| **other != device);
            if let Some(until) = elsewhere.map(|(_, last)| *last).max() {
                Search { stages, scope, mount_points, before, until }.below(&top, &mut arrivals);
            }
        }
        let mut listings = vec![OldListing::new(Some(walked.root))];
        while let Some(listing) =
            listings.last_mut().filter(|_| !arrivals.is_empty() && !stages.report.is_stopped())
        {
            match listing.pop(&walked.trees).map(|entry| (entry.kind, entry.name, entry.mtime)) {
                Some((Kind::Directory(top), ..)) => listings.push(OldListing::new(Some(top))),
                Some((Kind::File(content), name, mtime)) => {
                    drop(arrivals.remove(&(name, content.size(), mtime)))
                }
                Some(_) => {}
                None => drop(listings.pop()),
            }
        }
        arrivals.values().for_each(|path| stages.report.flaw(path, Flaw::CameAfterSnapshot));
    }
}

impl Search<'_> {
    /// It enters no mount, and passes over the folders that it can't open, since most of those have just gone.
    fn below(&self, top: &Path, arrivals: &mut Arrivals) {
        let (filter, Ok(real)) = (self.scope.filter, top.canonicalize()) else { return };
        let (patterns, mut device) = (filter.patterns.as_ref(), None);
        let reached = patterns.map(|patterns| patterns.reach(top.iter().skip(1).map(OsStrExt::as_bytes)));
        let mut ahead = vec![(top.to_owned(), real, reached.unwrap_or_default())];
        while let Some((path, real, progress)) = ahead.pop().filter(|_| !self.stages.report.is_stopped()) {
            let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW;
            let Ok(open) = inspect::open(CWD, real.as_os_str().as_bytes(), flags) else { continue };
            let (folder, Ok(status)) = (open.as_fd(), Status::of(open.as_fd())) else { continue };
            if *device.get_or_insert(status.device) != status.device
                || path != top && filter.marker_in(folder).is_some()
            {
                continue;
            }
            let has_changed = !self.before.had_left(status.stamp.ctime);
            for entry in Dir::read_from(folder).into_iter().flatten().map_while(Result::ok) {
                let (name, kind) = (entry.file_name().to_bytes(), entry.file_type());
                let within = |above: &Path| above.join(OsStr::from_bytes(name));
                if !(has_changed || matches!(kind, FileType::Directory | FileType::Unknown))
                    || [&b"."[..], b"..", ZFS_SNAPSHOTS.0].contains(&name)
                    || self.mount_points.contains(&*within(&real))
                {
                    continue;
                }
                let Ok(found) = Status::at(folder, name, false) else { continue };
                let rules = patterns.map(|patterns| patterns.rules(&progress, name)).unwrap_or_default();
                if rules.exclude(found.file_type.is_dir())
                    || filter.omits(folder, name, found.file_type) == Ok(true)
                {
                    continue;
                }
                if found.file_type.is_dir() {
                    let entered = patterns.map(|patterns| patterns.enter(&progress, name));
                    ahead.push((within(&path), within(&real), entered.unwrap_or_default()));
                } else if self.may_have_crossed(&found, || inspect::birth_and_mtime(folder, name).ok()?.0) {
                    if arrivals.len() == MOST_ARRIVALS {
                        return self.stages.report.flaw(top, Flaw::KeptMoving);
                    }
                    arrivals.insert((name.into(), found.size, found.mtime()), within(&path));
                }
            }
        }
    }

    fn may_have_crossed(&self, file: &Status, birth: impl FnOnce() -> Option<Time>) -> bool {
        file.file_type.is_file()
            && (self.before.had_left(file.mtime()) || file.mtime() > file.stamp.ctime)
            && !self.before.had_left(file.stamp.ctime)
            && birth()
                .is_none_or(|born| !self.before.had_left(born) && Moment::at(born).may_precede(self.until))
    }
}
