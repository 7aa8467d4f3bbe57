//! Whose each database is, as the panel has said. The API writes this, and the jobs read which drops are meant.

use std::path::PathBuf;

use cairn_core::{Result, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Kind, State};

const CURRENT: &str = "registered";
const FORMER: &str = "unregistered";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Registration {
    pub name: String,
    pub kind: Kind,
    pub socket: PathBuf,
    pub account: String,
    /// The account's, when the database was registered. No later owner of that account opens it.
    pub tenure: String,
    /// The customer's user or role in the server.
    pub user: String,
    /// Since when a database of this name has been this customer's.
    pub since: Timestamp,
}

/// A database that the panel has unregistered.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Former {
    pub name: String,
    pub since: Timestamp,
    pub until: Timestamp,
}

impl Former {
    pub fn file(&self) -> String {
        format!("{FORMER}/{}-{}.json", crate::short_hash(&self.name), self.until.0)
    }
}

fn file_of(name: &str) -> String {
    format!("{CURRENT}/{}.json", blake3::hash(name.as_bytes()).to_hex())
}

impl State {
    pub fn registrations(&self) -> Result<Vec<Registration>> {
        self.read_all(CURRENT)
    }

    pub fn registration(&self, name: &str) -> Result<Option<Registration>> {
        self.read(&file_of(name))
    }

    pub fn register(&self, registration: &Registration) -> Result<()> {
        self.write(&file_of(&registration.name), registration)
    }

    /// From now on its drop is no loss.
    pub fn unregister(&self, Registration { name, since, .. }: &Registration) -> Result<()> {
        let former = Former { name: name.clone(), since: *since, until: crate::now() };
        self.write(&former.file(), &former)?;
        self.remove(&file_of(name))
    }

    pub(crate) fn former_databases(&self) -> Result<Vec<Former>> {
        self.read_all(FORMER)
    }
}
