//! Restoring a guest's disks as new, sparse image files.

mod image;
mod qcow2;

use std::{
    os::fd::AsFd,
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_core::{Context, Error, Result, error, escape};
use cairn_format::tree::Entry;
use rustix::fs::Mode;

use self::image::Image;
use super::{
    Progress,
    durable::Kernel,
    folder::{DraftName, Folder},
    place::Place,
    target::Target,
};
use crate::read::{SnapshotPath, Tree, read_file};

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    Raw,
    Qcow2,
}

/// A file of the snapshot, and the new file that is made of it.
pub struct NewFile {
    pub entry: Entry,
    pub name: Vec<u8>,
    pub format: Format,
}

/// Makes `files`, which lie in the snapshot's folder `from`, in `target`. None gets its name until all are whole and
/// synced. None replaces an old file, as a guest may be running from that. Dropping the future removes the drafts.
///
/// It blocks while it writes.
pub async fn restore_disks(
    tree: &Tree,
    from: &SnapshotPath,
    files: &[NewFile],
    target: &Path,
    progress: &Progress,
) -> Result<()> {
    let enter = |opened| Folder::enter_root(&opened, &Place::root_at(from));
    let opened = Target::open(target, tree.env.random(), Some(Arc::new(Kernel)));
    let folder = opened.and_then(enter).context(|| format!("can't restore into {target:?}"))?;
    if let Some(file) = files.iter().find(|file| folder.handle(&file.name).is_ok()) {
        return Err(name_is_taken(target, file));
    }
    let mut drafts = Vec::new();
    for file in files {
        let draft = write_draft(tree, from, file, &folder, progress).await;
        drafts.push(draft.context(|| format!("can't restore {} into {target:?}", escape(&file.name)))?);
        tree.env.step("restore.disk_written").await;
    }
    for (file, draft) in files.iter().zip(drafts) {
        if !draft.publish(&folder, &file.name, Some(&|_| true)).context(|| escape(&file.name))? {
            return Err(name_is_taken(target, file));
        }
        progress.files.fetch_add(1, Relaxed);
    }
    folder.entered().file_system.sync_now(folder.as_fd()).context(|| format!("can't sync {target:?}"))
}

fn name_is_taken(target: &Path, file: &NewFile) -> Error {
    error!(
        Invalid,
        "{target:?} has a {} already; move that away, or restore into another folder",
        escape(&file.name)
    )
}

async fn write_draft(
    tree: &Tree,
    from: &SnapshotPath,
    NewFile { entry, format, .. }: &NewFile,
    folder: &Folder,
    progress: &Progress,
) -> Result<DraftName> {
    let (file, draft) = folder.create(Mode::RUSR | Mode::WUSR, 0)?;
    let (mut image, before) = (Image::new(&file, *format, entry.size())?, progress.bytes.load(Relaxed));
    let write = |offset, bytes: &[u8]| {
        progress.bytes.store(before + offset, Relaxed);
        image.write(offset, bytes)
    };
    read_file(tree, from.clone(), entry.clone(), write).await?;
    image.finish()?;
    let file_system = &folder.entered().file_system;
    // As no sync of the whole file system follows, the file must have one of its own.
    file_system.close(file, false)?;
    progress.bytes.store(before + entry.size(), Relaxed);
    Ok(draft)
}
