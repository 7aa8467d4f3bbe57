//! Two of the snapshot's paths that were different folders or files, and are one in the target, as after a symlink was
//! switched. Neither may be restored over the other.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cairn_core::{ErrorKind, Result};
use cairn_format::tree::{Entry, Kind};
use cairn_snapshot::read::{Change, Depth, SnapshotPath, Tree, View, Walk, change_between, has_change};

use super::{
    selection::{Position, Selection},
    twins::is_within,
};

/// Whether the backup has recorded that both paths of `twin` were one folder.
pub fn is_recorded(twin: &View, views: &BTreeMap<SnapshotPath, SnapshotPath>) -> bool {
    let source = |path: &SnapshotPath| {
        let view = path.upwards().find_map(|above| views.get(&above).cloned().map(|origin| (above, origin)));
        path.behind(view.as_slice()).unwrap_or_else(|| path.clone())
    };
    source(&twin.path) == source(&twin.origin)
}

/// Each path of the `twins` that mustn't be restored, with the other path that has its place.
pub async fn find(
    tree: &Tree,
    selection: &Arc<Selection>,
    twins: &[View],
    backed_up: &[SnapshotPath],
) -> Result<BTreeMap<SnapshotPath, SnapshotPath>> {
    let is_restored = |path: &SnapshotPath| {
        let Selection { prefix, chosen, .. } = &**selection;
        let leads_on = chosen.range(path..).next().is_some_and(|next| path.contains(next));
        prefix.contains(path)
            && (chosen.is_empty() || leads_on || is_within(path, chosen))
            && !Position::at(selection.clone(), path).is_in_excluded()
    };
    let twins = Vec::from_iter(twins.iter().filter(|twin| is_restored(&twin.path)));
    let first_paths = BTreeMap::from_iter(twins.iter().rev().map(|twin| (&twin.origin, &twin.path)));
    let (named, mut clashes) = (BTreeSet::from_iter(backed_up.iter().cloned()), BTreeMap::new());
    for View { path, origin } in twins {
        let through_twin = |above: SnapshotPath| {
            let twin = (*first_paths.get(&above)?).clone();
            origin.behind(&[(above, twin)])
        };
        let others =
            Vec::from_iter([origin.clone()].into_iter().chain(origin.upwards().filter_map(through_twin)));
        for other in others.into_iter().filter(|other| other != path && is_restored(other)) {
            let are_whole = named.is_empty() || is_within(path, &named) && is_within(&other, &named);
            match differ(tree, [path, &other], are_whole).await {
                // The restore names what is lost.
                Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Corrupt) => continue,
                Ok(false) => continue,
                differ => differ?,
            };
            // Of two symlinks to one folder, either may be the one that was switched.
            if first_paths.get(origin) == Some(&&other)
                && tree.kind_at(origin).await?.is_none_or(|_| !is_restored(origin))
            {
                clashes.insert(other.clone(), path.clone());
            } else if clashes.contains_key(&other) {
                continue;
            }
            clashes.insert(path.clone(), other);
            break;
        }
    }
    Ok(clashes)
}

/// Whether the two can't share a place. Unless they `are_whole`, one only leads to what was saved, and may hold more.
async fn differ(tree: &Tree, paths: [&SnapshotPath; 2], are_whole: bool) -> Result<bool> {
    let entry_at = async |path| match tree.kind_at(path).await? {
        // A symlink that the snapshot has too is put back as it was.
        None | Some(Kind::Symlink(_)) => Ok(None),
        Some(_) => tree.resolve(path).await.map(|mut way| way.pop()),
    };
    let pair = [entry_at(paths[0]).await?, entry_at(paths[1]).await?];
    let [Some(one), Some(other)] = &pair else { return Ok(false) };
    let stamps = one.stamp.zip(other.stamp);
    // One folder that was read twice may have changed within, or have had something excluded under one path.
    if stamps.is_some_and(|(one, other)| one == other) {
        return Ok(false);
    }
    let were_one = stamps.map_or(one.mtime == other.mtime, |(one, other)| one.inode == other.inode);
    let overwrites = |change| matches!(change, Change::Content | Change::Type);
    let [&Entry { kind: Kind::Directory(one), .. }, &Entry { kind: Kind::Directory(other), .. }] =
        [one, other]
    else {
        return Ok(change_between([tree; 2], &pair).await?.is_some_and(overwrites));
    };
    // A mount that was left out, or a folder that was made for a move.
    for listing in [one, other] {
        if Walk::inside(tree, SnapshotPath::root(), listing, Depth::Shallow).next().await?.is_none() {
            return Ok(false);
        }
    }
    has_change(tree, [one, other], |change| overwrites(change) || are_whole && !were_one).await
}
