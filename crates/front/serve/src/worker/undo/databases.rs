//! Finds the [SQLite databases](sqlite) among the paths that a task changes. Each counts as one file with its logs.

use std::{collections::BTreeSet, io, os::fd::AsFd};

use cairn_api::diff::Difference;
use cairn_restore::displace;
use cairn_snapshot::read::{Change, SnapshotPath};
use cairn_source::{inspect::Status, sqlite};

use crate::worker::home::{Home, name_of};

/// As the home has it now.
pub struct Database {
    /// In the order of [`sqlite::SUFFIXES`].
    pub parts: [SnapshotPath; 4],
    pub has_data: [bool; 4],
}

impl Database {
    pub fn ensure_unused(&self, home: &Home) -> io::Result<()> {
        // If the folder can't be opened, nothing in it can be changed either.
        let Ok(folder) = home.folder(&self.parts[0].parent()) else { return Ok(()) };
        self.parts.iter().try_for_each(|part| displace::ensure_unused(folder.as_fd(), name_of(part)))
    }
}

/// Those that any of the paths is a part of. One that holds no data now counts if its parts `held_data`.
pub fn among<'a>(
    home: &Home,
    paths: impl Iterator<Item = &'a SnapshotPath>,
    held_data: impl Fn(&[SnapshotPath; 4]) -> bool,
) -> Vec<Database> {
    let paths = BTreeSet::from_iter(paths.filter(|path| **path != home.path));
    let database_of = |path: &&'a SnapshotPath| {
        let (above, name) = (path.parent(), name_of(path));
        let folder = (sqlite::split(name).1 > 0).then(|| home.folder(&above).ok()).flatten();
        let is_listed = |log: &[u8]| paths.contains(&above.join(log));
        let (database, _) = sqlite::split_among(folder.as_ref().map(AsFd::as_fd), name, is_listed);
        (above, database)
    };
    let find = |(above, name): (SnapshotPath, &[u8])| {
        let (parts, mut has_data) = (sqlite::names_of(name).map(|it| above.join(&it)), [false; 4]);
        if let Ok(folder) = home.folder(&above) {
            has_data = std::array::from_fn(|part| sqlite::holds_data(folder.as_fd(), name, part));
            // An encrypted one has no header.
            let has_log = (1..sqlite::SHARED_MEMORY).any(|log| has_data[log] || paths.contains(&parts[log]));
            has_data[0] |= has_log
                && Status::at(folder.as_fd(), name, false).is_ok_and(|it| sqlite::may_be_database(&it));
        }
        (has_data.contains(&true) || held_data(&parts)).then_some(Database { parts, has_data })
    };
    BTreeSet::from_iter(paths.iter().map(database_of)).into_iter().filter_map(find).collect()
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
