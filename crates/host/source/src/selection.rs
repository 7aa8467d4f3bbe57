//! The paths that a backup was asked for, as a tree that starts at `/`.

use std::{
    collections::BTreeMap,
    io,
    os::unix::ffi::OsStrExt,
    path::{Component, Path, PathBuf},
};

use cairn_core::{Context, Result, ensure, error};

use super::{
    filter::Filter,
    guarded,
    mounts::Mounts,
    stand_ins::{StandIn, StandIns},
};

#[derive(Default)]
pub struct Selection {
    /// Whether this path was named, and not only something below it.
    pub named: bool,
    /// It is a symlink inside a named path, and another named path leads through it. See [`Self::links`].
    pub is_saved_as_link: bool,
    /// It comes from `find -print0`, which lists whatever it meets. So a pipe of this name isn't read.
    pub is_exact: bool,
    /// The folder that is read in its place.
    pub stand_in: Option<StandIn>,
    /// It is a symlink in a stand-in, at or above a named path. See [`REFUSED_SYMLINK`].
    pub is_refused: bool,
    /// At the root only, if it reads snapshots that Cairn made: a tree of the stand-ins that nobody named.
    pub inner: Option<Box<Selection>>,
    pub children: BTreeMap<Vec<u8>, Selection>,
    /// At the root only: each named path whose files are saved under another, with that other.
    pub links: Vec<(PathBuf, PathBuf)>,
}

pub const REFUSED_SYMLINK: &str =
    "it is a symlink in the folder that is read; back up the path that it leads to";

/// The tree is dropped by recursion.
const MAX_DEPTH: usize = 2048;

impl Selection {
    /// Also returns the paths, absolute and sorted. It fails if none exists. The filter's exact paths are [resolved](resolve).
    pub fn of(
        paths: &[PathBuf],
        stand_ins: &StandIns,
        filter: &mut Filter,
        mounts: &Mounts,
    ) -> Result<(Self, Vec<PathBuf>)> {
        let resolved = resolve(paths, filter, mounts)?;
        // If a mount is silent, the walk will name it.
        let located: Vec<_> = resolved.iter().map(|path| stand_ins.locate(path)).collect();
        let answers = mounts.ensure_all_answer(located.iter()).is_ok();
        if let Some(first) =
            located.first().filter(|_| answers && !located.iter().any(|path| path.symlink_metadata().is_ok()))
        {
            first.symlink_metadata().context(|| about(&resolved[0]))?;
        }
        let mut root = Self::default();
        let (covered, live): (Vec<_>, Vec<_>) =
            resolved.iter().cloned().partition(|path| stand_ins.is_foreign(path));
        let real = real_paths(&live, filter, mounts)?;
        for path in real.iter().chain(&covered) {
            let node = root.node(path);
            (node.named, node.is_exact) = (true, filter.exact.contains(path));
        }
        for (path, _) in live.iter().zip(&real).filter(|(named, real)| named != real) {
            // The walk meets the first symlink below the outermost named path.
            let ways = Vec::from_iter(path.ancestors());
            let inside =
                ways.iter().rev().skip_while(|way| live.binary_search_by(|it| (**it).cmp(way)).is_err());
            if let Some(link) = inside.skip(1).find(|way| way.is_symlink()) {
                let link = root.node(link);
                (link.named, link.is_saved_as_link) = (true, true);
            }
        }
        let refused = |path| {
            let link = stand_ins.symlink_above(path);
            link.filter(|link| *link != path || !filter.exact.contains(path))
        };
        let symlinks = real.iter().chain(&covered).filter(|_| answers).map(|it| &**it).filter_map(refused);
        let symlinks: Vec<_> = symlinks.collect();
        if let Some(first) = symlinks.first().filter(|_| symlinks.len() == resolved.len()) {
            return Err(error!(Invalid, "{}: {REFUSED_SYMLINK}", about(first)));
        }
        symlinks.into_iter().for_each(|path| root.node(path).is_refused = true);
        if !stand_ins.origins.is_empty() {
            let inner = root.inner.insert(Box::default());
            stand_ins
                .inner
                .iter()
                .for_each(|(path, stand_in)| inner.node(path).stand_in = Some(stand_in.clone()));
        }
        let mut saved = [&real[..], &covered].concat();
        saved.sort();
        root.links = live.into_iter().zip(real).filter(|(named, real)| named != real).collect();
        let is_named = |path: &Path| saved.binary_search_by(|named| named.as_path().cmp(path)).is_ok();
        let is_inside = |path: &Path| path.ancestors().skip(1).any(is_named);
        for (path, stand_in) in stand_ins.iter() {
            let next_named = saved.get(saved.partition_point(|named| named < path));
            ensure!(
                is_inside(path) || next_named.is_some_and(|named| named.starts_with(path)),
                Invalid,
                "{path:?} would be read from {:?}, but it is not among the paths to back up",
                stand_in.folder
            );
            // Inside a named path, the walk would save a symlink as such, and never come here.
            for above in
                path.ancestors().skip(1).filter(|above| is_inside(above) && !mounts.is_on_a_server(above))
            {
                let is_plain = !stand_ins.locate(above).is_symlink();
                ensure!(
                    is_plain,
                    Invalid,
                    "{above:?} is a symlink; in place of {path:?}, name the path that it leads to"
                );
            }
            root.node(path).stand_in = Some(stand_in.clone());
            // A folder that the user has given is wanted on whatever device it lies, and beyond whatever mount.
            root.node(path).named |= filter.one_file_system && is_inside(path) && stand_ins.is_foreign(path);
            // The way there needn't exist.
            for above in path
                .ancestors()
                .skip(1)
                .take_while(|above| !is_inside(path) && !stand_ins.locate(above).exists())
            {
                root.node(above).stand_in = Some(stand_in.for_way(above));
            }
        }
        Ok((root, resolved))
    }

