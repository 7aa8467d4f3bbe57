//! The record of a restore. It is written before each step, so that whatever a killed restore has left can be cleared away or finished.

use std::time::Duration;

use cairn_core::{Result, Timestamp};
use serde::{Deserialize, Serialize};

use super::live::Live;
use crate::{Server, State, mariadb::Definition};

const FOLDER: &str = "restores";
/// For how long a restore can be undone. What it replaced is then dropped.
pub const UNDO_PERIOD: Duration = Duration::from_secs(7 * 86_400);
/// Each takes as much room as the database, so a customer can undo only so many.
const MOST_OF_CUSTOMERS: usize = 3;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Record {
    pub id: String,
    pub time: Timestamp,
    /// The customer's user or role, with whose rights it loads.
    pub user: Option<String>,
    /// The restore whose replaced databases it puts back.
    pub undoes: Option<String>,
    pub swaps: Vec<Swap>,
    /// For a whole PostgreSQL server: scripts that give the roles their attributes.
    pub next_roles: Option<String>,
    pub former_roles: Option<String>,
    /// All is loaded, and the server may have been told to switch.
    pub is_switching: bool,
    pub is_done: bool,
}

/// One database's part in a restore.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Swap {
    pub name: String,
    /// The database that takes its place, unless it only goes, and the one that it becomes.
    pub staging: String,
    pub has_next: bool,
    pub kept: String,
    pub existed: bool,
    /// What MariaDB can't move.
    pub(crate) next: Option<Definition>,
    pub(crate) former: Option<Definition>,
    /// Tables that the backup lacks, and that stay where they are.
    pub untouched: Vec<String>,
    pub lacks: Vec<String>,
}

impl Record {
    pub(super) fn write(&self, state: &State) -> Result<()> {
        state.write(&file_of(&self.id), self)
    }

    pub(super) fn names(&self) -> impl Iterator<Item = &str> {
        self.swaps.iter().map(|swap| &*swap.name)
    }

    /// Brings the server to the old state or the new one, and says whether it is the new. The caller has claimed the databases.
    pub(super) fn settle(&mut self, state: &State, live: &mut Live) -> Result<bool> {
        if live.settle(self)? {
            self.undoes.iter().try_for_each(|undone| state.remove(&file_of(undone)))?;
            self.is_done = true;
            return self.write(state).map(|()| true);
        }
        // Without its staging databases it would otherwise seem to have switched.
        self.is_switching = false;
        self.write(state)?;
        if self.undoes.is_none() {
            self.swaps.iter().try_for_each(|swap| live.drop_copy(&swap.staging))?;
        }
        self.remove(state, live).map(|()| false)
    }

    fn remove(&self, state: &State, live: &mut Live) -> Result<()> {
        self.swaps.iter().try_for_each(|swap| live.drop_copy(&swap.kept))?;
        state.remove(&file_of(&self.id))
    }
}

fn file_of(id: &str) -> String {
    format!("{FOLDER}/{id}.json")
}

impl State {
    /// Newest first. Those that are done can be undone.
    pub fn restores(&self) -> Result<Vec<Record>> {
        let mut all: Vec<Record> = self.read_all(FOLDER)?;
        all.sort_by_key(|record| std::cmp::Reverse(record.time));
        Ok(all)
    }

    /// Finishes or reverses the restores that were killed.
    pub fn settle(&self, server: &Server) -> Result<()> {
        for record in self.restores()?.iter().filter(|record| !record.is_done) {
            // It may have ended just before the claim.
            if let Some(_claim) = self.claim(record.names())?
                && let Some(mut record) = self.read::<Record>(&file_of(&record.id))?.filter(|it| !it.is_done)
            {
                record.settle(self, &mut Live::open(server)?)?;
            }
        }
        Ok(())
    }

    /// Also drops what can no longer be undone. A copy that the server won't drop holds up no other.
    pub fn tidy(&self, server: &Server) -> Result<()> {
        self.settle(server)?;
        let done = Vec::from_iter(self.restores()?.into_iter().filter(|record| record.is_done));
        let mut outcome = Ok(());
        for (at, record) in done.iter().enumerate() {
            let later =
                done[..at].iter().filter(|later| later.user.is_some() && later.names().eq(record.names()));
            let is_over = crate::now().since(record.time) > UNDO_PERIOD
                || record.user.is_some() && later.count() >= MOST_OF_CUSTOMERS;
            if is_over && let Some(_claim) = self.claim(record.names())? {
                outcome = outcome.and(record.remove(self, &mut Live::open(server)?));
            }
        }
        outcome
    }
}
