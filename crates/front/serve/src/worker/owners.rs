//! Files whose owner or group the customer can't give. A restore makes them the customer's own, which may shut the web
//! server out, so it must not then end as done.

use std::os::unix::fs::MetadataExt;

use cairn_format::tree::{Entry, Kind};
use cairn_restore::read::SnapshotPath;

use crate::{accounts::Owner, tasks::Mode, text::local};

pub const SET_GID: u32 = 0o2000;

pub struct Foreign {
    path: SnapshotPath,
    /// Its user, group and mode in the snapshot.
    saved: [u32; 3],
}

impl Foreign {
    /// Call it before the restore.
    pub fn of(owner: &Owner, mode: Mode, folder: &SnapshotPath, entry: &Entry) -> Option<Self> {
        let rights = u32::from(entry.permissions);
        let is_member = entry.gid == owner.gid || owner.groups.contains(&entry.gid);
        let group_matters = rights >> 3 & !rights & 7 != 0 || rights & SET_GID != 0;
        let is_foreign = entry.uid != owner.uid || !is_member && group_matters;
        let path =
            (is_foreign && !matches!(entry.kind, Kind::Symlink(_))).then(|| folder.join(&entry.name))?;
        let is_restored_in_place = match mode {
            Mode::Beside => false,
            Mode::Missing => local(&path).symlink_metadata().is_err(),
            Mode::Merge | Mode::Replace => true,
        };
        is_restored_in_place.then_some(Self { path, saved: [entry.uid, entry.gid, rights] })
    }

    /// Call it after the restore.
    pub fn loss(&self) -> Option<String> {
        let found = local(&self.path).symlink_metadata().ok()?;
        let (now, [uid, gid, mode]) = ([found.uid(), found.gid(), found.mode() & 0o7777], self.saved);
        (now != self.saved).then(|| {
            format!(
                "{}: it had the owner {uid}:{gid} and the mode {mode:o}, which only the admin can give back",
                self.path
            )
        })
    }
}
