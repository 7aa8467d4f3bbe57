//! Restores each [SQLite database](super::sqlite) that the target has already as one file with its logs.
//!
//! Its parts pass through the restore apart, and in any order. So their drafts wait until the walk has passed the last
//! name that it can have, and then all get their names, or none does. See `journal/accountable-restores.md`.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    fs::File,
    io::{self, Read},
    os::fd::AsFd,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_core::{Context, Result, ensure, error};
use cairn_format::tree::Time;
use cairn_snapshot::read::Change;
use cairn_source::inspect::{self, Status};
use parking_lot::Mutex;
use rustix::io::Errno;

use super::{
    aside::{Aside, Outline, Reason},
    caution::Clearance,
    displace::{self, differs},
    draft::Ready,
    folder::{Folder, NAME_IS_TAKEN},
    names::Claim,
    old::Overwrite,
    place::{NameInFolder, Place},
    plan::{Destination, WHOLE_FILE_BYTES},
    progress::Remark,
    sqlite,
    swap::{self, Course},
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
    /// Whether the target's files show it to be one. If not, it may be encrypted, and only a saved log can tell.
    is_known: bool,
}

struct Part {
    saved_time: Time,
    saved_bytes: u64,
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

    /// For one that was spared unread.
    fn resembles_saved(&self) -> bool {
        self.seen.is_some_and(|seen| (seen.size, seen.mtime()) == (self.saved_bytes, self.saved_time))
    }

    fn changes(&self) -> bool {
        matches!(self.fate, Fate::Drafted(_) | Fate::Planned(_))
    }
}

/// The database among `all` that has this name as a part, and which part.
fn find<'a>(all: &BTreeMap<Vec<u8>, Database>, name: &'a [u8]) -> Option<(&'a [u8], usize)> {
    let is_met =
        |&(database, part): &(&[u8], usize)| all.get(database).is_some_and(|it| it.parts[part].is_some());
    [(name, 0), sqlite::split(name)].into_iter().find(is_met)
}

impl Databases {
    /// For a database that the target may lack, and that is known only now, by its bytes. It gets its name after its logs, so
    /// that no kill leaves one that opens without their rows.
    pub fn await_logs(&self, Destination { folder, entry, .. }: &Destination) {
        if !folder.is_entered() {
            return;
        }
        let mut open = self.open.lock();
        let all = open.entry(Arc::as_ptr(folder).addr()).or_default();
        if find(all, &entry.name).is_none() {
            let part =
                Part { saved_time: entry.mtime, saved_bytes: entry.size(), seen: None, fate: Fate::Pending };
            let met = all.entry(entry.name.to_vec()).or_default();
            (met.parts[0], met.is_saved) = (Some(part), true);
        }
    }

    /// Gives the fate back if the name is no part of a database.
    pub fn note(&self, folder: &Arc<Place>, name: &[u8], fate: Fate) -> Option<Fate> {
        let mut fate = Some(fate);
        self.with_part(folder, name, |part, _| part.fate = fate.take().expect("this runs once"));
        fate
    }

    /// If the name is a part of a database that is yet to be settled, `look` gets that, and whether it is known to be one.
    fn with_part<T>(
        &self,
        folder: &Arc<Place>,
        name: &[u8],
        look: impl FnOnce(&mut Part, bool) -> T,
    ) -> Option<T> {
        let mut open = self.open.lock();
        let all = open.get_mut(&Arc::as_ptr(folder).addr())?;
        let (name, part) = find(all, name)?;
        let database = all.get_mut(name)?;
        Some(look(database.parts[part].as_mut()?, database.is_known || part > 0))
    }

    /// Not for a file that has only the size of a database.
    pub fn has(&self, folder: &Arc<Place>, name: &[u8]) -> bool {
        self.with_part(folder, name, |_, is_known| is_known) == Some(true)
    }

