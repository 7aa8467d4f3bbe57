//! Opens the folders that their owner can't enter, as after `chmod -R 644`, for as long as an undo point is being saved.

use std::fs;

use cairn_core::Result;
use cairn_snapshot::read::SnapshotPath;

use super::Item;
use crate::{
    text::{local, way_down},
    worker::{groups::GroupGiver, home::Home},
};

/// Opens those on the way to `paths` and below them, and returns them. What fails here fails again later, and is named then.
pub fn open_folders(home: &Home, paths: &[SnapshotPath], giver: &GroupGiver) -> Vec<SnapshotPath> {
    let is_open_folder = |path: &SnapshotPath| {
        let Some(folder) = Item::find(home, path).ok().flatten().filter(Item::is_folder) else {
            return false;
        };
        let mode = folder.likeness.mode;
        if mode & 0o500 != 0o500
            && folder.is_own()
            && folder.set_mode(home, path, mode | 0o500, giver).is_ok()
        {
            home.unlocked.lock().insert(path.clone(), mode);
        }
        true
    };
    paths
        .iter()
        .flat_map(|path| Vec::from_iter(way_down(&home.path, &path.parent())))
        .for_each(|way| _ = is_open_folder(&way));
    let mut unlisted = paths.to_vec();
    while let Some(path) = unlisted.pop() {
        let entries = is_open_folder(&path)
            .then(|| fs::read_dir(local(&path)))
            .into_iter()
            .flatten()
            .flatten()
            .flatten();
        let folders = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
        unlisted.extend(folders.map(|entry| path.join(entry.file_name().as_encoded_bytes())));
    }
    home.unlocked.lock().keys().cloned().collect()
}

/// Gives each of [`Home::unlocked`] its true mode back.
pub fn close_folders(home: &Home, giver: &GroupGiver) -> Result<()> {
    let unlocked = std::mem::take(&mut *home.unlocked.lock());
    for (path, &mode) in unlocked.iter().rev() {
        Item::find(home, path)?.map(|folder| folder.set_mode(home, path, mode, giver)).transpose()?;
    }
    Ok(())
}
