//! Telling disks apart: the label on each, and the node's notes of where each was mounted. Every call blocks.

use std::{collections::BTreeSet, io, path::Path, sync::Arc};

use cairn_core::{
    NodeId, Result, ensure,
    envelope::{Envelope, checksum},
};
use cairn_env::Disk;
use serde::{Deserialize, Serialize};

use crate::shard_store::{from_io, is_refused_folder, unless_damaged};

const LABEL: Envelope = Envelope { name: "disk label", magic: *b"CDSK", version: 1 };
const LABEL_FILE: &str = "label";
const MOUNT: Envelope = Envelope { name: "note of a disk's mount point", magic: *b"CMNT", version: 1 };
const MOUNTS_FOLDER: &str = "mounts";

/// Random, and given when a node first uses the disk.
pub type DiskId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub cluster: u64,
    pub node: NodeId,
    pub disk: DiskId,
}

impl Label {
    /// A label that is damaged counts as none, so that it costs no shard.
    pub fn read(folder: &dyn Disk) -> Result<Option<Self>> {
        folder
            .read(LABEL_FILE)
            .map_err(from_io)?
            .map_or(Ok(None), |bytes| unless_damaged(LABEL.decode(&bytes)))
    }

    pub fn write(&self, folder: &dyn Disk) -> Result<()> {
        Ok(folder.replace(LABEL_FILE, &LABEL.encode(self))?)
    }

    /// A node would sweep another's shards away, and could take another cluster's for its own.
    pub fn check_owner(&self, cluster: u64, node: NodeId) -> Result<()> {
        ensure!(
            self.cluster == cluster,
            Denied,
            "it belongs to another cluster, and may hold its backups; use an empty disk here"
        );
        ensure!(
            self.node == node,
            Denied,
            "it belongs to node {}; move it there, and use an empty disk here",
            self.node
        );
        Ok(())
    }
}

/// What was last in use at a path. Without this, an unmounted disk would look like a new and empty one, and its
/// shards would be rebuilt onto the file system beneath.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Mount {
    pub path: String,
    pub point: String,
    pub disk: Option<DiskId>,
}

impl Mount {
    /// Whether another disk was mounted at this path, and only the file system above it is left.
    pub fn is_beneath(&self, last: &Self) -> bool {
        let has_gone_up = last.point != self.point && Path::new(&last.point).starts_with(&self.point);
        has_gone_up && (self.disk.is_none() || self.disk != last.disk)
    }

    /// Whether another disk has been mounted over the folder that was in use.
    pub fn hides(&self, last: &Self) -> bool {
        last.disk.is_some() && last.is_beneath(self)
    }
}

/// The notes, a file for each path that is in the node's settings or still leaving. They are kept in each of these
/// folders, so that they outlast a new `data/`. The first that has one counts.
#[derive(Clone)]
pub struct Mounts(pub Vec<Arc<dyn Disk>>);

impl Mounts {
    /// Where the root's and the node's own file systems are mounted.
    pub fn system_points(&self) -> Vec<String> {
        self.0.iter().filter_map(|place| place.mount_point().ok()).chain(["/".to_owned()]).collect()
    }

    /// Fails if the first folder doesn't take it. The others may be read-only.
    pub fn note(&self, now: &Mount) -> Result<()> {
        let name = file_name(&now.path);
        let note = |place: &Arc<dyn Disk>| {
            let folder = place.folder(MOUNTS_FOLDER)?;
            if read(&*folder, &name)?.as_ref() != Some(now) {
                folder.replace(&name, &MOUNT.encode(now))?;
            }
            Ok(())
        };
        Vec::from_iter(self.0.iter().map(note)).remove(0)
    }

    pub fn forget(&self, path: &str) {
        for folder in self.folders() {
            let _ = folder.and_then(|folder| folder.remove(&file_name(path)));
        }
    }

    pub fn last(&self, path: &str) -> Result<Option<Mount>> {
        for folder in self.folders() {
            if let Some(noted) = read(&*folder.map_err(from_io)?, &file_name(path))? {
                return Ok(Some(noted).filter(|noted| noted.path == path));
            }
        }
        Ok(None)
    }

    /// The paths that have notes, and whether all could be read. One that can't hides no other.
    pub fn paths(&self) -> (BTreeSet<String>, Result<()>) {
        let mut paths = BTreeSet::new();
        let mut add = |folder: &dyn Disk, name: &str| {
            paths.extend(read(folder, name)?.map(|noted| noted.path).filter(|path| file_name(path) == name));
            Ok(())
        };
        let add_all = |folder: io::Result<Arc<dyn Disk>>| {
            let folder = folder?;
            folder.list()?.iter().map(|name| add(&*folder, name)).fold(Ok(()), Result::and)
        };
        let outcome = self.folders().map(add_all).fold(Ok(()), Result::and);
        (paths, outcome)
    }

    /// A place that is too full for the folder, or may not be written to, has no notes.
    fn folders(&self) -> impl Iterator<Item = io::Result<Arc<dyn Disk>>> {
        self.0
            .iter()
            .map(|place| place.folder(MOUNTS_FOLDER))
            .filter(|it| !it.as_ref().is_err_and(is_refused_folder))
    }
}

fn read(folder: &dyn Disk, name: &str) -> Result<Option<Mount>> {
    folder.read(name).map_err(from_io)?.map_or(Ok(None), |bytes| unless_damaged(MOUNT.decode(&bytes)))
}

fn file_name(path: &str) -> String {
    format!("{:08x}", checksum(path.as_bytes()))
}
