//! Whether the node may take a folder for a disk. A bare mount point looks just like a new disk, and shards that went
//! there would fill the file system beneath. Every call blocks.

use cairn_core::{Result, ensure};

use super::label::{DiskId, Label, Mount, Mounts};
use crate::DiskFolder;

/// With a file of this name, an admin says that a folder is meant for shards although nothing is mounted on it.
const MARKER_FILE: &str = "cairn-disk";

#[derive(Clone)]
pub struct Admission {
    pub place: DiskFolder,
    /// The label that it gets if it has none.
    pub new: Label,
    /// `None` for the store's own folder, which is always taken.
    pub mounts: Option<Mounts>,
    /// The disks in the node's settings.
    pub listed: Vec<DiskFolder>,
    /// The disk that was last loaded from this path, if it had no shards left.
    pub empty: Option<DiskId>,
    /// Whether the node started with this path, and without any of its shards. `None` until the ledger has told.
    pub began_without_shards: Option<bool>,
}

pub enum Verdict {
    /// With its id, unless it has no label, and may not or can't be given one.
    Taken(Option<DiskId>),
    /// It is a new folder if the node is new, and else more likely a bare mount point. Nothing is noted of it yet.
    OnTrial,
}

impl Admission {
    pub fn examine(&self, may_label: bool) -> Result<Verdict> {
        let DiskFolder { path, folder } = &self.place;
        let (point, label) = (folder.mount_point()?, Label::read(&**folder)?);
        label.map_or(Ok(()), |label| label.check_owner(self.new.cluster, self.new.node))?;
        let mut mount = Mount { path: path.clone(), point, disk: label.map(|label| label.disk) };
        if let Some(mounts) = &self.mounts {
            if !self.listed.iter().any(|place| place.path == *path) {
                // It may be another of the node's disks than before, if they have changed places.
                ensure!(mount.disk.is_some(), NotFound, "the disk that is leaving isn't there");
                return Ok(Verdict::Taken(mount.disk));
            }
            if folder.size_of(MARKER_FILE).is_err() && !self.check_mounted(mounts, &mount)? {
                return Ok(Verdict::OnTrial);
            }
        }
        // The shards of a disk that is too full for a label must still be served, and swept.
        if mount.disk.is_none() && may_label && self.new.write(&**folder).is_ok() {
            mount.disk = Some(self.new.disk);
        }
        if let Some(Err(error)) = self.mounts.as_ref().map(|mounts| mounts.note(&mount)) {
            tracing::warn!(%error, path, "can't note where a disk is mounted");
        }
        Ok(Verdict::Taken(mount.disk))
    }

    /// Naming a plain folder is enough only on a node that shows no sign of using mounts. Says whether it can tell yet.
    fn check_mounted(&self, mounts: &Mounts, now: &Mount) -> Result<bool> {
        let advice =
            format!("mount the disk, or make a file called {MARKER_FILE} there to use the folder as it is");
        let last = mounts.last(&now.path)?;
        if let Some(last) = &last {
            ensure!(!now.is_beneath(last), NotFound, "nothing is mounted on {}; {advice}", last.point);
            // Each node of a cluster may have been set up the same way, so the others may lack their shards too.
            ensure!(
                !now.hides(last) || last.disk == self.empty,
                NotFound,
                "the disk on {} hides the folder that was in use there; unmount it and move the folder's contents \
                 onto it, or make a file called {MARKER_FILE} on it to have those shards rebuilt",
                now.point
            );
        }
        if now.disk.is_none() {
            let system = mounts.system_points();
            let is_own_mount =
                |place: &DiskFolder| place.folder.mount_point().is_ok_and(|it| !system.contains(&it));
            // All paths may have changed at once, and then the disks that are leaving are the only sign.
            let was_own_mount = |path: String| {
                mounts.last(&path).is_ok_and(|it| it.is_some_and(|it| !system.contains(&it.point)))
            };
            let is_bare = system.contains(&now.point)
                && (self.listed.iter().any(is_own_mount) || mounts.paths().0.into_iter().any(was_own_mount));
            ensure!(
                !is_bare,
                NotFound,
                "nothing is mounted there, unlike at the node's other disks; {advice}"
            );
            // A new system disk has taken the notes with it.
            if last.is_none() && system.contains(&now.point) {
                let Some(began_without_shards) = self.began_without_shards else { return Ok(false) };
                ensure!(
                    !began_without_shards,
                    NotFound,
                    "nothing is mounted there, and the node's shards are missing; {advice}"
                );
            }
        }
        Ok(true)
    }
}
