//! Finds the [SQLite databases](sqlite) among the paths that a task changes. Each counts as one file with its logs.

use std::{collections::BTreeSet, io, os::fd::AsFd};

use cairn_restore::{
    read::SnapshotPath,
    restore::{displace, sqlite},
};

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

/// Those that any of the paths is a part of.
pub fn among<'a>(home: &Home, paths: impl Iterator<Item = &'a SnapshotPath>) -> Vec<Database> {
    let below_home = paths.filter(|path| **path != home.path);
    let named = BTreeSet::from_iter(below_home.map(|path| (path.parent(), sqlite::split(name_of(path)).0)));
    let find = |(above, name): (SnapshotPath, &[u8])| {
        let folder = home.folder(&above).ok()?;
        let has_data = std::array::from_fn(|part| sqlite::holds_data(folder.as_fd(), name, part));
        has_data
            .contains(&true)
            .then(|| Database { parts: sqlite::names_of(name).map(|it| above.join(&it)), has_data })
    };
    named.into_iter().filter_map(find).collect()
}

/// The parts of those that hold data. An undo must know whether they have changed, also if its task didn't touch them.
pub fn parts_beside<'a>(home: &Home, paths: impl Iterator<Item = &'a SnapshotPath>) -> Vec<SnapshotPath> {
    let parts = among(home, paths).into_iter().flat_map(|it| it.parts.into_iter().zip(it.has_data));
    parts.filter_map(|(path, has_data)| has_data.then_some(path)).collect()
}
