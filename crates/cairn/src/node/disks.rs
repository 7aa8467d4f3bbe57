//! The `disks` of `node.toml`, which a running node follows.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use cairn_core::{Context, Result};
use cairn_env::{Env, OsDisk, Task};
use cairn_node::{Config, DiskFolder, STORE_FOLDER};
use tokio::sync::watch;

use super::settings::{NodeSettings, SETTINGS_FILE, check_disks, cluster_mark};
use crate::{output, settings_file};

const REREAD_EVERY: Duration = Duration::from_millis(500);

/// The folders' full paths, if they all exist.
pub fn existing(disks: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let full_path = |disk: &PathBuf| {
        fs::read_dir(disk).and_then(|_| std::path::absolute(disk)).context(|| output::path(disk))
    };
    let disks = disks.iter().map(full_path).collect::<Result<Vec<_>>>()?;
    check_disks(&disks).map(|()| disks)
}

/// Changes the disks of the node in `dir`.
pub fn replace(dir: &Path, disks: Vec<PathBuf>) -> Result<()> {
    let settings = NodeSettings::load(dir)?;
    if settings.disks == disks {
        return Ok(());
    }
    settings_file::write_private(&dir.join(SETTINGS_FILE), &NodeSettings { disks, ..settings }.render())
}

/// Gives the store its disks. The task tells it of each later change to them.
pub fn configure(
    env: &Env,
    dir: &Path,
    settings: &NodeSettings,
    Config { store, .. }: &mut Config,
) -> Task<()> {
    let dir = std::path::absolute(dir).unwrap_or_else(|_| dir.to_owned());
    store.cluster = cluster_mark(&settings.identity);
    store.home_path = dir.join("data").join(STORE_FOLDER).to_string_lossy().into_owned();
    store.site.notes = Some(OsDisk::named(&dir));
    store.site.folder_at = Some(Arc::new(|path| Some(OsDisk::named(path))));
    let listed = watch::Sender::new(folders(&dir, &settings.disks));
    store.disks = listed.subscribe();
    env.spawn(follow(env.clone(), dir, settings.disks.clone(), listed))
}

/// A relative path starts at the node's folder.
fn folders(dir: &Path, disks: &[PathBuf]) -> Vec<DiskFolder> {
    let folder = |disk: &PathBuf| {
        let path: PathBuf = dir.join(disk).components().collect();
        DiskFolder { path: path.to_string_lossy().into_owned(), folder: OsDisk::named(path) }
    };
    disks.iter().map(folder).collect()
}

async fn follow(env: Env, dir: PathBuf, mut disks: Vec<PathBuf>, listed: watch::Sender<Vec<DiskFolder>>) {
    let (mut before, mut applied) = (None, None);
    loop {
        tokio::time::sleep(REREAD_EVERY).await;
        let path = dir.join(SETTINGS_FILE);
        let text = env.blocking(move || fs::read(path).ok()).await;
        // A file counts once it has stayed the same for a moment, since an editor may be half way through it.
        if std::mem::replace(&mut before, text.clone()) != text || applied == text {
            continue;
        }
        applied = text;
        let folder = dir.clone();
        match env.blocking(move || NodeSettings::load(&folder)).await {
            Ok(settings) if settings.disks == disks => {}
            Ok(settings) => {
                disks = settings.disks;
                listed.send_replace(folders(&dir, &disks));
            }
            Err(error) => tracing::warn!(%error, "this node keeps the disks that it has"),
        }
    }
}
