//! Restoring a virtual machine's disks and its definition.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, path::PathBuf, sync::Arc};

use cairn_core::{Result, SnapshotId, ensure, error, escape};
use cairn_format::tree::{Entry, Kind};
pub use cairn_restore::restore::Format;
use cairn_restore::{
    read::{Depth, Pinned, SnapshotPath, Step, Tree, Walk},
    restore::{NewFile, Progress, restore_disks},
};
use serde::Serialize;

use super::Watcher;
use crate::{
    Call,
    json::as_text,
    snapshot_choice::{Purpose, Which},
};

/// A saved disk's name ends in this.
const SAVED_SUFFIX: &[u8] = b".raw";

#[derive(Clone)]
pub struct Request {
    pub which: Which,
    /// The guest's folder in the snapshot, which is `/NAME`.
    pub guest: SnapshotPath,
    pub target: PathBuf,
    pub format: Format,
    /// Such as `vda`. None means all, with the guest's other files.
    pub disks: Vec<String>,
}

#[derive(Serialize)]
pub struct Restored {
    #[serde(serialize_with = "as_text")]
    pub snapshot: SnapshotId,
    pub files: Vec<RestoredFile>,
}

#[derive(Serialize)]
pub struct RestoredFile {
    #[serde(serialize_with = "as_text")]
    pub path: Vec<u8>,
    /// `None` for a file that is no disk, such as the definition.
    pub format: Option<Format>,
    /// The size that the guest sees.
    pub bytes: u64,
}

/// It writes with the rights of this process, and blocks while it does, so a server gives it a thread of its own.
pub async fn restore(call: &Call, request: &Request, watcher: impl Watcher) -> Result<Restored> {
    let followed = super::namesakes::follow(call, &request.which, &request.guest).await?;
    let request = &followed
        .map_or_else(|| request.clone(), |(which, guest)| Request { which, guest, ..request.clone() });
    let mut pinned = request.which.open(call, Purpose::Guest(&request.guest)).await?;
    pinned.tree.spool_to(call.cache_dir()).await;
    let restored = restore_pinned(request, &pinned, watcher).await;
    pinned.release().await;
    restored
}

async fn restore_pinned(request: &Request, pinned: &Pinned, mut watcher: impl Watcher) -> Result<Restored> {
    let files = request.choose(files_in(&pinned.tree, &request.guest).await?)?;
    let progress = Arc::<Progress>::default();
    watcher.begin(
        progress.clone(),
        Some(files.iter().map(|file| file.entry.size()).fold(0, u64::saturating_add)),
    )?;
    tokio::select! {
        biased;
        () = watcher.until_cancelled()? => return Err(error!(Interrupted, "interrupted; nothing was restored")),
        restored = restore_disks(&pinned.tree, &request.guest, &files, &request.target, &progress) => restored?,
    }
    let describe = |NewFile { entry, name, format }| RestoredFile {
        path: request.target.join(OsStr::from_bytes(&name)).into_os_string().into_encoded_bytes(),
        format: disk_of(&entry).map(|_| format),
        bytes: entry.size(),
    };
    Ok(Restored { snapshot: pinned.snapshot.id, files: files.into_iter().map(describe).collect() })
}

fn disk_of(entry: &Entry) -> Option<&[u8]> {
    entry.name.strip_suffix(SAVED_SUFFIX)
}

impl Request {
    fn choose(&self, mut saved: Vec<Entry>) -> Result<Vec<NewFile>> {
        let (guest, disks) = (&self.guest, Vec::from_iter(saved.iter().filter_map(disk_of)));
        ensure!(!disks.is_empty(), NoSuchPath, "this snapshot has no disk {guest}/*.raw; see `cairn ls`");
        if let Some(unknown) = self.disks.iter().find(|disk| !disks.contains(&disk.as_bytes())) {
            let known = Vec::from_iter(disks.into_iter().map(escape)).join(", ");
            return Err(error!(
                NoSuchPath,
                "{guest} has no disk {unknown:?} in this snapshot; it has {known}"
            ));
        }
        let is_named = |entry: &Entry| self.disks.iter().any(|disk| disk_of(entry) == Some(disk.as_bytes()));
        saved.retain(|entry| self.disks.is_empty() || is_named(entry));
        let new_file = |entry: Entry| match (disk_of(&entry), self.format) {
            (Some(disk), format @ Format::Qcow2) => {
                NewFile { name: [disk, b".qcow2"].concat(), format, entry }
            }
            _ => NewFile { name: entry.name.clone(), format: Format::Raw, entry },
        };
        Ok(saved.into_iter().map(new_file).collect())
    }
}

async fn files_in(tree: &Tree, folder: &SnapshotPath) -> Result<Vec<Entry>> {
    let Some(Kind::Directory(listing)) = tree.kind_at(folder).await? else { return Ok(Vec::new()) };
    let (mut walk, mut files) = (Walk::inside(tree, folder.clone(), listing, Depth::Shallow), Vec::new());
    while let Some(step) = walk.next().await? {
        match step {
            Step::Entry(file @ Entry { kind: Kind::File(_), .. }) => files.push(file),
            Step::LostEntries(cause) => return Err(error!(Corrupt, "can't list {folder}: {cause}")),
            _ => {}
        }
    }
    Ok(files)
}
