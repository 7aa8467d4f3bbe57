//! Whether two lists of paths are what one wildcard gave on two nights. The shell has expanded it, so only the file
//! system can tell.

use std::{
    ffi::OsStr,
    io::ErrorKind,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::Path,
};

use cairn_core::Timestamp;
use rustc_hash::FxHashSet;

pub(super) trait FileSystem {
    fn is_gone(&self, path: &Path) -> bool;
    /// Its ctime.
    fn changed(&self, path: &Path) -> Option<Timestamp>;
}

pub(super) struct Local;

impl FileSystem for Local {
    fn is_gone(&self, path: &Path) -> bool {
        path.metadata()
            .is_err_and(|error| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory))
    }

    fn changed(&self, path: &Path) -> Option<Timestamp> {
        // A link may be new, or lead to a folder that has gained an entry.
        let both = [path.symlink_metadata(), path.metadata()].into_iter().flatten();
        let ms = both.map(|status| {
            status.ctime().saturating_mul(1000).saturating_add(status.ctime_nsec() / 1_000_000)
        });
        u64::try_from(ms.max()?).ok().map(Timestamp)
    }
}

pub(super) fn as_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}

/// Every path that was dropped must be gone, and every one that was added must have appeared `since`. Each must also
/// differ in just one name from a path that is in both lists.
///
/// A wrong clock can only start a new series, or let a job continue one whose paths it covers in full.
pub(super) fn have_drifted(
    old: &[Vec<u8>],
    new: &[Vec<u8>],
    since: Timestamp,
    files: &impl FileSystem,
) -> bool {
    let [old, new] = [old, new].map(|paths| paths.iter().map(|path| &path[..]).collect::<FxHashSet<_>>());
    let known: FxHashSet<_> = old.intersection(&new).flat_map(|path| wildcards(path)).collect();
    let is_recent = |path: &Path| files.changed(path).is_some_and(|changed| changed >= since);
    // A busy folder always has a recent ctime, but the folder above it changes only when a name comes or goes.
    let has_appeared = |path: &Path| is_recent(path) && path.parent().is_some_and(is_recent);
    old.symmetric_difference(&new).all(|path| wildcards(path).any(|wildcard| known.contains(&wildcard)))
        && old.difference(&new).all(|path| files.is_gone(as_path(path)))
        && new.difference(&old).all(|path| has_appeared(as_path(path)))
}

/// What comes before and after each of the path's names but the first. `/etc` and `/srv` are rarely from a wildcard.
fn wildcards(path: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let slashes = move || (0..path.len()).filter(move |&at| path[at] == b'/');
    slashes()
        .zip(slashes().skip(1).chain([path.len()]))
        .skip(1)
        .map(|(start, end)| (&path[..start], &path[end..]))
}

/// Paths, and the quick answer to whether another is at, below or above any of them.
pub(super) struct Region<'a> {
    paths: FxHashSet<&'a Path>,
    above: FxHashSet<&'a Path>,
}

impl<'a> Region<'a> {
    pub(super) fn of(paths: &'a [Vec<u8>]) -> Self {
        let paths = paths.iter().map(|path| as_path(path));
        Self { above: paths.clone().flat_map(Path::ancestors).collect(), paths: paths.collect() }
    }

    pub(super) fn touches(&self, path: &Path) -> bool {
        self.above.contains(path) || path.ancestors().any(|folder| self.paths.contains(folder))
    }
}

/// How many of the `new` paths may have files in a snapshot of the `old` ones.
pub(super) fn overlap(old: &[Vec<u8>], new: &[Vec<u8>]) -> usize {
    let old = Region::of(old);
    new.iter().filter(|path| old.touches(as_path(path))).count()
}
