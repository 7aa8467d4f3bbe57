//! Restoring a guest's disks to new images of Ceph.

use std::sync::atomic::Ordering::Relaxed;

use cairn_core::{Context, Result};
use cairn_guests::Draft;
use cairn_restore::{NewFile, Progress};
use cairn_snapshot::read::{Tree, read_file};

use super::guest::Request;

/// Writes those of the `files` that go to Ceph, and leaves their naming to the caller. It blocks while it writes.
pub async fn write_drafts(
    tree: &Tree,
    request: &Request,
    files: &[NewFile],
    progress: &Progress,
) -> Result<Vec<Draft>> {
    request.images.values().try_for_each(Draft::make_way)?;
    let mut drafts = Vec::new();
    for NewFile { entry, .. } in files {
        let Some(image) = request.image_for(entry) else { continue };
        let (mut draft, before) = (Draft::begin(image, entry.size())?, progress.bytes.load(Relaxed));
        let write = |offset, bytes: &[u8]| {
            progress.bytes.store(before + offset, Relaxed);
            draft.write(offset, bytes)
        };
        let written = read_file(tree, request.guest.clone(), entry.clone(), write).await;
        written.and_then(|()| draft.finish()).context(|| format!("can't restore {image}"))?;
        progress.bytes.store(before + entry.size(), Relaxed);
        drafts.push(draft);
        tree.env.step("restore.disk_written").await;
    }
    Ok(drafts)
}
