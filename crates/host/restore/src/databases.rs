//! Restores each [SQLite database](super::sqlite) that the target has already as one file with its logs.
//!
//! Its parts pass through the restore apart, and in any order. So their drafts wait until the walk has passed the last
//! name that it can have, and then all get their names, or none does. See `journal/accountable-restores.md`.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    io,
    os::fd::AsFd,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_core::{Context, Result, ensure, error};
use cairn_format::tree::Time;
use cairn_snapshot::read::Change;
use cairn_source::inspect::Status;
use parking_lot::Mutex;
use rustix::io::Errno;

use super::{
    aside::{Aside, Outline, Reason},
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

const STAYS: &str =
    "left out, since an SQLite database and its logs are restored only together, and this one stays";
const LACKS_ROWS: &str = "left out, though the SQLite database beside it is the snapshot's and may lack the rows in this log; \
     to get them, stop its program and restore both in a mode that replaces files";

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
    is_empty: bool,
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
    fn is_unchanged(&self) -> bool {
        matches!(self.fate, Fate::Unchanged)
    }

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

    /// `look` gets the fate of the name, if that is a part of a database that is yet to be settled.
    fn with_fate<T>(&self, folder: &Arc<Place>, name: &[u8], look: impl FnOnce(&Fate) -> T) -> Option<T> {
        let ((database, part), open) = (sqlite::split(name), self.open.lock());
        Some(look(&open.get(&Arc::as_ptr(folder).addr())?.get(database)?.parts[part].as_ref()?.fate))
    }

    pub fn has(&self, folder: &Arc<Place>, name: &[u8]) -> bool {
        self.with_fate(folder, name, |_| ()).is_some()
    }

    /// The name of the draft that waits for this one.
    pub fn draft_for(&self, folder: &Arc<Place>, name: &[u8]) -> Option<Vec<u8>> {
        self.with_fate(folder, name, |fate| match fate {
            Fate::Drafted(ready) => Some(ready.draft.name()),
            _ => None,
        })?
    }

    fn take(&self, folder: &Arc<Place>, reached: Option<&[u8]>) -> BTreeMap<Vec<u8>, Database> {
        let (key, mut open) = (Arc::as_ptr(folder).addr(), self.open.lock());
        let Some(reached) = reached else { return open.remove(&key).unwrap_or_default() };
        let Some(all) = open.get_mut(&key) else { return BTreeMap::new() };
        let earlier = all.keys().take_while(|name| &name[..] < reached);
        let whole = Vec::from_iter(earlier.filter(|name| sqlite::ends_before(name, reached)).cloned());
        whole.iter().filter_map(|name| all.remove_entry(name)).collect()
    }

    /// For a restore that has failed.
    pub fn drop_drafts(&self) {
        drop(std::mem::take(&mut *self.open.lock()));
    }
}

