//! The paths that a backup was asked for, as a tree that starts at `/`.

use std::{
    collections::BTreeMap,
    io,
    os::unix::ffi::OsStrExt,
    path::{Component, Path, PathBuf},
};

use cairn_core::{Context, Result};

#[derive(Default)]
pub struct Selection {
    /// Whether this path was named, and not only something below it.
    pub named: bool,
    pub children: BTreeMap<Vec<u8>, Selection>,
}

/// Makes paths absolute, and sorts them. It fails if none exists.
pub fn resolve(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let about = |path: &Path| format!("can't back up {path:?}");
    let mut resolved = Vec::new();
    for path in paths {
        resolved.push(absolute(path).context(|| about(path))?);
    }
    if !resolved.iter().any(|path| path.symlink_metadata().is_ok())
        && let Some(first) = resolved.first()
    {
        first.symlink_metadata().context(|| about(first))?;
    }
    resolved.sort();
    resolved.dedup();
    Ok(resolved)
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

impl Selection {
    /// Takes what [`resolve`] gives.
    pub fn of(paths: &[PathBuf]) -> Self {
        let mut root = Self::default();
        for path in paths {
            let real = paths.iter().find_map(|outer| behind_symlink(outer, path));
            let names = real.as_ref().unwrap_or(path).iter().skip(1);
            names
                .fold(&mut root, |node, name| node.children.entry(name.as_bytes().to_vec()).or_default())
                .named = true;
        }
        root
    }
}

/// Inside `outer` symlinks are saved as such. If `inner` leads through one, this is where its files really are.
fn behind_symlink(outer: &Path, inner: &Path) -> Option<PathBuf> {
    let rest = inner.strip_prefix(outer).ok().filter(|_| inner != outer)?;
    let real = inner.canonicalize().ok()?;
    (real != outer.canonicalize().ok()?.join(rest)).then_some(real)
}