    fn node(&mut self, path: &Path) -> &mut Self {
        let names = path.iter().skip(1).map(|name| name.as_bytes().to_vec());
        names.fold(self, |node, name| node.children.entry(name).or_default())
    }
}

/// Makes the paths absolute and sorted, and only then decides which of them are exact. A path that is also named by itself is
/// meant as such, however either is spelt. `filter.exact` must have the listed ones as they were typed.
fn resolve(paths: &[PathBuf], filter: &mut Filter, mounts: &Mounts) -> Result<Vec<PathBuf>> {
    let mut are_exact = BTreeMap::new();
    for path in paths {
        let has_dots = path.components().any(|part| part == Component::ParentDir);
        let answers = mounts.ensure_all_answer(has_dots.then_some(path).into_iter());
        let resolved = answers.and_then(|()| absolute(path)).context(|| about(path))?;
        ensure!(resolved.iter().count() <= MAX_DEPTH, Invalid, "a path is deeper than {MAX_DEPTH} folders");
        let is_listed = std::path::absolute(path).is_ok_and(|typed| filter.exact.contains(&typed));
        *are_exact.entry(resolved).or_insert(true) &= is_listed;
    }
    filter.exact =
        are_exact.iter().filter(|(_, is_exact)| **is_exact).map(|(path, _)| path.clone()).collect();
    Ok(are_exact.into_keys().collect())
}

/// Whether a backup follows all the symlinks that this named path has.
pub fn follows(path: &Path, filter: &Filter) -> bool {
    !(filter.exact.contains(path) && path.is_symlink()) && guarded::check_links(path).is_ok()
}

/// Whether it stands for whatever the caller has opened.
pub fn names_a_descriptor(path: &Path) -> bool {
    path == "/dev/stdin"
        || path.parent().is_some_and(|folder| folder == "/dev/fd" || folder == "/proc/self/fd")
}

fn about(path: &Path) -> String {
    format!("can't back up {path:?}")
}

/// Where the files of each of the sorted paths will be in the snapshot.
pub fn real_paths(paths: &[PathBuf], filter: &Filter, mounts: &Mounts) -> Result<Vec<PathBuf>> {
    // In sorted order, a path comes just before all those inside it.
    let (mut outers, mut nested) = (Vec::<&PathBuf>::new(), Vec::new());
    for (number, path) in paths.iter().enumerate() {
        while outers.pop_if(|outer| !path.starts_with(outer)).is_some() {}
        nested.extend((!outers.is_empty()).then(|| (number, outers.clone())));
        outers.push(path);
    }
    let answer =
        |nested: &[(usize, _)]| mounts.ensure_all_answer(nested.iter().map(|(number, _)| &paths[*number]));
    if answer(&nested).is_err() {
        // The walk will name a silent mount, unless only a symlink leads there.
        nested.retain(|(number, _)| !mounts.is_on_a_server(&paths[*number]));
        answer(&nested).context(|| "can't follow a symlink in the paths to back up")?;
    }
    let mut real = paths.to_vec();
    for (number, outers) in nested {
        if !follows(&paths[number], filter) {
            continue;
        }
        if let Some(behind) = outers.iter().find_map(|outer| behind_symlink(outer, &paths[number])) {
            real[number] = behind;
        }
    }
    Ok(real)
}

/// Keeps symlinks as they were typed, except before a `..`, where dropping a component would be wrong.
fn absolute(path: &Path) -> io::Result<PathBuf> {
    let mut absolute = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        absolute.push(component);
        if component == Component::ParentDir {
            absolute = absolute.canonicalize()?;
        }
    }
    Ok(absolute)
}

/// Inside `outer` symlinks are saved as such. If `inner` leads through one, this is where its files really are.
fn behind_symlink(outer: &Path, inner: &Path) -> Option<PathBuf> {
    let rest = inner.strip_prefix(outer).ok()?;
    let real = inner.canonicalize().ok()?;
    (real != outer.canonicalize().ok()?.join(rest)).then_some(real)
}
