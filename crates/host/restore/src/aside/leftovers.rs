//! The closed folders that a killed restore has left. They are put back before anything in their folder is looked at.

use std::{
    collections::HashSet,
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
};

use cairn_core::error;
use cairn_snapshot::read::{Role, SnapshotPath};
use cairn_sys::{Mounts, open_beneath};
use parking_lot::{Mutex, RwLock};
use rustix::{
    fs::{self, FileType, Mode, OFlags},
    process::geteuid,
};

use super::{
    DEEPEST, Ending,
    claims::{Claims, Reach},
    ending::{Cleared, clear, has_problem, is_spent, problem},
    is_closed_folder,
    maker::{closed_name, is_abandoned, is_own},
    move_to_free, open_any_closed, quietly, record,
    tops::Tops,
};
use crate::{
    names,
    place::{NameInFolder, Place},
    progress::{Notice, Remark},
    sqlite,
    target::Target,
};

const WAITS: &str = "a killed restore has left replaced files here, and the next `cairn restore` of this folder first puts them back";

const IS_LITTER: &str = "a restore was killed while it discarded the replaced files here, and the next `cairn restore` of this folder does the rest";

const CANT_PUT_BACK: &str = "can't put back the files that a killed restore has left here";

const IS_BUSY: &str =
    "another restore is at work here, and puts these files back if it fails; restore again once it has ended";

/// All passes of one restore share this.
#[derive(Default)]
pub struct Leftovers {
    /// A dry run only names them.
    pub is_dry: bool,
    /// So does a restore that may change nothing but what its undo point holds. For that they are a problem.
    pub is_guarded: bool,
    /// The paths at and below which it restores.
    pub tops: Tops,
    pub notices: Mutex<Vec<Notice>>,
    /// The files, or whole SQLite databases, whose earlier versions couldn't be put back.
    pub disputed: RwLock<HashSet<NameInFolder>>,
    pub claims: Claims,
}

impl Leftovers {
    /// Whether what has this name must stay, as it may hold what was written since the kill.
    pub fn keeps(&self, folder: &Place, name: &[u8]) -> bool {
        let disputed = self.disputed.read();
        !disputed.is_empty()
            && folder.entered.get().is_some_and(|it| {
                [name, sqlite::split(name).0]
                    .iter()
                    .any(|name| disputed.contains(&(it.identity, name.to_vec())))
            })
    }

    /// What lies behind a detour isn't beneath the folder above, and so needs a claim of its own.
    pub fn claim(&self, target: &Target, folder: BorrowedFd, place: &Place, is_detour: bool) {
        let is_covered = !is_detour && place.parent.as_ref().is_some_and(|parent| self.restores(parent));
        if !self.is_dry && !is_covered && self.is_at_stake(place) {
            let reach = if self.restores(place) { Reach::Tree } else { Reach::Folder };
            self.claims.add(target.as_fd(), folder, reach);
        }
    }

    fn restores(&self, folder: &Place) -> bool {
        folder.role != Role::Above || self.tops.cover(&folder.path())
    }

    /// Whoever puts files back here later would take back some of this restore.
    fn is_at_stake(&self, folder: &Place) -> bool {
        self.restores(folder) || self.tops.names_in(&folder.path()).next().is_some()
    }

    /// Whether this closed folder would later take back some of this restore. In a folder that only leads to a path, most don't.
    /// One beside a path goes too if that puts nothing back, since it may be this restore's own, and each backup names it.
    fn is_in_the_way(&self, folder: BorrowedFd, place: &Place, name: &[u8]) -> bool {
        if self.restores(place) {
            return true;
        }
        let chosen = self.tops.names_in(&place.path());
        let chosen = HashSet::<&[u8]>::from_iter(chosen.flat_map(|name| [name, sqlite::split(name).0]));
        let has_one = || -> io::Result<bool> {
            let records = record::list(open_any_closed(folder, name)?.0.as_fd())?;
            let is_litter = records.is_empty() || is_spent(folder, name);
            Ok(records
                .iter()
                .any(|it| chosen.contains(it.name()) || chosen.contains(sqlite::split(it.name()).0))
                || is_litter && !leads_to_unspent(DEEPEST, folder))
        };
        !chosen.is_empty() && has_one().unwrap_or(true)
    }

    /// `found` are the closed folders in `folder`. Returns whether anything may have changed.
    pub fn settle(
        &self,
        target: &Target,
        folder: BorrowedFd,
        place: &Place,
        mut found: Vec<Vec<u8>>,
    ) -> bool {
        let path = place.path();
        let is_at_stake = !self.is_dry && self.is_at_stake(place);
        found.retain(|name| {
            let (is_abandoned, path) = (is_abandoned(folder, name, &self.claims), path.join(name));
            let may_settle = !self.is_dry && !self.is_guarded;
            let notice = match is_abandoned {
                true if may_settle && self.is_in_the_way(folder, place, name) => return true,
                true if is_spent(folder, name) => Notice::Remark(path, Remark::Left(IS_LITTER)),
                true if is_at_stake && self.is_guarded => problem(path, error!(Io, "{WAITS}")),
                true => Notice::Remark(path, Remark::Left(WAITS)),
                false if is_at_stake && !is_own(name) => problem(path, error!(Io, "{IS_BUSY}")),
                false => return false,
            };
            self.notices.lock().push(notice);
            false
        });
        let has_changed = !found.is_empty();
        if let returned @ 1.. = self.settle_within(DEEPEST, target, folder, &path, found) {
            self.notices.lock().push(Notice::Remark(path, Remark::PutBack(returned)));
        }
        if has_changed && let Some(syncs) = &target.syncs {
            // This may report any program's old error. The restore's own writes are synced apart.
            let _ = syncs.sync_all(folder);
        }
        has_changed
    }

