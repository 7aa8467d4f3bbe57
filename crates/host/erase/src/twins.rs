//! Other paths that may be the erased folder itself, though their listings differ, or a part of an erased database. The admin must judge those.

use std::collections::BTreeSet;

use cairn_client::ChunkReader;
use cairn_core::{Error, Result, SourceId, error};
use cairn_format::tree::{Entry, Kind};
use cairn_restore::sqlite::{Logs, logs_beside};
use cairn_snapshot::read::SnapshotPath;

use crate::{
    scan::{Listing, Scan},
    versions::Version,
};

fn goes(path: &SnapshotPath, places: &[SnapshotPath]) -> bool {
    places.iter().any(|place| place.contains(path))
}

fn folder_of_guest(version: &Version) -> Option<SnapshotPath> {
    version.named_paths().next().filter(|_| !version.private.disks.is_empty())
}

/// The series in which a whole guest has had one of these paths.
pub fn guests_at(paths: &[SnapshotPath], versions: &[Version]) -> BTreeSet<SourceId> {
    let erased = versions.iter().filter(|it| folder_of_guest(it).is_some_and(|folder| goes(&folder, paths)));
    erased.map(|it| it.record().source).collect()
}

/// A guest keeps its series when it is renamed.
pub fn renamed_guest(
    version: &Version,
    guests: &BTreeSet<SourceId>,
    places: &[SnapshotPath],
) -> Option<Error> {
    let other = folder_of_guest(version)
        .filter(|it| guests.contains(&version.record().source) && !goes(it, places))?;
    Some(error!(
        Invalid,
        "{other} is in the series of an erased guest; if it is that guest, add it with --path"
    ))
}

/// The log of an SQLite database has its latest rows, also once the main file is erased.
pub async fn log_of_database(
    reader: &ChunkReader,
    version: &Version,
    files: &BTreeSet<SnapshotPath>,
    places: &[SnapshotPath],
) -> Option<Error> {
    let tree = version.tree(reader);
    for file in places.iter().filter(|place| files.contains(place)) {
        let logs = match tree.kind_at(&file.parent()).await {
            Ok(Some(Kind::Directory(_))) => logs_beside(&tree, file, Logs::WithRows).await,
            other => other.map(|_| Vec::new()),
        };
        match logs.map(|logs| logs.into_iter().find(|log| !goes(log, places))) {
            Ok(None) => {}
            Ok(Some(log)) => {
                return Some(error!(
                    Invalid,
                    "{log} is a log of {file}, and has rows of it; add it with --path"
                ));
            }
            Err(cause) => return Some(cause),
        }
    }
    None
}

/// No record counts a path that the backup was given as a second view, and its files may have changed between the two visits.
pub async fn named_view(
    reader: &ChunkReader,
    version: &Version,
    erased: &SnapshotPath,
    places: &[SnapshotPath],
) -> Result<Option<Error>> {
    let others = Vec::from_iter(version.named_paths().filter(|it| !goes(it, places) && !it.contains(erased)));
    if others.is_empty() {
        return Ok(None);
    }
    let (tree, scan) = (version.tree(reader), Scan::new(reader, version.keys, false));
    let list = async |path: &SnapshotPath| match tree.kind_at(path).await {
        Ok(Some(Kind::Directory(top))) => scan.list(top).await.map(Result::unwrap_or_default),
        _ => Ok(Listing::default()),
    };
    let (own, mounts, names) =
        (list(erased).await?, version.mounts_below(erased), Vec::from_iter(erased.components()));
    let is_own = |entry: &Entry| {
        (entry.stamp.is_some() || matches!(entry.kind, Kind::File(_)) && entry.size() > 0)
            && entry.hard_link.is_none()
            && own.get(&entry.name) == Some(entry)
            && !mounts.contains(&erased.join(&entry.name))
    };
    for other in others.into_iter().filter(|_| !own.entries.is_empty()) {
        let top = list(&other).await?;
        let mut twin = top.entries.iter().any(is_own).then(|| other.clone());
        // It may be a view of a folder further up.
        for start in (0..names.len()).filter(|&start| top.get(names[start]).is_some()) {
            let below = names[start..].iter().fold(other.clone(), |above, name| above.join(name));
            if !goes(&below, places) && list(&below).await?.entries.iter().any(is_own) {
                twin = Some(below);
            }
        }
        if let Some(twin) = twin {
            return Ok(Some(error!(
                Invalid,
                "{twin} has files of {erased}; if it is that folder, add it with --path"
            )));
        }
    }
    Ok(None)
}
