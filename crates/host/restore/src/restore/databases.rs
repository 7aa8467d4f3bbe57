//! Restores each [SQLite database](super::sqlite) that the target has already as one file with its logs.
//!
//! Its parts pass through the restore apart, and in any order. So their drafts wait until their folder is closed, and then
//! all get their names, or none does. See `journal/accountable-restores.md`.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    io,
    os::fd::AsFd,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_core::{Context, Result, ensure};
use cairn_format::tree::Time;
use cairn_source::inspect::Status;
use parking_lot::Mutex;
use rustix::{fs, io::Errno};

use super::{
    displace::{self, differs},
    draft::Ready,
    folder::Folder,
    old::Overwrite,
    place::{NameInFolder, Place},
    plan::Destination,
    progress::Remark,
    sqlite,
    write::{CHANGED_MEANWHILE, Worker},
};
use crate::read::Change;

const STAYS: &str =
    "left out, since an SQLite database and its logs are restored only together, and this one stays";

#[derive(Default)]
pub struct Databases {
    /// By the address of their folder, until that is closed, and by name.
    open: Mutex<HashMap<usize, BTreeMap<Vec<u8>, Database>>>,
    /// The logs that `--delete` would have removed. They go only with their database.
    pub strangers: Mutex<HashSet<NameInFolder>>,
}

#[derive(Default)]
struct Database {
    /// Those that the restore has, in the order of [`sqlite::SUFFIXES`].
    parts: [Option<Part>; 4],
    /// Whether it has the database. If that is no part, the target had no database or log under these names.
    is_saved: bool,
}

struct Part {
    saved_time: Time,
    /// What had its name before it was compared.
    seen: Option<Status>,
    fate: Fate,
}

pub enum Fate {
    /// If it is still so at the end, it has failed.
    Pending,
    Unchanged,
    /// `--overwrite` keeps the old one.
    Spared,
    Drafted(Box<Ready>),
    /// In a dry run.
    Planned(Change),
}

impl Part {
    fn changes(&self) -> bool {
        matches!(self.fate, Fate::Drafted(_) | Fate::Planned(_))
    }
}

impl Databases {
    /// Gives the fate back if the name is no part of a database.
    pub fn note(&self, folder: &Arc<Place>, name: &[u8], fate: Fate) -> Option<Fate> {
        let ((database, part), mut open) = (sqlite::split(name), self.open.lock());
        let found = open.get_mut(&Arc::as_ptr(folder).addr()).and_then(|all| all.get_mut(database));
        let Some(part) = found.and_then(|database| database.parts[part].as_mut()) else { return Some(fate) };
        part.fate = fate;
        None
    }

    /// For a restore that has failed.
    pub fn drop_drafts(&self) {
        drop(std::mem::take(&mut *self.open.lock()));
    }
}

/// Whether the folder has the database itself, and not only a log.
fn is_there(folder: &Folder, database: &[u8]) -> bool {
    Status::at(folder.as_fd(), database, false) != Err(Errno::NOENT)
        && sqlite::is_database(folder.as_fd(), database)
}

