//! Telling disks apart: the label on each, and the node's notes of where each was mounted. Every call blocks.

use std::{path::Path, sync::Arc};

use cairn_core::{
    NodeId, Result, ensure,
    envelope::{Envelope, checksum},
};
use cairn_env::Disk;
use serde::{Deserialize, Serialize};

use crate::shelf::unless_damaged;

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
        folder.read(LABEL_FILE)?.map_or(Ok(None), |bytes| unless_damaged(LABEL.decode(&bytes)))
    }

    pub fn write(&self, folder: &dyn Disk) -> Result<()> {
        Ok(folder.replace(LABEL_FILE, &LABEL.encode(self))?)
    }

    /// A node would sweep another's shards away, and could take another cluster's for its own.
    pub fn check_owner(&self, cluster: u64, node: NodeId) -> Result<()> {
        ensure!(self.cluster == cluster, Denied, "it belongs to another cluster; empty it to use it here");
        ensure!(self.node == node, Denied, "it belongs to node {}; move it there, or empty it", self.node);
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

/// The notes, a file for each path.
#[derive(Clone)]
pub struct Mounts(pub Arc<dyn Disk>);

impl Mounts {
    /// Fails if another disk was mounted at this path, and only the file system above it is left.
    pub fn check_mounted(&self, now: &Mount) -> Result<()> {
        let Some(last) = self.last(&now.path)? else { return Ok(()) };
        let has_gone_up = last.point != now.point && Path::new(&last.point).starts_with(&now.point);
        let is_same_disk = now.disk.is_some() && now.disk == last.disk;
        ensure!(is_same_disk || !has_gone_up, NotFound, "nothing is mounted on {}", last.point);
        Ok(())
    }

    pub fn note(&self, now: &Mount) -> Result<()> {
        if self.last(&now.path)?.as_ref() != Some(now) {
            self.0.folder(MOUNTS_FOLDER)?.replace(&file_name(&now.path), &MOUNT.encode(now))?;
        }
        Ok(())
    }

    /// Forgets the paths that are no longer in the node's settings.
    pub fn keep_only(&self, paths: &[String]) -> Result<()> {
        let (folder, kept) = (self.0.folder(MOUNTS_FOLDER)?, paths.iter().map(|path| file_name(path)));
        let kept: Vec<_> = kept.collect();
        Ok(folder
            .list()?
            .iter()
            .filter(|name| !kept.contains(name))
            .try_for_each(|name| folder.remove(name))?)
    }

    fn last(&self, path: &str) -> Result<Option<Mount>> {
        let bytes = self.0.folder(MOUNTS_FOLDER)?.read(&file_name(path))?;
        let noted = bytes.map_or(Ok(None), |bytes| unless_damaged(MOUNT.decode::<Mount>(&bytes)))?;
        Ok(noted.filter(|noted| noted.path == path))
    }
}

fn file_name(path: &str) -> String {
    format!("{:08x}", checksum(path.as_bytes()))
}
