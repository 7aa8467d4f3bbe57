//! The paths that a backup was asked for, as a tree that starts at `/`.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    os::unix::ffi::OsStrExt,
    path::{Component, Path, PathBuf},
};

use cairn_core::{Context, Result, ensure};

use super::mounts::Mounts;

#[derive(Default)]
pub struct Selection {
    /// Whether this path was named, and not only something below it.
    pub named: bool,
    pub children: BTreeMap<Vec<u8>, Selection>,
}

/// The tree is dropped by recursion.
const MAX_DEPTH: usize = 2048;

impl Selection {
    /// Also returns the paths, absolute and sorted. It fails if none exists.
    pub fn of(paths: &[PathBuf], mounts: &Mounts) -> Result<(Self, Vec<PathBuf>)> {
        let mut resolved = Vec::new();
        for path in paths {
            let typed = path.clone();
            let absolute = match path.components().any(|part| part == Component::ParentDir) {
                true => mounts.patiently(move || absolute(&typed)).unwrap_or(Err(ErrorKind::TimedOut.into())),
                false => absolute(path),
            };
            let absolute = absolute.context(|| about(path))?;
            ensure!(
                absolute.iter().count() <= MAX_DEPTH,
                Invalid,
                "a path is deeper than {MAX_DEPTH} folders"
            );
            resolved.push(absolute);
        }
        resolved.sort();
        resolved.dedup();
        let all = resolved.clone();
        // If a mount keeps this waiting, the walk will name it.
        let real = mounts.patiently(move || real_paths(&all)).unwrap_or_else(|| Ok(resolved.clone()))?;
        let mut root = Self::default();
        for path in real {
            let names = path.iter().skip(1).map(|name| name.as_bytes().to_vec());
            names.fold(&mut root, |node, name| node.children.entry(name).or_default()).named = true;
        }
        Ok((root, resolved))
    }
}

fn about(path: &Path) -> String {
    format!("can't back up {path:?}")
}

/// Where the files of each of the sorted paths will be in the snapshot.
fn real_paths(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    if !paths.iter().any(|path| path.symlink_metadata().is_ok())
        && let Some(first) = paths.first()
    {
        first.symlink_metadata().context(|| about(first))?;
    }
    // In sorted order, a path comes just before all those inside it.
    let mut outers: Vec<&Path> = Vec::new();
    let mut real = Vec::new();
    for path in paths {
        while outers.pop_if(|outer| !path.starts_with(outer)).is_some() {}
        real.push(
            outers.iter().find_map(|outer| behind_symlink(outer, path)).unwrap_or_else(|| path.clone()),
        );
        outers.push(path);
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
