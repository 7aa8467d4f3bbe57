//! Folders that the target shows under two of the snapshot's paths, through a bind mount or a symlink. What a restore
//! excludes under one must be safe under the other.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ffi::OsStr,
    os::{
        fd::{AsFd, OwnedFd},
        unix::ffi::OsStrExt,
    },
    path::{Path, PathBuf},
    sync::Arc,
};

use cairn_snapshot::approach::real_path;
use cairn_snapshot::read::{SnapshotPath, Tree, View, spare_among};
use cairn_source::mounts::{Role, Table};
use rustix::{
    fs::{self, AtFlags, FileType, Mode, OFlags},
    io::Errno,
};

use super::{
    detour::{is_in_place, resolve, route},
    selection::{Position, Selection},
};

/// No pattern is meant for this name, unless it is meant for all.
const ANY_NAME: &[u8] = b"\0\0\0\0\0\0\0";

/// The named paths that lead through a symlink, the bind mounts that this machine has on them, and those of the snapshot's
/// `views` that are still mounted. In place, an origin may lie outside the prefix.
pub fn find(target: &Path, prefix: &SnapshotPath, named: &[SnapshotPath], views: &[View]) -> Vec<View> {
    let Some(target) = Target::open(target, prefix) else { return Vec::new() };
    let (mut twins, mut plain) = (BTreeSet::new(), prefix.clone());
    for path in named.iter().filter(|path| target.may_pass_link(path, &mut plain)) {
        twins.extend(target.real_place(path).filter(|real| real != path).map(|real| (path.clone(), real)));
    }
    let saved = BTreeSet::from_iter(named.iter().chain(twins.iter().map(|(_, real)| real)).cloned());
    let matters = |point: &SnapshotPath| {
        is_within(point, &saved) || saved.range(point..).next().is_some_and(|next| point.contains(next))
    };
    twins.extend(target.mounted_views().filter(|(point, _)| matters(point)));
    for View { path, origin } in views {
        let is_same = target.identity(path).is_some_and(|found| target.identity(origin) == Some(found));
        twins.extend(is_same.then(|| (path.clone(), origin.clone())));
    }
    twins.into_iter().map(|(path, origin)| View { path, origin }).collect()
}

/// Where those of the `paths` lead that pass through a symlink, for a restore and for the kernel. It follows anybody's
/// symlinks, so it is only for sparing.
pub fn ends_of(
    target: &Path,
    prefix: &SnapshotPath,
    paths: impl IntoIterator<Item = SnapshotPath>,
) -> Vec<View> {
    let Some(target) = Target::open(target, prefix) else { return Vec::new() };
    let (mut ends, mut plain) = (Vec::new(), prefix.clone());
    for path in paths.into_iter().filter(|path| target.may_pass_link(path, &mut plain)) {
        let on_machine = target.path_on_machine(&path).filter(|_| prefix.contains(&path));
        let for_kernel = on_machine.and_then(|path| target.place_of(&path.canonicalize().ok()?));
        let origins = BTreeSet::from_iter(target.real_place(&path).into_iter().chain(for_kernel));
        ends.extend(
            origins
                .into_iter()
                .filter(|origin| *origin != path)
                .map(|origin| View { path: path.clone(), origin }),
        );
    }
    ends
}

/// Leaves alone each folder that the target has mounted read-only, if all its files come back through another path.
/// Returns those that have files of their own, each with the route to that other path.
pub async fn pass_over_read_only(
    target: &Path,
    tree: &Tree,
    backed_up: &[SnapshotPath],
    selection: &mut Arc<Selection>,
) -> HashMap<SnapshotPath, Vec<u8>> {
    let (prefix, chosen) = (selection.prefix.clone(), Vec::from_iter(selection.chosen.iter().cloned()));
    let Some(target) = Target::open(target, &prefix) else { return HashMap::new() };
    let is_restored = |path: &SnapshotPath| {
        prefix.contains(path) && !Position::at(selection.clone(), path).is_in_excluded()
    };
    // A folder whose origin wasn't saved may show at two paths that were.
    let saved = Vec::from_iter(backed_up.iter().filter_map(|path| target.path_on_machine(path)));
    let (mut read_only, mut ways) = (Vec::new(), HashMap::new());
    let points = BTreeSet::from_iter(Table::read().visible().filter_map(|row| target.place_of(&row.point)));
    // With a mount beneath one of them, the two paths don't show the same files.
    let has_mounts = |folder: &SnapshotPath| {
        points.range(folder..).find(|point| *point != folder).is_some_and(|point| folder.contains(point))
    };
    let is_chosen = |path: &SnapshotPath| {
        [&chosen[..], backed_up]
            .iter()
            .all(|paths| paths.is_empty() || paths.iter().any(|it| it.contains(path)))
    };
    for views in [Vec::from_iter(target.mounted_views()), target.read_only_views(&saved)] {
        let views = views.into_iter().filter(|(path, origin)| is_restored(path) && is_restored(origin));
        let views = Vec::from_iter(views.map(|(path, origin)| View { path, origin }));
        let spare = spare_among(tree, &views, &chosen, None).await;
        read_only.extend(spare.into_iter().map(|view| view.path).filter(|path| target.is_read_only(path)));
        for View { path, origin } in views {
            if is_chosen(&origin)
                && !has_mounts(&path)
                && !has_mounts(&origin)
                && target.is_read_only(&path)
                && !target.is_read_only(&origin)
                && target.identity(&path).is_some_and(|found| target.identity(&origin) == Some(found))
            {
                ways.insert(path, route(&prefix, &origin));
            }
        }
    }
    own(selection).twins_of_excluded.extend(read_only);
    ways
}

