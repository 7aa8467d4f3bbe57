//! Files whose owner or group the customer can't give. A restore makes them the customer's own, which may shut the web
//! server out. So their groups are given back afterwards, and whatever can't be is named.

use std::os::unix::fs::MetadataExt;

use cairn_format::tree::{Entry, Kind};
use cairn_snapshot::read::SnapshotPath;

use super::{groups::GroupGiver, home::Home};
use crate::{
    accounts::Owner,
    tasks::Mode,
    text::{Time, local},
};

pub const SET_GID: u32 = 0o2000;

#[derive(Clone)]
pub struct Foreign {
    pub path: SnapshotPath,
    /// Otherwise it is a folder on the way, which a restore makes only if it is missing.
    is_asked_for: bool,
    /// These are as in the snapshot.
    pub owner: [u32; 2],
    mode: u32,
    /// In seconds. A folder has none.
    mtime: Option<i64>,
}

impl Foreign {
    pub fn of(owner: &Owner, asked: &[SnapshotPath], folder: &SnapshotPath, entry: &Entry) -> Option<Self> {
        let is_foreign = entry.uid != owner.uid || !owner.is_in(entry.gid);
        // A symlink's owner grants nothing, so only its group is given back.
        let matters = entry.uid == owner.uid || !matches!(entry.kind, Kind::Symlink(_));
        let path = (is_foreign && matters).then(|| folder.join(&entry.name))?;
        // A restore leaves the home itself as it is.
        owner.folder.0.contains(folder).then(|| Self {
            is_asked_for: asked.iter().any(|asked| asked.contains(&path)),
            path,
            owner: [entry.uid, entry.gid],
            mode: entry.permissions.into(),
            mtime: (!matches!(entry.kind, Kind::Directory(_))).then_some(entry.mtime.seconds),
        })
    }

    /// Call it before the restore.
    pub fn is_restored_in_place(&self, mode: Mode) -> bool {
        match mode {
            Mode::Beside => false,
            Mode::Merge | Mode::Replace if self.is_asked_for => true,
            Mode::Merge | Mode::Replace | Mode::Missing => local(&self.path).symlink_metadata().is_err(),
        }
    }

    /// Whether [`Self::give_back`] would change what is there now, even if the restore didn't.
    pub fn would_change(&self, giver: &GroupGiver) -> bool {
        let differs =
            |found: std::fs::Metadata| (found.gid(), found.mode() & 0o7777) != (self.owner[1], self.mode);
        giver.can_give(self.owner) && local(&self.path).symlink_metadata().is_ok_and(differs)
    }

    /// For a file that a restore was to make, which failed at the time `ended`. If it has changed since, its owner may have
    /// closed it on purpose, so it is only named.
    pub fn give_back_late(&self, ended: Time, home: &Home, giver: &GroupGiver) -> Option<String> {
        let [_, gid] = self.owner;
        let found = local(&self.path).symlink_metadata().ok().filter(|found| found.gid() != gid)?;
        if found.ctime() * 1000 + found.ctime_nsec() / 1_000_000 <= ended.0.0 as i64 {
            return self.give_back(home, giver);
        }
        giver.can_give(self.owner).then(|| {
            format!(
                "{}: it lacks the group {gid} after a restore that failed, and has changed since; restore it in the mode `merge`",
                self.path
            )
        })
    }

    /// Call it after the restore. It returns what is still wrong.
    pub fn give_back(&self, home: &Home, giver: &GroupGiver) -> Option<String> {
        let (look, [uid, gid], mode) = (|| local(&self.path).symlink_metadata().ok(), self.owner, self.mode);
        // The restore may have left the file as it was.
        let is_restored = look().is_some_and(|found| self.mtime == (!found.is_dir()).then(|| found.mtime()));
        if giver.can_give(self.owner)
            && is_restored
            && let Ok(file) = home.handle(&self.path)
        {
            // A failure shows below.
            let _ = giver.give(file, gid, mode);
        }
        let (found, group_matters) = (look()?, mode >> 3 & !mode & 7 != 0 || mode & SET_GID != 0);
        (found.uid() != uid || found.gid() != gid && group_matters || found.mode() & 0o7777 != mode).then(|| {
            format!(
                "{}: it had the owner {uid}:{gid} and the mode {mode:o}, which only the admin can give back",
                self.path
            )
        })
    }
}