    /// Returns how many files it has put back.
    fn settle_within(
        &self,
        levels: usize,
        target: &Target,
        folder: BorrowedFd,
        path: &SnapshotPath,
        mut found: Vec<Vec<u8>>,
    ) -> u64 {
        found.retain(|name| is_abandoned(folder, name, &self.claims));
        if found.is_empty() {
            return 0;
        }
        let (earlier_notices, mut returned) = (self.notices.lock().len(), 0);
        // The restore may never enter these, as when `--delete` had begun to empty them.
        for (name, below, found) in subfolders(levels, folder) {
            returned += self.settle_within(levels - 1, target, below.as_fd(), &path.join(&name), found);
        }
        let leads_on = has_problem(&self.notices.lock()[earlier_notices..]);
        for name in found {
            let settled = fs::fstat(folder).map_err(io::Error::from).and_then(|own| {
                let cleared = settle_one(folder, path, &name, target.unique_number(), leads_on)?;
                let names = cleared.staying.iter().flat_map(|name| [&name[..], sqlite::split(name).0]);
                self.disputed.write().extend(names.map(|name| ((own.st_dev, own.st_ino), name.to_vec())));
                returned += cleared.returned;
                Ok(cleared.notices)
            });
            let notices = settled.unwrap_or_else(|cause| {
                let error = error!(Io, "{CANT_PUT_BACK}: {cause}");
                vec![problem(path.join(&name), error)]
            });
            self.notices.lock().extend(notices);
        }
        returned
    }
}

/// The folders in `folder` that have closed folders, each with its name and theirs. It gives none if no `levels` are left.
fn subfolders(levels: usize, folder: BorrowedFd) -> impl Iterator<Item = (Vec<u8>, OwnedFd, Vec<Vec<u8>>)> {
    listed(folder, |name| !is_closed_folder(name) && levels > 0).into_iter().filter_map(move |name| {
        let below = open_beneath(folder, &name, OFlags::RDONLY, Mounts::Refuse).ok()?;
        let found = listed(below.as_fd(), is_closed_folder);
        (!found.is_empty()).then_some((name, below, found))
    })
}

/// Whether settling a closed folder in `folder` could put files back below it.
fn leads_to_unspent(levels: usize, folder: BorrowedFd) -> bool {
    subfolders(levels, folder).any(|(_, below, found)| {
        found.iter().any(|name| !is_spent(below.as_fd(), name)) || leads_to_unspent(levels - 1, below.as_fd())
    })
}

fn settle_one(
    folder: BorrowedFd,
    path: &SnapshotPath,
    name: &[u8],
    number: u64,
    leads_on: bool,
) -> io::Result<Cleared> {
    let (closed, status) = open_any_closed(folder, name)?;
    let mode = Mode::from_raw_mode(status.permissions().into());
    // Its names decide what is moved and removed, so only one who could do that themselves may have written them.
    if ![geteuid().as_raw(), fs::fstat(folder)?.st_uid].contains(&status.uid())
        || mode.intersects(Mode::WGRP | Mode::WOTH)
    {
        let error =
            error!(Io, "{CANT_PUT_BACK}: another user can have filled it; look into it, and remove it");
        let staying = Vec::from_iter(record::list(closed.as_fd())?.iter().map(|it| it.name().to_vec()));
        return Ok(Cleared { notices: vec![problem(path.join(name), error)], returned: 0, staying });
    }
    let ending = if is_spent(folder, name) { Ending::Discard } else { Ending::PutBack };
    // A restore whose claim can't be seen from here only seems to have ended. It misses the old name, and so doesn't report success.
    let ours = closed_name(number);
    let claim = || move_to_free(folder, name, folder, &ours);
    Ok(quietly(folder, || {
        let name = match claim() {
            Err(rustix::io::Errno::NOSPC | rustix::io::Errno::DQUOT) => name,
            claimed => claimed.map(|()| &ours[..])?,
        };
        Ok(clear(folder, path, (name, closed.as_fd()), ending, leads_on))
    })?)
}

/// The names that are wanted and may be those of folders.
fn listed(folder: BorrowedFd, is_wanted: impl Fn(&[u8]) -> bool) -> Vec<Vec<u8>> {
    let mut found = Vec::new();
    // What is missed here is found by the restore that enters it, and named by each backup until then.
    let _ = names::list(folder, |name, kind| {
        let may_be_folder =
            matches!(kind, FileType::Directory | FileType::Unknown) && !matches!(name, b"." | b"..");
        found.extend((may_be_folder && is_wanted(name)).then(|| name.to_vec()));
    });
    found
}