    /// The name of the draft that waits for this one.
    pub fn draft_for(&self, folder: &Arc<Place>, name: &[u8]) -> Option<Vec<u8>> {
        self.with_part(folder, name, |part, _| match &part.fate {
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

/// Whether the restore has a log with data. A dry run has only its name to go by.
fn has_saved_log(folder: &Folder, parts: &[Option<Part>; 4]) -> bool {
    let holds_data = |number: usize| {
        parts[number].as_ref().is_some_and(|part| match &part.fate {
            Fate::Drafted(ready) => {
                let mut start = Vec::new();
                let opened = inspect::open_file(folder.as_fd(), &ready.draft.name(), false);
                let read = opened.map(|file| File::from(file).take(16).read_to_end(&mut start));
                !matches!(read, Ok(Ok(_))) || sqlite::has_header(number, &start)
            }
            Fate::Pending | Fate::Planned(_) => part.saved_bytes > 0,
            // It is in the target, and has been judged there.
            Fate::Unchanged | Fate::Spared => false,
        })
    };
    (1..sqlite::SHARED_MEMORY).any(holds_data)
}

impl Worker<'_> {
    /// Comes before a name is compared, and says whether that is a part. A log counts for its name alone, since its database
    /// may have been restored by now.
    pub fn meet_database(
        &mut self,
        Destination { folder: place, entry, has_database, .. }: &Destination,
    ) -> bool {
        let folder = (place.is_old() && !self.tools.is_trial).then(|| self.folder(place).ok());
        let Some(folder) = folder.flatten() else { return false };
        let (name, at) = (&entry.name[..], folder.as_fd());
        let seen = Status::at(at, name, false).ok();
        let has_pages = seen.as_ref().is_some_and(sqlite::may_be_database);
        let (database, part) = match sqlite::split_in(at, name) {
            (database, 1..) if has_pages && !has_database && sqlite::status_of(at, database) == Ok(None) => {
                (name, 0)
            }
            found => found,
        };
        let had_logs = || {
            let names = folder.entered().names.lock();
            sqlite::names_of(database)[1..].iter().any(|log| names.may_have(log))
        };
        let is_likely = || has_pages || seen.is_some_and(|it| it.file_type.is_symlink()) || had_logs();
        let is_known = part == 0 && is_likely() && sqlite::is_database(at, database);
        if part == 0 && !is_known && !(has_pages && sqlite::has_whole_pages(entry.size())) {
            return false;
        }
        // Too many small files have whole pages for each to keep its neighbours from being regrouped.
        folder
            .entered()
            .has_databases
            .fetch_or(part > 0 || is_known || entry.size() > WHOLE_FILE_BYTES, Relaxed);
        let mut open = self.tools.databases.open.lock();
        let all = open.entry(Arc::as_ptr(place).addr()).or_default();
        if find(all, name).is_none() {
            let met = all.entry(database.into()).or_default();
            met.is_saved |= part == 0 || *has_database;
            met.is_known |= is_known;
            let (saved_time, saved_bytes) = (entry.mtime, entry.size());
            met.parts[part] = Some(Part { saved_time, saved_bytes, seen, fate: Fate::Pending });
        }
        true
    }

    /// The folder's files have been written by now: those before the name `reached`, or else all.
    pub fn settle_databases(&mut self, place: &Arc<Place>, reached: Option<&[u8]>) -> Result<()> {
        for (name, database) in self.tools.databases.take(place, reached) {
            let settled = self.folder(place).and_then(|folder| self.settle(&folder, &name, database));
            self.note(|| place.path().join(&name), settled)?;
        }
        Ok(())
    }

    fn settle(&mut self, folder: &Folder, name: &[u8], database: Database) -> Result<()> {
        let (Database { parts, is_saved, is_known }, names) = (database, sqlite::names_of(name));
        let is_encrypted = || {
            has_saved_log(folder, &parts)
                && Status::at(folder.as_fd(), name, false).is_ok_and(|it| sqlite::may_be_database(&it))
        };
        let is_one_file = match parts[0] {
            Some(_) => is_known || is_encrypted(),
            None => !is_saved && (is_there(folder, name) || is_encrypted()),
        };
        if !is_one_file {
            return self.give_names(folder, names.iter().zip(parts).rev());
        }
        let found = sqlite::look_at(folder.as_fd(), name).map_err(io::Error::from)?;
        let mut live = found;
        live[0].take_if(|main| folder.has_placeholder(name, main));
        let changes = |part: &usize| parts[*part].as_ref().is_some_and(Part::changes);
        let changed = Vec::from_iter((0..4).filter(changes));
        let strangers = Vec::from_iter((1..4).filter(|&part| parts[part].is_none() && live[part].is_some()));
        if self.keeps_database(&parts, &live) {
            self.tools.progress.skipped.fetch_add(changed.len() as u64, Relaxed);
            let is_the_snapshots =
                parts[0].as_ref().is_some_and(|it| it.is_unchanged() || !is_known && it.resembles_saved());
            for part in changed {
                let path = folder.place.path().join(&names[part]);
                let has_rows = part != sqlite::SHARED_MEMORY
                    && parts[part].as_ref().is_some_and(|it| it.saved_bytes > 0);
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
        self.swap_database(folder, &names, parts, &found, &strangers)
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
        if touched.iter().any(|(_, live)| live.is_some()) {
            names.iter().try_for_each(|name| tools.target.caution().ensure_sound(&folder.place, name))?;
        }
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

    /// The `strangers` are the logs that the restore lacks, and that make way.
    fn swap_database(
        &mut self,
        folder: &Folder,
        names: &[Vec<u8>; 4],
        parts: [Option<Part>; 4],
        live: &[Option<Status>; 4],
        strangers: &[usize],
    ) -> Result<()> {
        let path = |name: &[u8]| folder.place.path().join(name);
        if self.tools.is_dry {
            strangers.iter().for_each(|&part| self.plan(path(&names[part]), Change::Removed));
        }
        if self.tools.is_dry || (1..4).all(|part| live[part].is_none() && parts[part].is_none()) {
            return self.give_names(folder, names.iter().zip(parts));
        }
        folder.allow_changes();
        folder.entered().is_changed.store(true, Relaxed);
        let drafts = parts.map(|part| match part?.fate {
            Fate::Drafted(ready) => Some(*ready),
            _ => None,
        });
        match folder.aside() {
            // Whatever fails there, putting all back leaves the database whole.
            Some(aside) => self
                .swap_aside(aside, folder, names, drafts, live, strangers)
                .inspect_err(|_| _ = aside.stop())?
                .map_err(Into::into),
            None => self.swap_beside(folder, names, drafts, live, strangers),
        }
    }

    fn swap_beside(
        &mut self,
        folder: &Folder,
        names: &[Vec<u8>; 4],
        drafts: [Option<Ready>; 4],
        live: &[Option<Status>; 4],
        strangers: &[usize],
    ) -> Result<()> {
        for part in (0..4).filter(|&part| drafts[part].is_some() && live[part].is_some()) {
            let claim = folder.entered().names.lock().claim(&names[part]);
            ensure!(claim != Claim::Spent, Io, "{NAME_IS_TAKEN}");
        }
        let courses = std::array::from_fn(|part| match &drafts[part] {
            Some(ready) => Course::Takes(ready.draft.name()),
            None if strangers.contains(&part) => Course::Goes,
            None => Course::Stays,
        });
        let heeds_writers = !folder.ignores_writers();
        let kept = swap::swap(folder.as_fd(), &names[0], live, &courses, heeds_writers)
            .context(|| "this SQLite database and its logs all stay")?;
        let tools = self.tools;
        for (part, kept) in kept.into_iter().enumerate().filter_map(|(part, kept)| Some((part, kept?))) {
            let (name, is_stranger) = (&names[part], strangers.contains(&part));
            let remove = || -> Result<_> {
                let placeholder = live[part].and_then(|old| Clearance::of_placeholder(folder, &kept, &old));
                let clearance =
                    placeholder.map_or_else(|| tools.ensure_accounted_for(&folder.place, name), Ok)?;
                Ok(folder.remove(&kept, heeds_writers.then_some(live[part]), &clearance)?)
            };
            // A guard has seen that an undo point holds it.
            let may_go = !is_stranger || tools.guard.is_some() || self.is_deleted(folder, name);
            if may_go && remove().is_ok_and(|is_gone| is_gone) {
                tools.progress.deleted.fetch_add(is_stranger.into(), Relaxed);
            } else {
                self.remark(folder.place.path().join(name), Remark::SetAside(kept));
            }
            self.remark_on_writers(folder, name, live[part]);
        }
        let mut all_adorned = Ok(());
        for Ready { name, original, to_lock, adorned, .. } in drafts.into_iter().flatten() {
            tools.progress.files.fetch_add(1, Relaxed);
            self.note_published(&folder.place, &name, original, to_lock)?;
            all_adorned = all_adorned.and(adorned);
        }
        Ok(all_adorned?)
    }

    /// The steps of [`swap::swap`], in a pass that sets aside. It returns whether the parts have all their attributes.
    fn swap_aside(
        &mut self,
        aside: &Aside,
        folder: &Folder,
        names: &[Vec<u8>; 4],
        drafts: [Option<Ready>; 4],
        live: &[Option<Status>; 4],
        strangers: &[usize],
    ) -> Result<io::Result<()>> {
        let (at, database) = (folder.as_fd(), &names[0][..]);
        let has_changed = |part: usize, now: &Status| !folder.ignores_writers() && differs(live[part], now);
        aside.note_database(folder, database)?;
        let ((), placeholder) = folder.draft(|name| sqlite::make_placeholder(at, name))?;
        if live[0].is_some() {
            let is_held = aside.replace(
                folder,
                &placeholder.name(),
                database,
                live[0],
                Some(&|now| has_changed(0, now)),
            )?;
            ensure!(is_held, Io, "{CHANGED_MEANWHILE}");
        } else {
            let made = Status::at(at, &placeholder.name(), false).map_err(io::Error::from)?;
            aside.note(folder, database, Reason::Added(Outline::of(&made)))?;
            displace::take_free_name(at, &placeholder.name(), database).map_err(io::Error::from)?;
            folder.entered().names.lock().add(database, 1);
        }
        for part in (1..4).filter(|_| !folder.ignores_writers()) {
            swap::ensure_as_seen(at, &names[part], live[part])?;
        }
        for &part in strangers {
            let reason = if self.is_deleted(folder, &names[part]) { Reason::Deleted } else { Reason::Kept };
            let is_gone = aside.take(folder, &names[part], reason, Some(&|now| has_changed(part, now)))?;
            ensure!(is_gone, Io, "{CHANGED_MEANWHILE}");
            self.tools.progress.deleted.fetch_add((reason == Reason::Deleted).into(), Relaxed);
        }
        let (stays, mut adorned) = (drafts[0].is_none(), Ok(()));
        for ready in drafts.into_iter().rev().flatten() {
            adorned =
                adorned.and(self.publish_ready(ready)?.ok_or_else(|| error!(Io, "{CHANGED_MEANWHILE}"))?);
        }
        if stays {
            aside.give_back(folder, database)?;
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
        let folder = self.folder(place)?;
        let (database, part) = sqlite::split_in(folder.as_fd(), name);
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
