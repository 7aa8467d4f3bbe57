//! Finds the [SQLite databases](sqlite) among the paths that a task changes. Each counts as one file with its logs.

use std::{collections::BTreeSet, io, os::fd::AsFd};

use cairn_api::diff::Difference;
use cairn_restore::{displace, sqlite};
use cairn_snapshot::read::{Change, SnapshotPath};

use crate::worker::home::{Home, name_of};

/// As the home has it now.
pub struct Database {
    /// In the order of [`sqlite::SUFFIXES`].
    pub parts: [SnapshotPath; 4],
    pub has_data: [bool; 4],
}

impl Database {
    pub fn ensure_unused(&self, home: &Home) -> io::Result<()> {
        let folder = home.folder(&self.parts[0].parent())?;
        self.parts.iter().try_for_each(|part| displace::ensure_unused(folder.as_fd(), name_of(part)))
    }
}

/// The paths that the parts of a database would have, if `path` were one of them.
pub fn parts_with(path: &SnapshotPath) -> [SnapshotPath; 4] {
    sqlite::names_of(sqlite::split(name_of(path)).0).map(|name| path.parent().join(&name))
}

/// Those that any of the paths is a part of. One that holds no data now counts if any of its parts `held_data`.
pub fn among<'a>(
    home: &Home,
    paths: impl Iterator<Item = &'a SnapshotPath>,
    held_data: impl Fn(&SnapshotPath) -> bool,
) -> Vec<Database> {
    let below_home = paths.filter(|path| **path != home.path);
    let named = BTreeSet::from_iter(below_home.map(|path| (path.parent(), sqlite::split(name_of(path)).0)));
    let find = |(above, name): (SnapshotPath, &[u8])| {
        let folder = home.folder(&above).ok()?;
        let has_data = std::array::from_fn(|part| sqlite::holds_data(folder.as_fd(), name, part));
        let parts = sqlite::names_of(name).map(|it| above.join(&it));
        (has_data.contains(&true) || parts.iter().any(&held_data)).then_some(Database { parts, has_data })
    };
    named.into_iter().filter_map(find).collect()
}

/// The parts of those that hold data. An undo needs them also if its task didn't touch them, as a log is of use only with them.
pub fn parts_beside<'a>(home: &Home, paths: impl Iterator<Item = &'a SnapshotPath>) -> Vec<SnapshotPath> {
    let parts =
        among(home, paths, |_| false).into_iter().flat_map(|it| it.parts.into_iter().zip(it.has_data));
    parts.filter_map(|(path, has_data)| has_data.then_some(path)).collect()
}

/// The logs that a restore takes away with their database, though the customer has `asked` for neither them nor their folder.
pub fn unchosen_logs(changes: &[Difference], asked: &[SnapshotPath]) -> Vec<SnapshotPath> {
    let removed = changes.iter().filter(|it| it.change == Change::Removed).map(|it| &it.path);
    let is_log = |path: &SnapshotPath| (1..sqlite::SHARED_MEMORY).contains(&sqlite::split(name_of(path)).1);
    removed.filter(|path| is_log(path) && !asked.iter().any(|it| it.contains(path))).cloned().collect()
}