/// Drops the `views` whose origin the target has mounted read-only, since their files can only come back through the view.
pub fn keep_views_of_writable(target: &Path, prefix: &SnapshotPath, views: &mut Vec<View>) {
    if let Some(target) = Target::open(target, prefix) {
        views.retain(|view| !(prefix.contains(&view.origin) && target.is_read_only(&view.origin)));
    }
}

pub fn own(selection: &mut Arc<Selection>) -> &mut Selection {
    Arc::get_mut(selection).expect("no walk has begun")
}

pub fn is_within(path: &SnapshotPath, folders: &BTreeSet<SnapshotPath>) -> bool {
    path.upwards().any(|folder| folders.contains(&folder))
}

struct Target<'a> {
    folder: OwnedFd,
    real: Option<PathBuf>,
    prefix: &'a SnapshotPath,
    is_in_place: bool,
}

impl<'a> Target<'a> {
    fn open(target: &Path, prefix: &'a SnapshotPath) -> Option<Self> {
        let folder = fs::open(target, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let (real, is_in_place) = (real_path(folder.as_fd()), is_in_place(folder.as_fd(), prefix));
        Some(Self { folder, real, prefix, is_in_place })
    }

    /// This machine's, each with its origin. `/` is never a view, so a mount of more than it, such as a pool's top, has one.
    fn mounted_views(&self) -> impl Iterator<Item = (SnapshotPath, SnapshotPath)> {
        let (table, root) = (Table::read(), PathBuf::from("/"));
        let mut views = BTreeSet::new();
        for (point, role) in table.roles(std::slice::from_ref(&root)) {
            if let Role::View(origin) = role {
                views.insert((point, origin));
            }
        }
        views.extend(
            table.paths_to(&root).into_iter().filter(|path| *path != root).map(|path| (path, root.clone())),
        );
        views.into_iter().filter_map(|(point, origin)| self.place_of(&point).zip(self.place_of(&origin)))
    }

    /// The read-only mounts within the `saved` paths, each with a writable path there that shows the same folder.
    fn read_only_views(&self, saved: &[PathBuf]) -> Vec<(SnapshotPath, SnapshotPath)> {
        let (table, mut twins) = (Table::read(), BTreeMap::new());
        for (point, role) in table.roles(saved) {
            if let Role::View(origin) = role {
                twins.entry(origin.clone()).or_insert_with(|| vec![origin]).push(point);
            }
        }
        let mut views = Vec::new();
        for paths in twins.values() {
            let (read_only, writable): (Vec<_>, Vec<_>) =
                paths.iter().partition(|path| table.holding(path).is_some_and(|mount| mount.is_read_only));
            let Some(origin) = writable.first().and_then(|path| self.place_of(path)) else { continue };
            views.extend(
                read_only.into_iter().filter_map(|path| Some((self.place_of(path)?, origin.clone()))),
            );
        }
        views
    }

    /// Where the target has as much of `path` as it stands for.
    fn path_on_machine(&self, path: &SnapshotPath) -> Option<PathBuf> {
        let rest = path.components().skip(self.prefix.components().count()).map(OsStr::from_bytes);
        let real = self.real.as_ref().filter(|_| self.prefix.contains(path) || path.contains(self.prefix))?;
        Some(real.iter().chain(rest).collect())
    }

    fn is_read_only(&self, path: &SnapshotPath) -> bool {
        let flags = OFlags::PATH | OFlags::CLOEXEC | OFlags::NOFOLLOW;
        let found =
            fs::openat(&self.folder, route(self.prefix, path), flags, Mode::empty()).and_then(fs::fstatvfs);
        found.is_ok_and(|found| found.f_flag.contains(fs::StatVfsMountFlags::RDONLY))
    }

    /// What the snapshot would call a path of this machine that has no symlinks.
    fn place_of(&self, real: &Path) -> Option<SnapshotPath> {
        match real.strip_prefix(self.real.as_ref()?) {
            Ok(rest) => self.below(rest.as_os_str().as_bytes()),
            Err(_) => SnapshotPath::parse(real.as_os_str().as_bytes()).ok().filter(|_| self.is_in_place),
        }
    }

    fn below(&self, route: &[u8]) -> Option<SnapshotPath> {
        SnapshotPath::parse(&[b"/", self.prefix.relative(), b"/", route].concat()).ok()
    }

    /// `plain` lies at or beneath the prefix, and has no symlink on its way. It moves on towards `path`, so that paths in
    /// their order take one call for each new name.
    fn may_pass_link(&self, path: &SnapshotPath, plain: &mut SnapshotPath) -> bool {
        if !self.prefix.contains(path) {
            return true;
        }
        while !plain.contains(path) {
            plain.pop();
        }
        for name in path.components().skip(plain.components().count()) {
            match fs::statat(&self.folder, route(self.prefix, &plain.join(name)), AtFlags::SYMLINK_NOFOLLOW) {
                Ok(found) if !FileType::from_raw_mode(found.st_mode).is_symlink() => plain.push(name),
                Err(Errno::NOENT | Errno::NOTDIR) => return false,
                _ => return true,
            }
        }
        false
    }

    /// The path without symlinks at which a restore would put `path`.
    fn real_place(&self, path: &SnapshotPath) -> Option<SnapshotPath> {
        let folder = |path: &SnapshotPath| match self.prefix.contains(path) {
            true => self.below(&resolve(self.folder.as_fd(), &route(self.prefix, path)).ok()?),
            false if self.is_in_place => {
                self.place_of(&Path::new("/").join(OsStr::from_bytes(path.relative())).canonicalize().ok()?)
            }
            false => None,
        };
        folder(path).or_else(|| Some(folder(&path.parent())?.join(path.components().last()?)))
    }

    fn identity(&self, path: &SnapshotPath) -> Option<(u64, u64)> {
        let real = self.real_place(path).filter(|real| self.prefix.contains(real))?;
        let found = fs::statat(&self.folder, route(self.prefix, &real), AtFlags::SYMLINK_NOFOLLOW).ok()?;
        Some((found.st_dev, found.st_ino))
    }
}

/// Has what the patterns match in one folder match in another too. Returns whether that changed anything.
pub fn share(selection: &mut Arc<Selection>, from: &SnapshotPath, to: &SnapshotPath) -> bool {
    let patterns = own(selection).excluded.as_mut();
    patterns.is_some_and(|patterns| patterns.add_link(from.components(), to.components()))
}

/// Whether all that the folder may hold is excluded.
pub fn is_emptied(selection: &Arc<Selection>, folder: &SnapshotPath) -> bool {
    [true, false]
        .iter()
        .all(|&is_folder| Position::at(selection.clone(), folder).excludes(ANY_NAME, is_folder))
}

/// Has the patterns match under both paths of each twin. Returns those that are excluded only because their origin is.
/// The reverse doesn't hold: whoever excludes a whole view, or all that is in it, wants its files once.
pub fn share_patterns(
    selection: &mut Arc<Selection>,
    twins: &[View],
    backed_up: &[SnapshotPath],
) -> Vec<View> {
    let is_excluded =
        |selection: &Arc<Selection>, path| Position::at(selection.clone(), path).is_in_excluded();
    // A pattern that matches a place which the snapshot has under no other name says nothing about that place's views.
    let (named, origins) =
        (backed_up.iter().cloned().collect(), twins.iter().map(|twin| twin.origin.clone()).collect());
    let is_saved = |origin: &SnapshotPath| is_within(origin, &named) || is_within(&origin.parent(), &origins);
    let (mut left_out, mut has_changed) = (Vec::new(), true);
    // One twin may lead to another.
    while std::mem::take(&mut has_changed) {
        for View { path, origin } in twins {
            has_changed |= !is_emptied(selection, path) && share(selection, path, origin);
            if !is_excluded(selection, origin) {
                has_changed |= share(selection, origin, path);
            } else if is_saved(origin)
                && !is_excluded(selection, path)
                && own(selection).twins_of_excluded.insert(path.clone())
            {
                has_changed = true;
                let twin = || View { path: path.clone(), origin: origin.clone() };
                left_out.extend(is_excluded(selection, path).then(twin));
            }
        }
    }
    left_out
}
