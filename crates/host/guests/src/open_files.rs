//! Which of this machine's processes have an image open.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

/// The link of each descriptor of the process with this folder in `/proc`, and the path that it shows.
pub fn of(process: &Path) -> impl Iterator<Item = (PathBuf, PathBuf)> + use<> {
    let links = fs::read_dir(process.join("fd")).into_iter().flatten().flatten().map(|entry| entry.path());
    links.filter_map(|link| fs::read_link(&link).ok().map(|shown| (link, shown)))
}

/// Only files of that name are looked at, since any other may lie on a share that doesn't answer.
pub fn is_open(path: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|found| (found.dev(), found.ino()));
    let Ok(real) = path.canonicalize() else { return true };
    let mut all =
        fs::read_dir("/proc").into_iter().flatten().flatten().flat_map(|process| of(&process.path()));
    all.any(|(link, shown)| shown.file_name() == real.file_name() && identity(&link) == identity(&real))
}