/// Whether each part that the target has is the snapshot's, by its bytes and its time. A stopped restore leaves it so.
fn has_only_saved(parts: &[Option<Part>; 4], live: &[Option<Status>; 4]) -> bool {
    parts.iter().zip(live).all(|(part, live)| live.is_none() || part.as_ref().is_some_and(Part::is_unchanged))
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
            folder.entered().has_databases.store(true, Relaxed);
            let mut open = self.tools.databases.open.lock();
            let known =
                open.entry(Arc::as_ptr(place).addr()).or_default().entry(database.into()).or_default();
            known.is_saved |= part == 0 || *has_database;
            let (saved_time, is_empty) = (entry.mtime, entry.size() == 0);
            known.parts[part].get_or_insert(Part { saved_time, is_empty, seen, fate: Fate::Pending });
        }
    }

    /// The folder's files have been written by now: those before the name `reached`, or else all.
    pub fn settle_databases(&mut self, place: &Arc<Place>, reached: Option<&[u8]>) -> Result<()> {
        for (name, database) in self.tools.databases.take(place, reached) {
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
            let is_the_snapshots = parts[0].as_ref().is_some_and(Part::is_unchanged);
            for part in changed {
                let path = folder.place.path().join(&names[part]);
                let has_rows =
                    part != sqlite::SHARED_MEMORY && parts[part].as_ref().is_some_and(|it| !it.is_empty);
                if is_the_snapshots && has_rows {
                    self.note(|| path, Err(error!(Io, "{LACKS_ROWS}")))?;
                } else {
                    self.remark(path, Remark::Left(STAYS));
                }
            }
            return Ok(());
        }
        if changed.is_empty() && strangers.is_empty() {
            return Ok(());
        }
        let touched =
            Vec::from_iter(changed.iter().chain(&strangers).map(|&part| (&names[part][..], live[part])));
        let allowed = self.ensure_may_change(folder, &names, &parts, &live, &touched);
        allowed.context(|| "this SQLite database and its logs all stay")?;
        self.swap_database(folder, &names, parts, &live, &strangers)
    }

    /// Whether that is what the user asked for.
    fn keeps_database(&self, parts: &[Option<Part>; 4], live: &[Option<Status>; 4]) -> bool {
        let (Some(database), overwrite) = (&parts[0], self.tools.overwrite) else { return true };
        let newest = parts.iter().flatten().map(|part| part.saved_time).max().unwrap_or_default();
        let is_spared = |(part, live): (&Option<Part>, &Option<Status>)| {
            let saved_time = part.as_ref().map_or(newest, |it| it.saved_time);
            !part.as_ref().is_some_and(Part::is_unchanged)
                && live.is_some_and(|live| self.tools.spares(&live, saved_time))
        };
        live[0].is_some()
            && overwrite.may_spare()
            && (!database.changes() && !database.is_unchanged() || parts.iter().zip(live).any(is_spared))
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
            live[0].is_some() || !tools.overwrite.may_spare() || has_only_saved(parts, live),
            Io,
            "the database is missing, and SQLite would apply the log that lies there to the restored one; move that log away"
        );
        // A commit ends by removing the journal, and leaves the database as it is.
        let changes = |part: usize| parts[part].as_ref().is_some_and(Part::changes);
        ensure!(
            !tools.overwrite.may_spare()
                || changes(0)
                || !changes(sqlite::JOURNAL)
                || live[sqlite::JOURNAL].is_some(),
            Io,
            "the snapshot has a journal too, which could take back a finished transaction; if a restore of it was stopped, move the database away and restore again"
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

    /// The `strangers` are the logs that the restore lacks. They make way first, as do the other old logs of a database
    /// that is replaced, so that no kill leaves a database beside another's log. They come back if the database can't.
    fn swap_database(
        &mut self,
        folder: &Folder,
        names: &[Vec<u8>; 4],
        mut parts: [Option<Part>; 4],
        live: &[Option<Status>; 4],
        strangers: &[usize],
    ) -> Result<()> {
        let path = |name: &[u8]| folder.place.path().join(name);
        if self.tools.is_dry {
            strangers.iter().for_each(|&part| self.plan(path(&names[part]), Change::Removed));
            return self.give_names(folder, names.iter().zip(parts));
        }
        let is_replaced =
            |part: usize| live[part].is_some() && parts[part].as_ref().is_some_and(Part::changes);
        let replaces_database = parts[0].as_ref().is_some_and(Part::changes);
        let outgoing = Vec::from_iter(
            (1..4).filter(|&part| strangers.contains(&part) || replaces_database && is_replaced(part)),
        );
        if let Some(aside) = folder.aside().filter(|_| !outgoing.is_empty() || (0..4).any(is_replaced)) {
            // Whatever fails here, putting all back leaves the database whole.
            let swapped = self.swap_aside(aside, folder, names, parts, live, &outgoing);
            return swapped.inspect_err(|_| _ = aside.stop())?.map_err(Into::into);
        }
        let mut aside = Vec::new();
        let mut swap = || {
            for &part in &outgoing {
                aside.push((part, folder.rename_beside(&names[part], &names[part], ".aside")?));
            }
            match parts[0].take().map(|database| database.fate) {
                Some(Fate::Drafted(ready)) => self.publish_ready(*ready),
                _ => Ok(Some(Ok(()))),
            }
        };
        let adorned = match swap() {
            Ok(Some(adorned)) => adorned,
            outcome => {
                for (part, kept) in aside {
                    let log = &names[part];
                    if displace::rename_to_free(folder.as_fd(), &kept, log, || ()).is_err() {
                        self.remark(path(log), Remark::SetAside(kept));
                    }
                }
                return outcome.map(drop);
            }
        };
        let named = self.give_names(folder, names.iter().zip(parts));
        for (part, kept) in aside {
            folder.entered().is_changed.store(true, Relaxed);
            let (log, is_stranger, tools) = (&names[part], strangers.contains(&part), self.tools);
            let may_go = match is_stranger {
                // A guard has seen that an undo point holds it.
                true => tools.guard.is_some() || self.is_deleted(folder, log),
                false => Status::at(folder.as_fd(), log, false).is_ok(),
            };
            let seen = (!tools.target.caution().ignores_writers).then_some(live[part]);
            if may_go && folder.remove(&kept, seen).is_ok_and(|is_gone| is_gone) {
                tools.progress.deleted.fetch_add(is_stranger.into(), Relaxed);
            } else {
                self.remark(path(log), Remark::SetAside(kept));
            }
        }
        named?;
        Ok(adorned?)
    }

    /// The same order of steps, in a pass that sets aside. It returns whether the database has all its attributes.
    fn swap_aside(
        &mut self,
        aside: &Aside,
        folder: &Folder,
        names: &[Vec<u8>; 4],
        mut parts: [Option<Part>; 4],
        live: &[Option<Status>; 4],
        outgoing: &[usize],
    ) -> Result<io::Result<()>> {
        folder.allow_changes();
        folder.entered().is_changed.store(true, Relaxed);
        if (1..4).any(|part| live[part].is_some() || parts[part].is_some()) {
            aside.note_database(folder, &names[0])?;
        }
        for &part in outgoing {
            let (log, is_stranger) = (&names[part], parts[part].is_none());
            let reason =
                if is_stranger && !self.is_deleted(folder, log) { Reason::Kept } else { Reason::Deleted };
            let has_changed = |now: &Status| !folder.ignores_writers() && differs(live[part], now);
            ensure!(aside.take(folder, log, reason, Some(&has_changed))?, Io, "{CHANGED_MEANWHILE}");
            self.tools.progress.deleted.fetch_add((is_stranger && reason == Reason::Deleted).into(), Relaxed);
        }
        let mut adorned = Ok(());
        for (number, (name, part)) in names.iter().zip(&mut parts).enumerate() {
            let Some(Fate::Drafted(ready)) = part.take().map(|part| part.fate) else { continue };
            if number == 0 && live[0].is_none() {
                let draft =
                    Status::at(folder.as_fd(), &ready.draft.name(), false).map_err(io::Error::from)?;
                aside.note(folder, name, Reason::Added(Outline::of(&draft)))?;
            }
            adorned =
                adorned.and(self.publish_ready(*ready)?.ok_or_else(|| error!(Io, "{CHANGED_MEANWHILE}"))?);
        }
        Ok(adorned)
    }

    /// Whether `--delete` would have removed this log.
    fn is_deleted(&self, folder: &Folder, log: &[u8]) -> bool {
        self.tools.databases.strangers.lock().contains(&(folder.entered().identity, log.into()))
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
        if self.tools.is_dry {
            return Ok(false);
        }
        // A log without its database couldn't be put back, once the restore has added another of that name.
        if part > 0 && sqlite::holds_data(folder.as_fd(), database, part) {
            folder.ensure_verified()?;
        }
        let names = sqlite::names_of(name);
        let logs = Vec::from_iter(
            names[1..].iter().filter(|log| part == 0 && folder.entered().names.lock().may_have(log)),
        );
        for log in logs.iter().filter(|_| self.tools.overwrite != Overwrite::Always) {
            displace::ensure_unused(folder.as_fd(), log).context(|| cairn_core::escape(log))?;
        }
        if let Some(aside) = folder.aside().filter(|_| !logs.is_empty()) {
            aside.note_database(&folder, name)?;
        }
        Ok(false)
    }
}
