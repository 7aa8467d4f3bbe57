//! What a base holds. These are stored formats: add only fields that have a default, or else raise [`VERSION`].
//!
//! ```text
//! /databases/.manifest.json   always
//! /databases/NAME             MariaDB without a volume: the database's definitions and rows, see `mariadb/rows.rs`
//!                             PostgreSQL without a volume: a tar archive of the database's files
//! /databases/.server.tar      PostgreSQL without a volume: the files that belong to no database
//! /databases/.last.tar        PostgreSQL: the control file, the label and the WAL that make the files consistent
//! DATA FOLDER                 with a volume: the server's files, under their own paths
//! ```
//!
//! Whatever the method, the snapshot's record lists `/databases/NAME` as a part for each database that was saved.

use std::{collections::BTreeMap, path::PathBuf};

use cairn_core::{Result, Timestamp, ensure, error};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub const FOLDER: &str = "/databases";
pub(crate) const MANIFEST: &str = ".manifest.json";
pub(crate) const SERVER_FILES: &str = ".server.tar";
pub(crate) const LAST_FILES: &str = ".last.tar";
pub(crate) const VERSION: u32 = 1;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub version: u32,
    /// Everything was read between these two times.
    pub began: Timestamp,
    pub ended: Timestamp,
    /// The server's data folder, if that was saved from a snapshot of its volume.
    pub volume: Option<PathBuf>,
    /// The server's program and its version, and the user that it ran as.
    pub program: PathBuf,
    pub server_version: String,
    pub user: String,
    /// Tells this server and its standbys from any other, as far as the server can.
    pub identity: String,
    /// The options with which a scratch server can open the data.
    pub options: Vec<String>,
    /// Where the log must be read from. A database may have a later position of its own.
    pub position: Option<Position>,
    pub databases: BTreeMap<String, Database>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Database {
    /// Why it wasn't saved.
    pub failure: Option<String>,
    /// It was dropped before its turn came.
    pub is_gone: bool,
    /// What it was saved without.
    pub lacks: Vec<String>,
    /// Its size on the server's disk.
    pub bytes: u64,
    pub position: Option<Position>,
    /// The name of its folder in the server's files.
    pub folder: String,
    /// PostgreSQL's large files, with their sizes. A replay without this database gets holes in their place.
    pub large_files: Vec<(PathBuf, u64)>,
    /// A hash of its files' stamps, if any later write would change that.
    pub stamp: Option<String>,
}

/// A place in the binary log or the WAL.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub file: String,
    pub offset: u64,
}

impl Database {
    pub fn is_saved(&self) -> bool {
        self.failure.is_none() && !self.is_gone
    }
}

/// Customers name their databases, so a name may hold anything. No two give the same result, and none begins with a dot.
pub(crate) fn file_name(database: &str) -> String {
    let escaped = database.replace('%', "%25").replace('/', "%2F");
    escaped.strip_prefix('.').map_or(escaped.clone(), |rest| format!("%2E{rest}"))
}

pub(crate) fn name_of_file(file: &str) -> String {
    file.replace("%2E", ".").replace("%2F", "/").replace("%25", "%")
}

pub fn path_of(database: &str) -> PathBuf {
    format!("{FOLDER}/{}", file_name(database)).into()
}

/// The name of a copy that a restore makes of `database`. It begins with the same text for each of them.
pub(crate) fn name_of_copy(database: &str, purpose: &str, restore: &str) -> String {
    format!("{}{purpose}-{restore}", start_of_copies(database))
}

pub(crate) fn start_of_copies(database: &str) -> String {
    format!("cairn-{}-", crate::short_hash(database))
}

/// Copies are saved, since a replay of the restore needs them. Their coming and going is no loss.
pub(crate) fn is_copy(name: &str) -> bool {
    matches!(Vec::from_iter(name.split('-'))[..], ["cairn", hash, "new" | "old" | "spare", _] if hash.len() == 12)
}

/// Reads JSON that has a `version`.
pub(crate) fn parse<T: DeserializeOwned>(bytes: &[u8], what: &str) -> Result<T> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }
    let damaged = |cause| error!(Corrupt, "{what} can't be read: {cause}");
    let Versioned { version } = serde_json::from_slice(bytes).map_err(damaged)?;
    ensure!(version <= VERSION, Newer, "a later release wrote {what}; upgrade Cairn");
    serde_json::from_slice(bytes).map_err(damaged)
}

pub(crate) fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("our types always serialise")
}

#[test]
fn any_name_has_a_file_of_its_own() {
    for name in ["shop", ".manifest.json", "a/b", "%2F", "%2E.", "..", "%252E"] {
        let file = file_name(name);
        assert!(!file.starts_with('.') && !file.contains('/'), "{file}");
        assert_eq!(name_of_file(&file), name);
    }
    assert!(is_copy(&name_of_copy("a-b", "old", "0f")) && !is_copy("cairn-shop"));
}
