//! Folders that the target shows under two of the snapshot's paths, through a bind mount or a symlink. What a restore
//! excludes under one must be safe under the other.

use std::{
    os::fd::{AsFd, BorrowedFd},
    path::Path,
    sync::Arc,
};

use rustix::fs::{self, AtFlags, Mode, OFlags};

use super::{
    detour::{resolve, route},
    selection::{Position, Selection},
};
use crate::read::{SnapshotPath, View};

/// Those of the snapshot's `views` that are still mounted, and the named paths that lead through a symlink.
pub fn find(target: &Path, prefix: &SnapshotPath, named: &[SnapshotPath], views: Vec<View>) -> Vec<View> {
    let Ok(target) = fs::open(target, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) else {
        return Vec::new();
    };
    let identity = |path| {
        let real = real_place(target.as_fd(), prefix, path)?;
        let found = fs::statat(&target, route(prefix, &real), AtFlags::SYMLINK_NOFOLLOW).ok()?;
        Some((found.st_dev, found.st_ino))
    };
    let mut twins = Vec::new();
    for View { path, origin } in &views {
        let is_same = identity(path).is_some_and(|found| identity(origin) == Some(found));
        twins.extend(is_same.then(|| View { path: path.clone(), origin: origin.clone() }));
    }
    for path in named {
        let origin = real_place(target.as_fd(), prefix, path).filter(|real| real != path);
        twins.extend(origin.map(|origin| View { path: path.clone(), origin }));
    }
    twins
}

/// The path without symlinks at which a restore would put `path`.
fn real_place(target: BorrowedFd, prefix: &SnapshotPath, path: &SnapshotPath) -> Option<SnapshotPath> {
    let folder = |path: &SnapshotPath| {
        let real = resolve(target, &route(prefix, path)).ok().filter(|_| prefix.contains(path))?;
        SnapshotPath::parse(&[b"/", prefix.relative(), b"/", &real].concat()).ok()
    };
    folder(path).or_else(|| Some(folder(&path.parent())?.join(path.components().last()?)))
}

/// Has the patterns match under both paths of each twin. Returns those that are excluded only because their origin is.
/// The reverse doesn't hold: whoever excludes a whole view wants its files once.
pub fn share_patterns(
    selection: &mut Arc<Selection>,
    twins: Vec<View>,
    backed_up: &[SnapshotPath],
) -> Vec<View> {
    fn own(selection: &mut Arc<Selection>) -> &mut Selection {
        Arc::get_mut(selection).expect("no walk has begun")
    }
    let is_excluded =
        |selection: &Arc<Selection>, path| Position::at(selection.clone(), path).is_in_excluded();
    let share = |selection: &mut Arc<Selection>, from: &SnapshotPath, to: &SnapshotPath| {
        own(selection).excluded.iter_mut().for_each(|it| it.add_link(from.components(), to.components()));
    };
    for View { path, origin } in &twins {
        if !is_excluded(selection, path) {
            share(selection, path, origin);
        }
    }
    let mut left_out = Vec::new();
    for View { path, origin } in &twins {
        if !is_excluded(selection, origin) {
            share(selection, origin, path);
        } else if backed_up.iter().any(|named| named.contains(origin)) && !is_excluded(selection, path) {
            own(selection).twins_of_excluded.insert(path.clone());
            left_out.extend(
                is_excluded(selection, path).then(|| View { path: path.clone(), origin: origin.clone() }),
            );
        }
    }
    left_out
}
