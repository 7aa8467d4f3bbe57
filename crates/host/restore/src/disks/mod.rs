//! Restoring a guest's disks as new, sparse image files.

mod definition;
mod image;
mod qcow2;

use std::{
    os::{fd::AsFd, unix::fs::FileExt},
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_core::{Context, Error, Result, error, escape};
use cairn_format::tree::Entry;
use cairn_snapshot::read::{SnapshotPath, Tree, read_file};
use rustix::fs::Mode;

pub use self::definition::Definition;
use self::image::Image;
use super::{
    Progress,
    durable::Kernel,
    folder::{DraftName, Folder},
    place::Place,
    target::Target,
};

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
/// It blocks while it writes, and returns a sentence for each part of the definition that it has dropped or changed.
pub async fn restore_disks(
    tree: &Tree,
    from: &SnapshotPath,
    files: &[NewFile],
    target: &Path,
    progress: &Progress,
) -> Result<Vec<String>> {
    let enter = |opened| Folder::enter_root(&opened, &Place::root_at(from));
    let opened = Target::open(target, tree.env.random(), Some(Arc::new(Kernel)));
    let folder = opened.and_then(enter).context(|| format!("can't restore into {target:?}"))?;
    if let Some(file) = files.iter().find(|file| folder.handle(&file.name).is_ok()) {
        return Err(name_is_taken(target, file));
    }
    let (mut drafts, mut changes) = (Vec::new(), Vec::new());
    for file in files {
        let is_definition =
            file.entry.name == Definition::FILE_NAME && file.entry.size() <= definition::MOST_BYTES;
        let draft = match is_definition {
            true => write_definition(tree, from, &file.entry, files, target, &folder).await.map(
                |(draft, named)| {
                    changes = named;
                    draft
                },
            ),
            false => write_draft(tree, from, file, &folder, progress).await,
        };
        drafts.push(draft.context(|| format!("can't restore {} into {target:?}", escape(&file.name)))?);
        tree.env.step("restore.disk_written").await;
    }
    for (file, draft) in files.iter().zip(drafts) {
        if !draft.publish(&folder, &file.name, Some(&|_| true)).context(|| escape(&file.name))? {
            return Err(name_is_taken(target, file));
        }
        progress.files.fetch_add(1, Relaxed);
    }
    folder.entered().file_system.sync_now(folder.as_fd()).context(|| format!("can't sync {target:?}"))?;
    Ok(changes)
}

/// The content of one of the small files in the snapshot's folder `from`. `None` if it is too large to be one.
pub async fn read_small(tree: &Tree, from: &SnapshotPath, entry: &Entry) -> Result<Option<Vec<u8>>> {
    if entry.size() > definition::MOST_BYTES {
        return Ok(None);
    }
    let mut saved = vec![0; entry.size() as usize];
    let keep = |offset, bytes: &[u8]| {
        saved[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    };
    read_file(tree, from.clone(), entry.clone(), keep).await?;
    Ok(Some(saved))
}

fn name_is_taken(target: &Path, file: &NewFile) -> Error {
    error!(
        Invalid,
        "{target:?} has a {} already; move that away, or restore into another folder",
        escape(&file.name)
    )
}

async fn write_definition(
    tree: &Tree,
    from: &SnapshotPath,
    entry: &Entry,
    files: &[NewFile],
    target: &Path,
    folder: &Folder,
) -> Result<(DraftName, Vec<String>)> {
    let (saved, target) =
        (read_small(tree, from, entry).await?.unwrap_or_default(), std::path::absolute(target)?);
    let target = target
        .to_str()
        .ok_or_else(|| error!(Invalid, "libvirt takes only paths in UTF-8; choose another folder"))?;
    let file_for = |saved_as: &str| {
        let NewFile { name, format, .. } =
            files.iter().find(|file| file.entry.name == saved_as.as_bytes())?;
        let path = format!("{}/{}", target.trim_end_matches('/'), str::from_utf8(name).ok()?);
        Some((path, if *format == Format::Qcow2 { "qcow2" } else { "raw" }))
    };
    let fitted = str::from_utf8(&saved).ok().and_then(|saved| definition::fit(saved, &file_for));
    let (file, draft) = folder.create(Mode::RUSR | Mode::WUSR, 0)?;
    file.write_all_at(fitted.as_ref().map_or(&saved[..], |fitted| fitted.text.as_bytes()), 0)?;
    folder.entered().file_system.close(file, false)?;
    Ok((draft, fitted.map(|fitted| fitted.changes).unwrap_or_default()))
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