impl Worker<'_> {
    /// Comes before a name is compared. A log counts for its name alone, since its database may have been restored by now.
    pub fn meet_database(&mut self, Destination { folder: place, entry, has_database, .. }: &Destination) {
        let (database, part) = sqlite::split(&entry.name);
        let folder = (place.is_old() && !self.tools.is_trial).then(|| self.folder(place).ok());
        let Some(folder) = folder.flatten() else { return };
        let seen = Status::at(folder.as_fd(), &entry.name, false).ok();
        let had_logs = || {
            let names = folder.entered().names.lock();
            sqlite::names_of(database)[1..].iter().any(|log| names.may_have(log))
        };
        let is_likely = || seen.as_ref().is_some_and(sqlite::may_be_database) || had_logs();
        if part > 0 || is_likely() && sqlite::is_database(folder.as_fd(), database) {
            let mut open = self.tools.databases.open.lock();
            let known =
                open.entry(Arc::as_ptr(place).addr()).or_default().entry(database.into()).or_default();
            known.is_saved |= part == 0 || *has_database;
            known.parts[part].get_or_insert(Part { saved_time: entry.mtime, seen, fate: Fate::Pending });
        }
    }

    /// All of the folder's files have been written by now.
    pub fn settle_databases(&mut self, place: &Arc<Place>) -> Result<()> {
        let databases = self.tools.databases.open.lock().remove(&Arc::as_ptr(place).addr());
        for (name, database) in databases.unwrap_or_default() {
            let settled = self.folder(place).and_then(|folder| self.settle(&folder, &name, database));
            self.note(|| place.path().join(&name), settled)?;
        }
        Ok(())
    }

    fn settle(&mut self, folder: &Folder, name: &[u8], Database { parts, is_saved }: Database) -> Result<()> {
        let names = sqlite::names_of(name);
        if parts[0].is_none() && (is_saved || !is_there(folder, name)) {
            return self.give_names(folder, names.iter().zip(parts));
        }
        let mut live = [None; 4];
        for (found, name) in live.iter_mut().zip(&names) {
            *found = match Status::fresh_at(folder.as_fd(), name, false) {
                Err(Errno::NOENT | Errno::NAMETOOLONG) => None,
                status => Some(status.map_err(io::Error::from)?).filter(|it| !it.file_type.is_dir()),
            };
        }
        let changes = |part: &usize| parts[*part].as_ref().is_some_and(Part::changes);
        let changed = Vec::from_iter((0..4).filter(changes));
        let strangers = Vec::from_iter((1..4).filter(|&part| parts[part].is_none() && live[part].is_some()));
        if self.keeps_database(&parts, &live) {
            self.tools.progress.skipped.fetch_add(changed.len() as u64, Relaxed);
            changed
                .iter()
                .for_each(|&part| self.remark(folder.place.path().join(&names[part]), Remark::Left(STAYS)));
            return Ok(());
        }
        if changed.is_empty() && strangers.is_empty() {
            return Ok(());
        }
        let touched =
            Vec::from_iter(changed.iter().chain(&strangers).map(|&part| (&names[part][..], live[part])));
        let allowed = self.ensure_may_change(folder, &names, &parts, &live, &touched);
        allowed.context(|| "this SQLite database and its logs all stay")?;
        self.swap_database(folder, &names, parts, &strangers)
    }

    /// Whether that is what the user asked for.
    fn keeps_database(&self, parts: &[Option<Part>; 4], live: &[Option<Status>; 4]) -> bool {
        let (Some(database), overwrite) = (&parts[0], self.tools.overwrite) else { return true };
        let newest = parts.iter().flatten().map(|part| part.saved_time).max().unwrap_or_default();
        let is_spared = |(part, live): (&Option<Part>, &Option<Status>)| {
            live.is_some_and(|live| overwrite.spares(&live, part.as_ref().map_or(newest, |it| it.saved_time)))
        };
        live[0].is_some()
            && overwrite.may_spare()
            && (!database.changes() || parts.iter().zip(live).any(is_spared))
    }

    fn ensure_may_change(
        &self,
        folder: &Folder,
        names: &[Vec<u8>; 4],
        parts: &[Option<Part>; 4],
        live: &[Option<Status>; 4],
        touched: &[(&[u8], Option<Status>)],
    ) -> Result<()> {
        let tools = self.tools;
        ensure!(
            live[0].is_some() || !tools.overwrite.may_spare(),
            Io,
            "the database is missing, and SQLite would apply the log that lies there to the restored one; move that log away"
        );
        for (name, live) in touched {
            live.map(|_| tools.ensure_accounted_for(&folder.place, name)).transpose()?;
            tools.ask_guard(|| folder.place.path().join(name))?;
        }
        if tools.is_dry {
            return Ok(());
        }
        if !tools.target.caution().ignores_writers {
            names.iter().try_for_each(|name| displace::ensure_unused(folder.as_fd(), name))?;
        }
        for (part, live) in parts.iter().zip(live).filter_map(|(part, live)| Some((part.as_ref()?, live))) {
            let is_as_seen = live.is_some_and(|live| !differs(part.seen, &live));
            ensure!(!matches!(part.fate, Fate::Pending), Io, "one of them can't be restored");
            ensure!(part.changes() || is_as_seen, Io, "{CHANGED_MEANWHILE}");
        }
        Ok(())
    }

    /// The `strangers` are the logs that the restore lacks. They make way first, and come back if the database can't.
    fn swap_database(
        &mut self,
        folder: &Folder,
        names: &[Vec<u8>; 4],
        mut parts: [Option<Part>; 4],
        strangers: &[usize],
    ) -> Result<()> {
        let path = |name: &[u8]| folder.place.path().join(name);
        let strangers = strangers.iter().map(|&part| &names[part]);
        if self.tools.is_dry {
            strangers.for_each(|log| self.plan(path(log), Change::Removed));
            return self.give_names(folder, names.iter().zip(parts));
        }
        let mut aside = Vec::new();
        let mut swap = || {
            for log in strangers.clone() {
                aside.push((log, folder.rename_beside(log, log, ".aside")?));
            }
            match parts[0].take().map(|database| database.fate) {
                Some(Fate::Drafted(ready)) => self.publish_ready(*ready),
                _ => Ok(Some(Ok(()))),
            }
        };
        let adorned = match swap() {
            Ok(Some(adorned)) => adorned,
            outcome => {
                for (log, kept) in aside {
                    if displace::rename_to_free(folder.as_fd(), &kept, log, || ()).is_err() {
                        self.remark(path(log), Remark::SetAside(kept));
                    }
                }
                return outcome.map(drop);
            }
        };
        self.give_names(folder, names.iter().zip(parts))?;
        for (log, kept) in aside {
            folder.entered().is_changed.store(true, Relaxed);
            let is_doomed =
                self.tools.databases.strangers.lock().contains(&(folder.entered().identity, log.clone()));
            // A guard has seen that an undo point holds it.
            if (is_doomed || self.tools.guard.is_some())
                && fs::unlinkat(folder, &kept, fs::AtFlags::empty()).is_ok()
            {
                self.tools.progress.deleted.fetch_add(1, Relaxed);
            } else {
                self.remark(path(log), Remark::SetAside(kept));
            }
        }
        Ok(adorned?)
    }

    fn give_names<'a>(
        &mut self,
        folder: &Folder,
        parts: impl Iterator<Item = (&'a Vec<u8>, Option<Part>)>,
    ) -> Result<()> {
        for (name, part) in parts {
            match part.map(|part| part.fate) {
                Some(Fate::Drafted(ready)) => self.publish_now(*ready)?,
                Some(Fate::Planned(change)) => self.plan_file(&folder.place, name, change),
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether `--delete` must pass over this name, as it is a log of a database that is there. It fails for a database whose
    /// log is in use.
    pub fn is_log_of_database(&mut self, place: &Arc<Place>, name: &[u8]) -> Result<bool> {
        let ((database, part), folder) = (sqlite::split(name), self.folder(place)?);
        if part > 0 && is_there(&folder, database) {
            self.tools.databases.strangers.lock().insert((folder.entered().identity, name.into()));
            return Ok(true);
        }
        if part == 0 && self.tools.overwrite != Overwrite::Always && !self.tools.is_dry {
            let is_listed = |log: &&Vec<u8>| folder.entered().names.lock().may_have(log);
            for log in sqlite::names_of(name)[1..].iter().filter(is_listed) {
                displace::ensure_unused(folder.as_fd(), log).context(|| cairn_core::escape(log))?;
            }
        }
        Ok(false)
    }
}
